#!/usr/bin/env bash
# Times import, checkout, sync, changes and export beside git, on the same tree.
#
# Usage: scripts/bench-checkouts.sh REPOSITORY SCRATCH_DIRECTORY
# REPOSITORY is a packed git repository. cutlog, git and GNU time must be on PATH.
# RUN_COUNT (3) is the number of alternating runs. LARGE_FILE_COUNT (2000000, or 0) small files are
# then added to the store. GIT_PORT (29418) is the loopback port of git daemon.
set -euo pipefail
repository=$(realpath "$1")
scratch=$(mktemp -d "$(realpath "$2")/bench.XXXXXX")
run_count=${RUN_COUNT:-3} large_file_count=${LARGE_FILE_COUNT:-2000000} git_port=${GIT_PORT:-29418}
trap 'kill $(jobs -p); wait; rm -rf "$scratch"' EXIT
cd "$scratch"
export CUTLOG_CACHE_DIR=$scratch/cache GIT_CONFIG_GLOBAL=/dev/null
export GIT_AUTHOR_NAME=bench GIT_AUTHOR_EMAIL=bench@localhost GIT_COMMITTER_NAME=bench GIT_COMMITTER_EMAIL=bench@localhost

# measure_command LABEL DIRECTORY COMMAND... prints wall time, CPU time and peak memory.
measure_command() {
	local label=$1 directory=$2 start end
	shift 2
	start=$(date +%s%N)
	(cd "$directory" && command time -o "$scratch/usage" -f '%U s user %S s system %M KiB' "$@" >/dev/null)
	end=$(date +%s%N)
	printf '%-36s %7d ms  %s\n' "$label" $(((end - start) / 1000000)) "$(cat "$scratch/usage")"
}

# edit_files RUN appends a line to 100 files that are spread over the tree, in both systems.
edit_files() {
	local path
	while IFS= read -r path; do
		echo "// edit $1" | tee -a "writer/$path" >>"git-writer/$path"
	done < <(git -C git-writer -c core.quotePath=false ls-files | awk -v step=$((file_count / 100)) -v run="$1" 'NR % step == run % step' | head -100)
	measure_command "cutlog save, 100 files" writer cutlog save
	git -C git-writer commit --quiet --all -m "Edit $1" && git -C git-writer push --quiet
}

# retire_directories frees the directories' blocks but keeps their inodes: ext4 without a journal
# scans past recently freed inodes on every creation, which would slow the next command severalfold.
retire_directories() {
	local retired
	retired=$(mktemp -d retired.XXXXXX)
	mv "$@" "$retired" && find "$retired" -type f -print0 | xargs -0 -P 16 -n 2000 truncate --size 0
}

git clone --quiet --bare "$repository" source.git
git clone --quiet source.git git-writer
file_count=$(git -C git-writer ls-files | wc -l)
git daemon --listen=127.0.0.1 --port="$git_port" --reuseaddr --export-all --base-path="$scratch" &
cutlog dev --data-dir cluster --listen 127.0.0.1:0 >dev.log 2>&1 &
until grep -q '^ready' dev.log; do
	kill -0 $!
	sleep 0.1
done
CUTLOG_SERVER=$(grep '^ready' dev.log | grep -o 'http://[0-9.:]*' | head -1)
export CUTLOG_SERVER

measure_command "cutlog import, $file_count files" . cutlog import source.git
for run in $(seq "$run_count"); do
	((run == 1)) || retire_directories cache git-reader git-parallel reader writer uncached
	sync --file-system . && measure_command "git clone --depth 1" . git clone --quiet --depth 1 "git://127.0.0.1:$git_port/source.git" git-reader
	sync --file-system . && measure_command "cutlog checkout, empty cache" . cutlog checkout reader
	sync --file-system . && measure_command "git clone --depth 1, 16 workers" . git -c checkout.workers=16 clone --quiet --depth 1 "git://127.0.0.1:$git_port/source.git" git-parallel
	sync --file-system . && measure_command "cutlog checkout, full cache" . cutlog checkout writer
	sync --file-system . && measure_command "cutlog checkout, no cache" . env CUTLOG_CACHE_BYTES=0 cutlog checkout uncached
done
retire_directories git-parallel uncached && sync --file-system .
for run in $(seq "$run_count"); do
	edit_files "$run"
	sleep 11 # the sync then also deletes the files that the previous one displaced
	measure_command "git pull, 100 files" git-reader git pull --quiet --ff-only
	measure_command "cutlog sync, 100 files" reader cutlog sync
	measure_command "git status" git-reader git status --short
	measure_command "cutlog changes" reader cutlog changes
	measure_command "cutlog export, 100 files" . cutlog export source.git --branch night
done
diff --recursive --no-dereference --exclude=.git --exclude=.cutlog reader git-reader
[ "$(git -C source.git rev-parse 'night^{tree}')" = "$(git -C source.git rev-parse 'HEAD^{tree}')" ]

((large_file_count > 0)) || exit 0
# Each file has its own path; 1,000 distinct contents keep the repository quick to generate.
git init --quiet --bare large.git
subtree=$(for index in $(seq 1000); do
	printf '100644 blob %s\tfile%d.txt\n' "$(seq "$index" $((index + 40)) | git -C large.git hash-object -w --stdin)" "$index"
done | git -C large.git mktree)
directories=$(seq $((large_file_count / 1000)) | sed "s/.*/040000 tree $subtree\tdirectory&/" | git -C large.git mktree)
commit=$(git -C large.git commit-tree -m Large "$(printf '040000 tree %s\tlarge\n' "$directories" | git -C large.git mktree)")
git -C large.git update-ref HEAD "$commit" && git -C large.git repack -adq
mapfile -t prefixes < <(git -C source.git ls-tree -d --format='--prefix=%(path)' HEAD)
retire_directories reader writer git-reader
measure_command "cutlog import, $large_file_count files" . cutlog import large.git --tag large
cutlog checkout reader "${prefixes[@]}" >/dev/null && cutlog checkout writer "${prefixes[@]}" >/dev/null && sync --file-system .
for run in $(seq "$run_count"); do
	edit_files $((run_count + run))
	sleep 11
	measure_command "cutlog sync, 100 files, large store" reader cutlog sync
done
