#!/usr/bin/env bash
# Runs the campaign load against a new TLS cluster with a chosen bottleneck, and prints the JSON report. It needs Linux and python3.
# Usage: scripts/bench-overload.sh CUTLOG_BINARY [BENCH_FLAGS...]
# The nodes whose names start with BOTTLENECK (default: all) share BOTTLENECK_CORES (0), and the others share SERVER_CORES (1-3).
# The load generator has LOAD_CORES (4-7). BUSY_LOOPS (0) processes also use the bottleneck's cores, so that a small generator can overload it.
set -euo pipefail
cutlog=$1
shift
bottleneck_cores=${BOTTLENECK_CORES:-0}
directory=$(mktemp -d "${TMPDIR:-/var/tmp}/cutlog-overload.XXXXXX")
GOMAXPROCS=$(taskset -c "$bottleneck_cores" nproc) taskset -c "${SERVER_CORES:-1-3}" \
	"$cutlog" dev --tls --debug --listen 127.0.0.1:0 --data-dir "$directory/cluster" >"$directory/ready" 2>"$directory/log" &
dev_process_id=$!
trap 'kill $(jobs -p); wait; rm -rf "$directory"' EXIT
until grep -qs '^ready' "$directory/ready"; do
	kill -0 $dev_process_id
	sleep 0.1
done

run_bench() {
	taskset -c "${LOAD_CORES:-4-7}" "$cutlog" bench --profile campaign --json --server "$(cut -d' ' -f2 "$directory/ready")" \
		--ca-file "$directory/cluster/ca.pem" --token-file "$directory/cluster/admin.token" "$@"
}

run_bench "$@" --duration 0 --burst-rate 0 --verify=false >/dev/null # loads the tree
python3 -c 'import json, sys
for node in json.load(open(sys.argv[1])):
    if node["name"].startswith(sys.argv[2]):
        print(node["pid"])' "$directory/cluster/nodes.json" "${BOTTLENECK:-}" | xargs -n 1 taskset -apc "$bottleneck_cores" >/dev/null
for _ in $(seq "${BUSY_LOOPS:-0}"); do
	taskset -c "$bottleneck_cores" sh -c "while kill -0 $$; do :; done" &
done
run_bench "$@"
