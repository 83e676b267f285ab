package gitbridge

import (
	"context"
	"fmt"
	"iter"
	"strings"

	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
)

// streamDifferences runs `git diff-tree`, which unlike `git log` reads no display settings, and yields
// the old and the new side of each difference. An absent side has mode 0.
func (r *repository) streamDifferences(ctx context.Context, input string, arguments ...string) iter.Seq2[[2]sourceFile, error] {
	arguments = append([]string{"diff-tree", "-r", "-z", "--raw", "--no-renames", "--ignore-submodules=none"}, arguments...)
	return func(yield func([2]sourceFile, error) bool) {
		var attributes string
		for field, err := range r.streamFields(ctx, input, arguments...) {
			if err == nil && attributes == "" {
				attributes = field
				continue
			}
			var sides [2]sourceFile
			if err == nil {
				sides, err = parseDifference(attributes, field)
			}
			if attributes = ""; !yield(sides, err) || err != nil {
				return
			}
		}
	}
}

// parseDifference parses ":OLD_MODE NEW_MODE OLD_ID NEW_ID STATUS".
func parseDifference(attributes, path string) (sides [2]sourceFile, _ error) {
	fields := strings.Fields(strings.TrimPrefix(attributes, ":"))
	if len(fields) != 5 {
		return sides, fmt.Errorf("git diff-tree printed %q, expected 5 fields", attributes)
	}
	for side := range sides {
		mode, err := gitformat.ParseMode(fields[side])
		if err != nil {
			return sides, err
		}
		sides[side] = sourceFile{path: path, mode: mode, objectID: strings.Clone(fields[2+side])}
	}
	return sides, nil
}

func (r *repository) listTreeDifferences(ctx context.Context, oldTree, newTree string) (removed, added []sourceFile, err error) {
	for sides, err := range r.streamDifferences(ctx, "", oldTree, newTree, "--") {
		if err != nil {
			return nil, nil, err
		}
		for side, files := range []*[]sourceFile{&removed, &added} {
			if sides[side].mode != 0 {
				*files = append(*files, sides[side])
			}
		}
	}
	return removed, added, nil
}

// findRenames maps each path that git takes for renamed from oldTree to newTree to its file in newTree.
func (r *repository) findRenames(ctx context.Context, oldTree, newTree string) (map[string]sourceFile, error) {
	renames := map[string]sourceFile{}
	var fields []string // the attributes, the old path and the new path
	for field, err := range r.streamFields(ctx, "", "diff-tree", "-r", "-z", "--raw", "-M", "--diff-filter=R", oldTree, newTree, "--") {
		if err != nil {
			return nil, err
		}
		if fields = append(fields, field); len(fields) == 3 {
			sides, err := parseDifference(fields[0], fields[2])
			if err != nil {
				return nil, err
			}
			renames[fields[1]], fields = sides[1], nil
		}
	}
	return renames, nil
}

// listCommittedFiles yields each version that one of the commits of `git rev-list REVISIONS` wrote. A deletion has mode 0.
// A merge yields nothing unless options has -m.
func (r *repository) listCommittedFiles(ctx context.Context, revisions []string, options ...string) iter.Seq2[sourceFile, error] {
	return func(yield func(sourceFile, error) bool) {
		commits, err := r.runGit(ctx, append(append([]string{"rev-list"}, revisions...), "--")...)
		if err != nil {
			yield(sourceFile{}, err)
		}
		if commits == "" {
			return
		}
		for sides, err := range r.streamDifferences(ctx, commits+"\n", append([]string{"--stdin", "--root", "--no-commit-id"}, options...)...) {
			if !yield(sides[1], err) {
				return
			}
		}
	}
}
