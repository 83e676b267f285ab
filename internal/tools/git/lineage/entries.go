package lineage

import (
	"context"
	"maps"
	"slices"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/tools/git/gitrepo"
)

// StatFiles returns the stored entry at the path of each of files. An absent one has version 0.
func StatFiles(ctx context.Context, snapshot client.Snapshot, files []gitrepo.File) ([]client.Entry, error) {
	paths := make([]string, len(files))
	for index, file := range files {
		paths[index] = file.Path
	}
	return StatPaths(ctx, snapshot, paths)
}

// StatPaths is Snapshot.StatFiles, without a request if the snapshot or paths is empty.
func StatPaths(ctx context.Context, snapshot client.Snapshot, paths []string) ([]client.Entry, error) {
	if snapshot.Position() > 0 && len(paths) > 0 {
		return snapshot.StatFiles(ctx, paths)
	}
	absent := make([]client.Entry, len(paths))
	for index, path := range paths {
		absent[index].Path = path
	}
	return absent, nil
}

// ListPaths returns the path of each of entries.
func ListPaths(entries []client.Entry) (paths []string) {
	for _, entry := range entries {
		paths = append(paths, entry.Path)
	}
	return paths
}

// ListSortedFiles returns files that have only their paths.
func ListSortedFiles[Value any](valuesByPath map[string]Value) (files []gitrepo.File) {
	for _, path := range slices.Sorted(maps.Keys(valuesByPath)) {
		files = append(files, gitrepo.File{Path: path})
	}
	return files
}

// IsSameFile compares the modes and the contents.
func IsSameFile(left, right client.Entry) bool {
	return left.Mode == right.Mode && left.SHA256 == right.SHA256
}

// HashEntry returns the term of entry in the tree digest, which is zero for nil or an absent file.
func HashEntry(entry *client.Entry) client.Hash {
	if entry == nil || entry.Version == 0 {
		return client.Hash{}
	}
	return change.HashEntry(entry.Path, entry.Mode, entry.SHA256)
}
