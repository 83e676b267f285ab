#!/usr/bin/env bash
# Measures the saves of 4,000 agents beside one side load at a time, and verifies the history.
# usage: scripts/bench-isolation.sh CUTLOG_BINARY [CASE...]
# The servers, the saving agents and the side load each have their own processes and cores.
set -euo pipefail

cutlog=$(realpath "$1")
shift
cases=${*:-alone point-reads one-build many-builds follower hot-file large-save large-save-shared large-change import}
server_cores=${SERVER_CORES:-0-15} agent_cores=${AGENT_CORES:-16-21} side_cores=${SIDE_CORES:-22-31}
rate=${RATE:-20000} duration_seconds=${DURATION_SECONDS:-10}
work_directory=$(mktemp -d)

stop_cluster() {
	kill "$cluster_pid"
	wait "$cluster_pid" || true
	rm -rf "$work_directory"
}

wait_for_output() { # PID FILE PATTERN
	until grep -q "$3" "$2" 2>/dev/null; do
		kill -0 "$1" || return
		sleep 0.05
	done
}

run_bench() { # CORES FLAG...
	taskset -c "$1" "$cutlog" bench --file-size 4096 --verify=false --json --output-dir "$work_directory/records" "${@:2}"
}

run_side_bench() {
	run_bench "$side_cores" --rate 0 --agents 1 --duration $((duration_seconds + 3))s --large-save-interval 2s "$@"
}

# Imports the Go standard library again and again, each time under a new name.
run_imports() {
	local source_directory=$work_directory/source import_count=0
	if [[ ! -d $source_directory ]]; then
		mkdir "$source_directory"
		cp -rL "$(go env GOROOT)/src" "$source_directory/copy"
		sync
	fi
	echo ready >&2
	for ((end = SECONDS + duration_seconds + 3; SECONDS < end; import_count++)); do
		mv "$source_directory"/copy* "$source_directory/copy$BASHPID-$import_count"
		taskset -c "$side_cores" "$cutlog" import "$source_directory" >&2
	done
	echo "{\"imports\": $import_count}"
}

run_side_load() {
	case $1 in
	alone | large-save-shared) echo ready >&2 && echo '{}' ;;
	point-reads) run_side_bench --point-read-rate 2000 ;;
	one-build) run_side_bench --builds 1 ;;
	many-builds) run_side_bench --builds 200 --drain-timeout 0s ;;
	follower) run_side_bench --follower-lag 10000000 --drain-timeout 0s ;;
	hot-file) run_side_bench --hot-file-rate 5000 ;;
	large-save) run_side_bench --large-save-size 104857600 ;;
	large-change) run_side_bench --prefix large --files 100000 --file-size 256 --large-change-files 100000 ;;
	import) run_imports ;;
	*) echo "unknown case $1" >&2 && return 2 ;;
	esac
}

# Prints the clock ticks of all cores since boot, and those that the host has stolen.
read_cpu_ticks() {
	awk '/^cpu / {print $2 + $3 + $4 + $5 + $6 + $7 + $8 + $9, $9}' /proc/stat
}

compute_stolen_cores() { # "START_TICKS START_STOLEN_TICKS"
	echo "$1 $(read_cpu_ticks) $(nproc --all)" | awk '{printf "%.1f", $5 * ($4 - $2) / ($3 - $1)}'
}

print_result() { # CASE STOLEN_CORES
	jq -rs --arg name "$1" --arg stolen_cores "$2" '
		def format: "\(.p50 * 10 | round / 10)/\(.p99 * 10 | round / 10)/\(.max | round)";
		[$name, "ack \(.[0].burst.ack_ms | format)", "outcome \(.[0].burst.outcome_ms | format)",
			(.[0] | select(.refused + .unanswered > 0) | "FAILED \(.refused + .unanswered)"),
			(.[].reads // {} | del(.head)[] | "read \(.latency_ms | format) \(.items_per_second | round)/s"),
			(.[].side_saves // {} | .[] | "side \(.outcome_ms | format) applied \(.applied)"),
			(.[1].imports // empty | "imports \(.)"), "steal \($stolen_cores)"] | join(" ")' "$work_directory/agents.json" "$work_directory/side.json"
}

measure_case() {
	local agent_flags=() side_pid start_ticks stolen_cores
	[[ $1 == large-save-shared ]] && agent_flags=(--large-save-size 104857600 --large-save-interval 2s)
	rm -f "$work_directory/side.log"
	run_side_load "$1" >"$work_directory/side.json" 2>"$work_directory/side.log" &
	side_pid=$!
	wait_for_output $side_pid "$work_directory/side.log" ready || grep -q ready "$work_directory/side.log"
	start_ticks=$(read_cpu_ticks)
	# A burst at the same rate separates the measured window from the first second, in which the generator warms up.
	run_bench "$agent_cores" --rate "$rate" --burst-rate "$rate" --burst-start 1s --burst-duration "${duration_seconds}s" \
		--duration $((duration_seconds + 1))s "${agent_flags[@]}" >"$work_directory/agents.json" 2>/dev/null
	stolen_cores=$(compute_stolen_cores "$start_ticks")
	wait $side_pid || { cat "$work_directory/side.log" >&2 && return 1; }
	print_result "$1" "$stolen_cores"
}

taskset -c "$server_cores" "$cutlog" dev --data-dir "$work_directory/cluster" --listen "${LISTEN:-127.0.0.1:0}" --debug >"$work_directory/dev.log" 2>&1 &
cluster_pid=$!
trap stop_cluster EXIT
wait_for_output $cluster_pid "$work_directory/dev.log" '^ready'
CUTLOG_SERVER=$(awk '/^ready/ {print $2}' "$work_directory/dev.log")
export CUTLOG_SERVER
# The warm-up scatters the files' versions over the logs, as a history does.
run_bench "$agent_cores,$side_cores" --rate 50000 --duration 4s >/dev/null 2>&1
echo "milliseconds, as p50/p99/max; steal in cores"
for name in $cases; do
	measure_case "$name"
done
"$cutlog" verify "$work_directory/records" | tail -n 1 | cut -c 1-100
