#!/usr/bin/env bash
# Builds release archives and their checksums.
# Usage: scripts/release.sh VERSION [OUTPUT_DIRECTORY [OS/ARCH...]]
set -euo pipefail
version=${1:?usage: scripts/release.sh VERSION [OUTPUT_DIRECTORY [OS/ARCH...]]}
mkdir -p "${2:-dist}"
output_directory=$(cd "${2:-dist}" && pwd)
platforms=("${@:3}")
((${#platforms[@]})) || platforms=(linux/amd64 linux/arm64)
cd "$(dirname "$0")/.."

staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
for platform in "${platforms[@]}"; do
	name=cutlog-$version-${platform/\//-}
	mkdir "$staging_directory/$name"
	CGO_ENABLED=0 GOOS=${platform%/*} GOARCH=${platform#*/} go build \
		-ldflags "-s -X github.com/civet-labs/cutlog/internal/platform/version.release=$version" -trimpath \
		-o "$staging_directory/$name/cutlog" ./cmd/cutlog
	cp -r LICENSE README.md deploy docs "$staging_directory/$name"
	tar -C "$staging_directory" -czf "$output_directory/$name.tar.gz" "$name"
	echo "$output_directory/$name.tar.gz"
done
cd "$output_directory"
sha256sum "cutlog-$version"-*.tar.gz >"cutlog-$version.sha256"
