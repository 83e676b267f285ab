#!/usr/bin/env bash
# Times imports of upstream commits into a large tree, while agents edit that tree.
#
# Usage: scripts/bench-import-merge.sh SCRATCH_DIRECTORY
# cutlog, git and GNU time must be on PATH. The tree has FILE_COUNT (2000000) files of FILE_SIZE (256) bytes, and agents save
# RATE (5000) times a second. Each of RUN_COUNT (3) commits changes CHANGED_COUNT (100) files, and is imported
# INTERVAL (10) seconds after the previous one. An export is then squashed, and imported with one more commit.
set -euo pipefail
scratch=$(mktemp -d "$(realpath "$1")/bench.XXXXXX")
file_count=${FILE_COUNT:-2000000} file_size=${FILE_SIZE:-256} rate=${RATE:-5000}
run_count=${RUN_COUNT:-3} changed_count=${CHANGED_COUNT:-100} interval=${INTERVAL:-10}
trap 'kill $(jobs -p); wait; rm -rf "$scratch"' EXIT
cd "$scratch"
export CUTLOG_CACHE_DIR=$scratch/cache GIT_CONFIG_GLOBAL=/dev/null GIT_DIR=$scratch/project.git
export GIT_AUTHOR_NAME=bench GIT_AUTHOR_EMAIL=bench@localhost GIT_COMMITTER_NAME=bench GIT_COMMITTER_EMAIL=bench@localhost

get_position() { cutlog head --json | grep -o '"position": *[0-9]*' | grep -o '[0-9]*$'; }

# measure_command LABEL COMMAND... prints wall time, CPU time, peak memory, the saves meanwhile and the command's last line.
measure_command() {
	local label=$1 start_position
	shift
	start_position=$(get_position)
	command time -o usage -f '%e s (%U s user, %S s system, %M KiB)' "$@" >output
	printf '%-28s %s, %d saves meanwhile: %s\n' "$label" "$(cat usage)" $(($(get_position) - start_position)) "$(tail -1 output)"
}

# commit_upstream RUN [DELETED_PATH] rewrites files that are spread over the tree.
commit_upstream() {
	{
		printf 'commit refs/heads/main\ncommitter bench <bench@localhost> now\ndata 0\nfrom %s\n' "$(git rev-parse main)"
		awk -v step=$((file_count / changed_count)) -v run="$1" \
			'NR % step == run % step { printf "M 100644 inline %s\ndata <<END\nupstream %d\nEND\n", $0, run }' paths
		[ $# -eq 1 ] || printf 'D %s\n' "$2"
	} | git fast-import --quiet --date-format=now
}

cutlog dev --data-dir cluster --listen 127.0.0.1:0 >dev.log 2>&1 &
until grep -q '^ready ' dev.log; do kill -0 $! && sleep 0.2; done
CUTLOG_SERVER=$(grep '^ready ' dev.log | cut -d' ' -f2)
export CUTLOG_SERVER
load=(cutlog bench --files "$file_count" --file-size "$file_size" --agents 1000 --verify=false)
"${load[@]}" --duration 0 >/dev/null
echo obsolete | cutlog put obsolete >/dev/null
git init --quiet --bare --initial-branch=unborn
measure_command "export of the whole tree" cutlog export project.git --branch main
measure_command "first import" cutlog import project.git --ref main
git ls-tree -r --name-only main bench >paths

"${load[@]}" --rate "$rate" --duration 1h >load.log 2>&1 &
loaded_position=$(($(get_position) + rate))
until [ "$(get_position)" -ge $loaded_position ]; do kill -0 $! && sleep 1; done
# Agents replace whole files, so each file that both sides have changed is a conflict.
import=(cutlog import project.git --ref main --on-conflict source)
for run in $(seq "$run_count"); do
	sleep "$interval"
	commit_upstream "$run"
	measure_command "import $run" "${import[@]}"
done
cutlog rm --force obsolete >/dev/null
commit_upstream $((run_count + 1)) obsolete
measure_command "import, searching renames" "${import[@]}"
measure_command "export" cutlog export project.git --branch night
git update-ref refs/heads/main "$(git commit-tree -p main -m Squash 'night^{tree}')"
commit_upstream $((run_count + 2))
measure_command "import of a squash" "${import[@]}"
