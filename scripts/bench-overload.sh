#!/usr/bin/env bash
# Runs the campaign load against a new TLS cluster whose nodes each have NODE_CORES cores (default 1), and prints the JSON report.
# With SHARED_CORES, all nodes share that many instead. The load generator gets the remaining cores. It needs Linux.
# Usage: scripts/bench-overload.sh CUTLOG_BINARY [BENCH_FLAGS...]
set -euo pipefail
cutlog=$1
shift
node_cores=${NODE_CORES:-1}
directory=$(mktemp -d "${TMPDIR:-/var/tmp}/cutlog-overload.XXXXXX")
GOMAXPROCS=$node_cores "$cutlog" dev --tls --debug --listen 127.0.0.1:0 --data-dir "$directory/cluster" \
  >"$directory/ready" 2>"$directory/log" &
dev_pid=$!
trap 'kill $dev_pid; wait; rm -rf "$directory"' EXIT
until grep -q '^ready' "$directory/ready"; do
  kill -0 $dev_pid
  sleep 0.1
done

next_core=${SHARED_CORES:-0}
for pid in $(grep -o '"pid": *[0-9]*' "$directory/cluster/nodes.json" | grep -o '[0-9]*$'); do
  first_core=0
  if [[ -z ${SHARED_CORES:-} ]]; then
    first_core=$next_core
    next_core=$((next_core + node_cores))
  fi
  taskset -a -c -p "$first_core-$((next_core - 1))" "$pid" >/dev/null
done
taskset -c "$next_core-$(($(nproc) - 1))" "$cutlog" bench --profile campaign --json --server "$(cut -d' ' -f2 "$directory/ready")" \
  --ca-file "$directory/cluster/ca.pem" --token-file "$directory/cluster/admin.token" "$@"
