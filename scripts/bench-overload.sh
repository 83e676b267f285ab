#!/usr/bin/env bash
# Runs the campaign load against a new TLS cluster with a chosen bottleneck, and prints the JSON report. It needs Linux and python3.
# Usage: scripts/bench-overload.sh CUTLOG_BINARY [BENCH_FLAGS...]
# The nodes whose names start with BOTTLENECK (default: all) share BOTTLENECK_CORES (0), and the others share SERVER_CORES (1-3).
# The load generator has LOAD_CORES (4-7). BUSY_LOOPS (0) processes also use the bottleneck's cores, so that a small generator can overload it.
# They start 2 s into the load, when the agents of a --cold-start have their connections.
set -euo pipefail
cutlog=$1
shift
bottleneck_cores=${BOTTLENECK_CORES:-0} server_cores=${SERVER_CORES:-1-3} load_cores=${LOAD_CORES:-4-7}
all_cores=$bottleneck_cores,$server_cores,$load_cores
directory=$(mktemp -d "${TMPDIR:-/var/tmp}/cutlog-overload.XXXXXX")
GOMAXPROCS=$(taskset -c "$bottleneck_cores" nproc) taskset -c "$all_cores" \
	"$cutlog" dev --tls --debug --flush-latency 4ms --listen 127.0.0.1:0 --data-dir "$directory/cluster" >"$directory/ready" 2>"$directory/log" &
dev_process_id=$!
trap 'kill $(jobs -p); wait; rm -rf "$directory"' EXIT
until grep -qs '^ready' "$directory/ready"; do
	kill -0 $dev_process_id
	sleep 0.1
done

# Usage: run_bench CORES [BENCH_FLAGS...]
run_bench() {
	taskset -c "$1" "$cutlog" bench --profile campaign --json --server "$(cut -d' ' -f2 "$directory/ready")" \
		--ca-file "$directory/cluster/ca.pem" --token-file "$directory/cluster/admin.token" "${@:2}"
}

run_bench "$all_cores" "$@" --interface go --agents 1 --duration 0 --burst-rate 0 --verify=false >/dev/null # loads the tree
python3 -c 'import json, sys
for node in json.load(open(sys.argv[1])):
    print(sys.argv[3] if node["name"].startswith(sys.argv[2]) else sys.argv[4], node["pid"])' \
	"$directory/cluster/nodes.json" "${BOTTLENECK:-}" "$bottleneck_cores" "$server_cores" | xargs -n 2 taskset -apc >/dev/null
for _ in $(seq "${BUSY_LOOPS:-0}"); do
	taskset -c "$bottleneck_cores" sh -c "until grep -qs offering '$directory/progress'; do sleep 0.5; done; sleep 2; while kill -0 $$; do :; done" &
done
run_bench "$load_cores" "$@" 2> >(tee "$directory/progress" >&2)
