#!/usr/bin/env bash
# Measures the save path under a light load, a heavy one, overload and a cold start. It needs Linux, 32 cores and python3.
# Usage: scripts/bench-writes.sh BINARY SCENARIO...
# Each scenario starts its own cluster. The overload scenarios use different cores, so they can run at the same time.
# BURST_SECONDS (60) is the length of an overload, and RECOVERY_SECONDS (20) that of the normal load after it.
set -euo pipefail
binary=$1
shift
burst_seconds=${BURST_SECONDS:-60}
overload_flags=(--burst-start 2s --burst-duration "${burst_seconds}s" --duration "$((2 + burst_seconds + ${RECOVERY_SECONDS:-20}))s")

list_process_ids() {
	python3 -c 'import json, sys
print(*[node["pid"] for node in json.load(open(sys.argv[1])) if node["name"].startswith(sys.argv[2])])' "$1/nodes.json" "$2"
}

print_summary() {
	python3 -c 'import json, sys
report = json.load(sys.stdin)
rate, agents = report["saves_per_second"], report["agents"]
cores = {role[:3]: round(time * rate / 1e6, 2) for role, time in report["server_cpu_us_per_save"].items()}
print(sys.argv[1], "rate", round(rate), "p99", report["outcome_ms"]["p99"], "elections", report["elections"], end=" ")
if sys.argv[1] in ("light", "medium", "heavy"):
    print("cores", cores)
elif sys.argv[1] == "cold-start":
    print("all_saved_s", round(agents["all_saved_s"], 2), "unserved", agents["unserved"])
else:
    print("starvation_ms", round(agents["max_starvation_ms"]), "connections", report["usage"]["client"]["new_connections"])
    print(" outcomes/100", *[(second["applied"] + second["conflicts"]) // 100 for second in report["per_second"]])
    print(" p99_ms", *[round(second["outcome_ms"]["p99"]) for second in report["per_second"]])' "$1"
}

# Arguments: the scenario, the servers' cores, the load's cores, NAME_PREFIX:CORES pairs, flags of dev, and flags of bench.
run_scenario() (
	directory=$(mktemp -d "${TMPDIR:-/var/tmp}/cutlog-bench.XXXXXX")
	read -ra dev_flags <<<"$5"
	taskset -c "$2" "$binary" dev --data-dir "$directory/cluster" --listen 127.0.0.1:0 "${dev_flags[@]}" >"$directory/log" 2>&1 &
	dev_process_id=$!
	trap 'kill $dev_process_id; wait; rm -rf "$directory"' EXIT
	until CUTLOG_SERVER=$(grep -so 'http.*' "$directory/log"); do kill -0 $dev_process_id; sleep 0.1; done
	export CUTLOG_SERVER
	if [[ $CUTLOG_SERVER == https* ]]; then
		CUTLOG_TOKEN=$(<"$directory/cluster/admin.token")
		export CUTLOG_TOKEN CUTLOG_CA_FILE=$directory/cluster/ca.pem
	fi
	for pair in $4; do
		for process_id in $(list_process_ids "$directory/cluster" "${pair%:*}"); do taskset -apc "${pair#*:}" "$process_id" >/dev/null; done
	done
	taskset -c "$3" "$binary" bench --json --verify=false --files 20000 --drain-timeout 2s "${@:6}" 2>/dev/null | print_summary "$1"
)

run_steady_load() { run_scenario "$1" 0-15 16-31 "" "" --rate "$2" --file-size 1000 --duration 5s; }

# All eleven servers share two cores.
run_overload() {
	run_scenario "$1" "$2" "$3" "" --tls --agents 1000 --connections per-agent --file-size 1000 --rate 500 --burst-rate "$4" "${overload_flags[@]}"
}

for scenario in "$@"; do
	case $scenario in
	light) run_steady_load light 500 ;;
	medium) run_steady_load medium 5000 ;;
	heavy) run_steady_load heavy 20000 ;;
	overload) run_overload overload 0,1 2-7 15000 ;;
	deep-overload) run_overload deep-overload 8,9 10-19 60000 ;;
	# Both indexers share one core, so ordering is the bottleneck.
	lag)
		run_scenario lag 21-25 26-31 indexer:20 "" --agents 200 --file-size 16 --files-per-change 50 --rate 200 --burst-rate 20000 \
			"${overload_flags[@]}"
		;;
	cold-start)
		run_scenario cold-start 0,1 16-31 "sequencer-1:2,3 sequencer-2:4,5 sequencer-3:6,7 logserver:8-12 indexer:13-15" --tls \
			--profile campaign --cold-start --files 5000 --build-files 1250 --builds 0 --followers 0 --rate 500 --burst-rate 0 --duration 6s
		;;
	*)
		echo "unknown scenario $scenario" >&2
		exit 2
		;;
	esac
done
