# Runs the phases of a CI script side by side, each with a log file of its own.

log_directory=$(mktemp -d "${TMPDIR:-/tmp}/cutlog-ci.XXXXXX")
echo "The phases write to $log_directory."
failed_phases=()
declare -A phases_by_pid

# start_phase NAME COMMAND... runs COMMAND in the background.
start_phase() {
	local name=$1
	shift
	(
		start_seconds=$SECONDS
		trap 'echo "phase $name took $((SECONDS - start_seconds)) s"' EXIT
		"$@"
	) >"$log_directory/$name.log" 2>&1 &
	phases_by_pid[$!]=$name
}

# wait_for_phases waits for every started phase, and prints the logs of those that passed.
wait_for_phases() {
	local pid name
	for pid in "${!phases_by_pid[@]}"; do
		name=${phases_by_pid[$pid]}
		if wait "$pid"; then
			echo "=== passed: $name"
			cat "$log_directory/$name.log"
		else
			echo "=== FAILED: $name (its output follows the last phase)"
			failed_phases+=("$name")
		fi
	done
	phases_by_pid=()
}

# report_phases prints the logs of the failed phases and all durations, and exits.
report_phases() {
	local name
	for name in "${failed_phases[@]}"; do
		echo "=== FAILED: $name"
		cat "$log_directory/$name.log"
	done
	echo "=== summary after $SECONDS s"
	tail --quiet --lines 1 "$log_directory"/*.log
	(cd "$log_directory" && grep --with-filename '^SLOW' -- *.log) || true
	if ((${#failed_phases[@]} > 0)); then
		# The nodes' logs follow each failed assertion, so the end of the output would lack it.
		(cd "$log_directory" && grep --max-count 3 --after-context 10 --no-filename 'Error Trace:' -- *.log | cut -c -400) || true
		(cd "$log_directory" && grep --with-filename --extended-regexp '^ *(--- FAIL|FAIL\s|panic: )' -- *.log) || true
		echo "Failed phases: ${failed_phases[*]}. The logs are in $log_directory."
		exit 1
	fi
	rm -r "$log_directory"
	exit 0
}
