package gitbridge

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/civet-labs/cutlog/internal/tools/checkout"
	"github.com/civet-labs/cutlog/internal/tools/git/gitignore"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// ignoreFilter decides which children of one directory are ignored. The zero value ignores nothing.
type ignoreFilter struct {
	// includedPaths, inside a git working tree, is what `git add .` would include, with its directories.
	// Only git knows the tracked files, and the rules from outside the source.
	includedPaths map[string]bool
	// rules apply outside a working tree.
	rules *gitignore.Rules
	// excludedPaths, inside a checkout, is what it ignores or withholds. Its rules are not all in the source.
	excludedPaths map[string]bool
}

func (f ignoreFilter) isIgnored(childPath string, isDirectory bool) bool {
	if f.excludedPaths[childPath] {
		return true
	}
	if f.includedPaths != nil {
		return !f.includedPaths[childPath]
	}
	return f.rules.IsIgnored(childPath, isDirectory)
}

// extendFilter returns the filter for directory, which is at directoryPath, given that of its parent.
func (s *directorySource) extendFilter(
	ctx context.Context, filter ignoreFilter, directory *os.Root, directoryPath string,
) (ignoreFilter, error) {
	if _, err := directory.Lstat(localfs.StateDirectory); err == nil || directoryPath == "" {
		names, err := checkout.ListExcludedPaths(filepath.Join(s.root.Name(), directoryPath))
		if err != nil {
			return filter, fmt.Errorf("find the checkout's ignored files: %w", err)
		}
		excludedPaths := map[string]bool{}
		maps.Copy(excludedPaths, filter.excludedPaths)
		for _, name := range names {
			excludedPaths[localfs.JoinPath(directoryPath, name)] = true
		}
		filter.excludedPaths = excludedPaths
	}
	if _, err := directory.Lstat(".git"); err == nil || directoryPath == "" {
		includedPaths, err := listIncludedPaths(ctx, s.root.Name(), directoryPath)
		if err != nil || includedPaths != nil {
			return ignoreFilter{includedPaths: includedPaths, excludedPaths: filter.excludedPaths}, err
		}
	}
	content, err := localfs.ReadRegularFile(directory, gitignore.FileName)
	if err != nil {
		return filter, fmt.Errorf("%s: %w", gitignore.FileName, err)
	}
	filter.rules = filter.rules.Extend(directoryPath, content)
	return filter, nil
}

// listIncludedPaths returns paths relative to root, or nil if directoryPath is not in a git working tree.
func listIncludedPaths(ctx context.Context, root, directoryPath string) (map[string]bool, error) {
	top, err := resolveDirectory(filepath.Join(root, directoryPath))
	if err != nil {
		return nil, err
	}
	var prefix string
	for !isExistingPath(top, ".git") {
		if top == filepath.Dir(top) {
			return nil, nil
		}
		top, prefix = filepath.Dir(top), filepath.Base(top)+"/"+prefix
	}
	includedPaths, workingTree := map[string]bool{}, repository{top}
	names := workingTree.streamFields(ctx, "ls-files", "-z", "--cached", "--others", "--exclude-standard", ":(literal)"+prefix)
	for name, err := range names {
		if err != nil && (strings.Contains(err.Error(), "not a git repository") || strings.Contains(err.Error(), "invalid gitfile")) {
			return nil, nil
		} else if err != nil {
			return nil, fmt.Errorf("find the ignored files: %w", err)
		}
		name = path.Join(directoryPath, strings.TrimPrefix(name, prefix))
		for ; name != "." && !includedPaths[name]; name = path.Dir(name) {
			includedPaths[name] = true
		}
	}
	return includedPaths, nil
}
