package gitrepo

import (
	"context"
	"fmt"
	"iter"
	"strings"

	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
)

// StreamDifferences runs `git diff-tree`, which unlike `git log` reads no display settings, and yields
// the old and the new side of each difference. An absent side has mode 0.
func (r *Repository) StreamDifferences(ctx context.Context, input string, arguments ...string) iter.Seq2[[2]File, error] {
	arguments = append([]string{"diff-tree", "-r", "-z", "--raw", "--no-renames", "--ignore-submodules=none"}, arguments...)
	return func(yield func([2]File, error) bool) {
		var attributes string
		for field, err := range r.StreamFields(ctx, input, arguments...) {
			if err == nil && attributes == "" {
				attributes = field
				continue
			}
			var sides [2]File
			if err == nil {
				sides, err = parseDifference(attributes, field)
			}
			attributes = ""
			if !yield(sides, err) || err != nil {
				return
			}
		}
	}
}

// parseDifference parses ":OLD_MODE NEW_MODE OLD_ID NEW_ID STATUS".
func parseDifference(attributes, path string) (sides [2]File, _ error) {
	fields := strings.Fields(strings.TrimPrefix(attributes, ":"))
	if len(fields) != 5 {
		return sides, fmt.Errorf("git diff-tree printed %q, expected 5 fields", attributes)
	}
	for side := range sides {
		mode, err := gitformat.ParseMode(fields[side])
		if err != nil {
			return sides, err
		}
		sides[side] = File{Path: path, Mode: mode, ObjectID: strings.Clone(fields[2+side])}
	}
	return sides, nil
}

// ListDifferences collects StreamDifferences for two trees. options are those of `git diff-tree`.
func (r *Repository) ListDifferences(ctx context.Context, oldTree, newTree string, options ...string) (differences [][2]File, _ error) {
	if oldTree == newTree {
		return nil, nil
	}
	for sides, err := range r.StreamDifferences(ctx, "", append(options, oldTree, newTree, "--")...) {
		if err != nil {
			return nil, err
		}
		differences = append(differences, sides)
	}
	return differences, nil
}

// ListTreeDifferences returns the old and the new version of each file that differs.
func (r *Repository) ListTreeDifferences(ctx context.Context, oldTree, newTree string) (removed, added []File, err error) {
	for sides, err := range r.StreamDifferences(ctx, "", oldTree, newTree, "--") {
		if err != nil {
			return nil, nil, err
		}
		for side, files := range []*[]File{&removed, &added} {
			if sides[side].Mode != 0 {
				*files = append(*files, sides[side])
			}
		}
	}
	return removed, added, nil
}

// ListCommittedFiles yields each version that one of the commits of `git rev-list REVISIONS` wrote. A deletion has mode 0.
// A merge yields nothing unless options has -m.
func (r *Repository) ListCommittedFiles(ctx context.Context, revisions []string, options ...string) iter.Seq2[File, error] {
	return func(yield func(File, error) bool) {
		commits, err := r.RunGit(ctx, append(append([]string{"rev-list"}, revisions...), "--")...)
		if err != nil {
			yield(File{}, err)
		}
		if commits == "" {
			return
		}
		for sides, err := range r.StreamDifferences(ctx, commits+"\n", append([]string{"--stdin", "--root", "--no-commit-id"}, options...)...) {
			if !yield(sides[1], err) {
				return
			}
		}
	}
}

// FindRenames maps each path that git takes for renamed from oldTree to newTree to its new path. The limit is that of a merge.
func (r *Repository) FindRenames(ctx context.Context, oldTree, newTree string) (map[string]string, error) {
	output, err := r.RunGit(ctx, "diff-tree", "-r", "-z", "--name-status", "-M", "-l7000", "--diff-filter=R", oldTree, newTree, "--")
	renames := map[string]string{}
	for fields := strings.Split(output, "\x00"); len(fields) >= 3; fields = fields[3:] { // the status, the old path and the new path
		renames[fields[1]] = fields[2]
	}
	return renames, err
}

// DirectoryChange is a directory whose tree differs. An absent side has no id.
type DirectoryChange struct {
	Path, OldTree, NewTree string
}

// ListDirectoryChanges returns the directories below the root that differ, parents first.
func (r *Repository) ListDirectoryChanges(ctx context.Context, oldTree, newTree string) (changes []DirectoryChange, _ error) {
	output, err := r.RunGit(ctx, "diff-tree", "-r", "-t", "-z", "--raw", "--no-renames", oldTree, newTree, "--")
	for fields := strings.Split(output, "\x00"); len(fields) >= 2; fields = fields[2:] {
		attributes, directory := strings.Fields(strings.TrimPrefix(fields[0], ":")), DirectoryChange{Path: fields[1]}
		for side, tree := range []*string{&directory.OldTree, &directory.NewTree} {
			if attributes[side] == directoryMode {
				*tree = attributes[2+side]
			}
		}
		if directory.OldTree+directory.NewTree != "" {
			changes = append(changes, directory)
		}
	}
	return changes, err
}

// VisitTreeChanges calls visit with each file in which trees[index+1] differs from trees[index]. A deletion has mode 0.
func (r *Repository) VisitTreeChanges(ctx context.Context, trees []string, visit func(index int, file File)) error {
	var pairs []string
	for index := range trees[1:] {
		pairs = append(pairs, trees[index]+" "+trees[index+1])
	}
	index, attributes := -1, ""
	for field, err := range r.StreamFields(ctx, JoinLines(pairs), "diff-tree", "-r", "-z", "--raw", "--no-renames", "--stdin") {
		if err != nil {
			return err
		}
		if attributes == "" { // git echoes each pair with a newline, even with -z
			index, attributes = index+strings.Count(field, "\n"), field[strings.LastIndexByte(field, '\n')+1:]
			continue
		}
		sides, err := parseDifference(attributes, field)
		if err != nil {
			return err
		}
		attributes = ""
		visit(index, sides[1])
	}
	return nil
}
