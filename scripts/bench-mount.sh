#!/usr/bin/env bash
# Times a mount of this project beside a large generated tree, and prints the figures last.
#
# Usage: scripts/bench-mount.sh BINARY SCRATCH_DIRECTORY
# It needs git, Go and FUSE. FILE_COUNT (500000) is a multiple of 10,000, with 20 files in a directory.
# POSITION_COUNT (1000000) saves, at RATE (20000) a second, precede the sync. RUN_COUNT (3) is the number of alternating runs.
set -euo pipefail
cutlog=$(realpath "$1")
project=$(cd "$(dirname "$0")/.." && pwd)
scratch=$(mktemp -d "$(realpath "$2")/bench.XXXXXX")
file_count=${FILE_COUNT:-500000} position_count=${POSITION_COUNT:-1000000} rate=${RATE:-20000} run_count=${RUN_COUNT:-3}
trap 'set +e; kill $(jobs -p); wait; rm -rf "$scratch"' EXIT
cd "$scratch"
export GIT_CONFIG_GLOBAL=/dev/null GOFLAGS=-buildvcs=false
export GIT_AUTHOR_NAME=bench GIT_AUTHOR_EMAIL=bench@localhost GIT_COMMITTER_NAME=bench GIT_COMMITTER_EMAIL=bench@localhost

print_figure() { printf '%-52s %7d %s\n' "$@" | tee -a "$scratch/figures" >&2; }

# measure_command LABEL COMMAND... records the wall time.
measure_command() {
	local start=${EPOCHREALTIME/./}
	"${@:2}" >/dev/null
	print_figure "$1" $(((${EPOCHREALTIME/./} - start) / 1000)) ms
}

run_in() (cd "$1" && "${@:2}")

# start_mount DIRECTORY [FLAG...] mounts with an empty content cache, and sets mount_pid.
start_mount() {
	mkfifo "$1.ready"
	CUTLOG_CACHE_DIR=$scratch/$1.cache "$cutlog" mount "$@" >"$1.ready" &
	mount_pid=$!
	read -r <"$1.ready"
}

stop_mount() { kill "$mount_pid" && wait "$mount_pid"; }

print_memory() { print_figure "$1" $(($(awk "/^$2:/ {print \$2}" "/proc/$mount_pid/status") / 1024)) MiB; }

# make_directory COUNT TREE prints a tree with COUNT copies of TREE.
make_directory() { seq "$1" | sed "s/.*/040000 tree $2\tdirectory&/" | git -C source.git mktree; }

git clone --quiet --bare "$project" source.git
leaf=$(for index in $(seq 20); do
	printf '100644 blob %s\tsource_file_%d.txt\n' "$(seq "$index" $((index + 40)) | git -C source.git hash-object -w --stdin)" "$index"
done | git -C source.git mktree)
large=$(make_directory $((file_count / 10000)) "$(make_directory 20 "$(make_directory 25 "$leaf")")")
root=$({ git -C source.git ls-tree HEAD && printf '040000 tree %s\tlarge\n' "$large"; } | git -C source.git mktree)
git -C source.git archive --prefix=copy/ HEAD | tar -x
git -C source.git update-ref HEAD "$(git -C source.git commit-tree -m Large "$root")"

"$cutlog" dev --data-dir cluster --listen 127.0.0.1:0 >dev.log 2>&1 &
until grep -q '^ready' dev.log; do
	kill -0 $!
	sleep 0.1
done
CUTLOG_SERVER=$(grep '^ready' dev.log | grep -o 'http://[0-9.:]*' | head -1)
export CUTLOG_SERVER CUTLOG_CACHE_DIR=$scratch/cache
"$cutlog" import source.git --tag base

# With -trimpath the build cache has every package. Without it, a new directory compiles those of the project.
builds=("-trimpath -o ../binary ./cmd/cutlog" ./client)
for run in $(seq 0 "$run_count"); do
	for index in 0 1; do
		read -ra arguments <<<"${builds[index]}"
		cp -r copy "copy-$run-$index" && rm -f binary
		if ((run == 0)); then
			run_in "copy-$run-$index" go build "${arguments[@]}"
			continue
		fi
		measure_command "go build ${arguments[-1]}, local copy" run_in "copy-$run-$index" go build "${arguments[@]}"
		measure_command "mount until ready" start_mount "mount-$run-$index"
		print_memory "memory, idle" VmRSS && print_memory "memory, idle, without the shared binary" RssAnon && rm -f binary
		measure_command "go build ${arguments[-1]}, fresh mount" run_in "mount-$run-$index" go build "${arguments[@]}"
		stop_mount
	done
done

start_mount walked
measure_command "find, $file_count files" find walked -size +100M
print_memory "memory, peak of that walk" VmHWM
echo 1 | "$cutlog" put large/directory1/added --base-version 0 >/dev/null
measure_command "sync across 1 position, after the walk" run_in walked "$cutlog" sync
start_position=$("$cutlog" head --json | grep -o '"position":[0-9]*' | cut -d: -f2)
"$cutlog" bench --agents 400 --rate "$rate" --duration $((position_count / rate))s --files 20000 --file-size 64 --verify=false >bench.log || cat bench.log
position_count=$(($("$cutlog" head --json | grep -o '"position":[0-9]*' | cut -d: -f2) - start_position))
measure_command "sync across $position_count positions, after the walk" run_in walked "$cutlog" sync
stop_mount

for run in $(seq "$run_count"); do
	start_mount "edited-$run" --at base
	mapfile -t paths < <(cd copy && find internal -name '*.go' | awk 'NR % 9 == 0' | head -100)
	measure_command "sed -i, ${#paths[@]} files" run_in "edited-$run" sed -i '$a// edit' "${paths[@]}"
	measure_command "changes, with those edits" run_in "edited-$run" "$cutlog" changes
	measure_command "sync across $position_count positions, with those edits" run_in "edited-$run" "$cutlog" sync
	stop_mount
done
sort --stable --key=1.1,1.52 --field-separator='|' figures
