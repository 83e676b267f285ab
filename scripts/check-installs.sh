#!/usr/bin/env bash
# Installs the binary and both HTTP clients of the last commit outside the checkout, from built packages and from a git URL.
# Each installation then runs a night: an import, the manuals' examples as agents, a freeze and an export.
# Needs Go, git, Python 3, Node, and their registries. With PIP_NO_BUILD_ISOLATION=0, pip uses the installed setuptools and wheel.
set -euo pipefail
repository=$(cd "$(dirname "$0")/.." && pwd)
work_directory=$(mktemp -d)
cluster_pid=
trap '[[ -z $cluster_pid ]] || { kill $cluster_pid; wait $cluster_pid; }; rm -rf "$work_directory"' EXIT
cd "$work_directory"
export GIT_AUTHOR_NAME=test GIT_AUTHOR_EMAIL=test@example.com GIT_COMMITTER_NAME=test GIT_COMMITTER_EMAIL=test@example.com
git clone --quiet "file://$repository" source

print_example() { sed --quiet "/^\`\`\`$2\$/,/^\`\`\`\$/{//!p}" "$work_directory/source/docs/$1"; }

# run_night DIRECTORY PIP_ARGUMENT NPM_ARGUMENT needs the binary in DIRECTORY/bin.
run_night() {
	cd "$1"
	local PATH=$PWD/bin:$PATH
	python3 -m venv --system-site-packages venv
	venv/bin/pip install --quiet "$2"
	npm init --yes >/dev/null
	npm install --silent "$3"
	cutlog dev --data-dir data --listen 127.0.0.1:0 >dev.out 2>dev.log &
	cluster_pid=$!
	until grep --quiet ^ready dev.out; do kill -0 $cluster_pid && sleep 0.1 || exit 1; done
	export CUTLOG_SERVER
	CUTLOG_SERVER=$(cut --delimiter ' ' --fields 2 dev.out)

	git init --quiet project
	echo text >project/README
	git -C project add README
	git -C project commit --quiet --message Start
	cutlog import project
	print_example python.md python | venv/bin/python -
	print_example typescript.md ts | node --input-type module
	cutlog agent suspend '*'
	cutlog export project --branch night
	[[ $(git -C project show night:README night:src/main.py night:src/main.ts) == $'text\nprint(2)\nrun(2);' ]]
	kill $cluster_pid
	wait $cluster_pid
	cluster_pid=
	cd "$work_directory"
}

mkdir -p built/bin cloned/bin
source/scripts/release.sh v0.0.0 packages "$(go env GOOS)/$(go env GOARCH)"
tar -xzf packages/cutlog-v0.0.0-*.tar.gz --directory built/bin --strip-components 1
python3 -m pip wheel --quiet ./source/python --wheel-dir packages
(cd source/typescript && npm ci --silent && npm pack --silent --pack-destination "$work_directory/packages")
run_night built "$work_directory"/packages/cutlog-*.whl "$work_directory"/packages/cutlog-*.tgz

(cd source && GOBIN=$work_directory/cloned/bin go install ./cmd/cutlog)
run_night cloned "git+file://$repository#subdirectory=python" "git+file://$repository"
echo "all six installations ran a night"
