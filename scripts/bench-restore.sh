#!/usr/bin/env bash
# Destroys a loaded cluster, and measures the saves that are lost, and the time from the start of a restore until the first save.
#
# Usage: scripts/bench-restore.sh CUTLOG_BINARY SCRATCH_DIRECTORY
# FILE_COUNT (2000000) files of FILE_BYTES (200) get RATE (2000) saves/s for LOAD_SECONDS (58), which is just before a checkpoint.
set -euo pipefail
cutlog=$(realpath "$1")
scratch=$(mktemp -d "$(realpath "$2")/bench.XXXXXX")
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$scratch"' EXIT
archive=file://$scratch/archive
tree=(--files "${FILE_COUNT:-2000000}" --file-size "${FILE_BYTES:-200}")

# start_cluster NAME FLAG... sets dev_pid and CUTLOG_SERVER.
start_cluster() {
	mkfifo "$scratch/$1.ready"
	"$cutlog" dev --data-dir "$scratch/$1" --listen 127.0.0.1:0 "${@:2}" >"$scratch/$1.ready" &
	dev_pid=$!
	read -r _ CUTLOG_SERVER <"$scratch/$1.ready"
	export CUTLOG_SERVER
}

get_milliseconds() { date +%s%3N "$@"; }

start_cluster source --archive "$archive"
"$cutlog" bench "${tree[@]}" --duration 0 >&2
"$cutlog" backup >&2
"$cutlog" bench "${tree[@]}" --agents 100 --rate "${RATE:-2000}" --duration 10m >/dev/null 2>&1 &
bench_pid=$!
sleep "${LOAD_SECONDS:-58}"
head=$("$cutlog" head)
mapfile -t node_pids < <(grep -o '"pid": [0-9]*' "$scratch/source/nodes.json" | cut -d' ' -f2)
kill -KILL "${node_pids[@]}" "$dev_pid" "$bench_pid"
killed_at=$(get_milliseconds)
wait || true
rm -rf "$scratch/source"
read -r position checkpoint_time _ < <("$cutlog" backup --list --archive "$archive" | tail -1)
results=("lost: $((head - position)) saves, the last $(((killed_at - $(get_milliseconds -d "$checkpoint_time")) / 1000)) s")
results+=("archive: $(du -sm "$scratch/archive" | cut -f1) MiB")

for timeout in 1h 0s; do
	start=$(get_milliseconds)
	start_cluster "restored-$timeout" --restore "$archive" --restore-copy-timeout "$timeout"
	echo first | "$cutlog" put restored >&2
	saved_at=$(get_milliseconds)
	"$cutlog" backup >&2
	results+=("--restore-copy-timeout $timeout: first save after $((saved_at - start)) ms, backup after $(($(get_milliseconds) - start)) ms")
	kill "$dev_pid"
	wait
	rm -rf "$scratch/restored-$timeout"
done
printf '%s\n' "${results[@]}"
