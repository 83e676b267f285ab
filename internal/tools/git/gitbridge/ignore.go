package gitbridge

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"

	"github.com/civet-labs/cutlog/internal/tools/checkout"
	"github.com/civet-labs/cutlog/internal/tools/git/gitignore"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// ignoreFilter decides which children of one directory are ignored. The zero value ignores nothing.
type ignoreFilter struct {
	// includedPaths, inside a git working tree, is what `git add .` would include, with its directories.
	// Only git knows the tracked files, and the rules from outside the source.
	includedPaths map[string]bool
	// submodules, inside a git working tree, maps a path to its commit in the index.
	submodules map[string]string
	// indexVersions is the result of loadIndexVersions.
	indexVersions map[string]sourceFile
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
	if _, err := directory.Lstat(localfs.StateDirectory); !s.includesIgnored && (err == nil || directoryPath == "") {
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
		listing, err := listWorkingTree(ctx, s.root.Name(), directoryPath)
		if err != nil && !s.includesIgnored {
			return filter, err
		}
		if listing != nil {
			maps.Copy(s.sparsePaths, listing.sparsePaths)
			if s.includesIgnored {
				return ignoreFilter{submodules: listing.submodules}, nil
			}
			filter = ignoreFilter{includedPaths: listing.includedPaths, submodules: listing.submodules, excludedPaths: filter.excludedPaths}
			filter.indexVersions, err = listing.loadIndexVersions(ctx, s.root)
			return filter, err
		}
	}
	if s.includesIgnored {
		return filter, nil
	}
	content, err := localfs.ReadRegularFile(directory, gitignore.FileName)
	if err != nil {
		return filter, fmt.Errorf("%s: %w", gitignore.FileName, err)
	}
	filter.rules = filter.rules.Extend(directoryPath, content)
	return filter, nil
}
