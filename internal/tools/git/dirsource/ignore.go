package dirsource

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/gitignore"
	"github.com/civet-labs/cutlog/internal/tools/checkout"
	"github.com/civet-labs/cutlog/internal/tools/git/gitrepo"
	"github.com/civet-labs/cutlog/internal/tools/git/pathset"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// ignoreFilter decides which children of one directory are ignored. The zero value ignores nothing.
type ignoreFilter struct {
	// includedPaths, inside a git working tree, is that of its workingTreeListing.
	// Only git knows the tracked files, and the rules from outside the source.
	includedPaths map[string]bool
	// submodules maps a path to its commit in the index of a git working tree, or in a checkout.
	submodules map[string]string
	// indexVersions is the result of loadIndexVersions.
	indexVersions map[string]gitrepo.File
	// rules apply outside a working tree.
	rules *gitignore.Rules
	// excludedPaths, inside a checkout, is what it ignores or withholds. Its rules are not all in the source.
	excludedPaths map[string]bool
	// trackedPaths, inside a checkout, is what it tracks, with its directories. No rule applies to them.
	trackedPaths map[string]bool
}

func (f ignoreFilter) isIgnored(childPath string, isDirectory bool) bool {
	if f.excludedPaths[childPath] {
		return true
	}
	if f.trackedPaths[childPath] {
		return false
	}
	if f.includedPaths != nil {
		isListed, isIncluded := f.includedPaths[childPath]
		return !isListed && (!isIncluded || !isDirectory)
	}
	return f.rules.IsIgnored(childPath, isDirectory)
}

// extendFilter returns the filter for directory, which is at directoryPath, given that of its parent.
func (s *Source) extendFilter(
	ctx context.Context, filter ignoreFilter, directory *os.Root, directoryPath string,
) (ignoreFilter, error) {
	if _, err := directory.Lstat(localfs.StateDirectory); err == nil || directoryPath == "" {
		if filter, err = s.addCheckout(ctx, filter, directoryPath); err != nil {
			return filter, err
		}
	}
	if _, err := directory.Lstat(".git"); err == nil || directoryPath == "" {
		listing, err := listWorkingTree(ctx, s.root.Name(), directoryPath)
		if err != nil && !s.includesIgnored {
			return filter, err
		}
		if listing != nil {
			for path := range listing.sparsePaths {
				s.addSparsePath(path)
			}
			filter.submodules = mergeMaps(filter.submodules, listing.submodules)
			if s.includesIgnored {
				return filter, nil
			}
			filter.includedPaths, filter.rules = listing.includedPaths, nil
			for _, file := range listing.flaggedFiles {
				s.addSparsePath(file.Path)
			}
			var isCached bool
			if filter.indexVersions, isCached = s.indexVersions[directoryPath]; !isCached {
				filter.indexVersions, err = listing.loadIndexVersions(ctx, s.root)
				s.indexVersions[directoryPath] = filter.indexVersions
			}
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

func mergeMaps[Value any](first, second map[string]Value) map[string]Value {
	merged := map[string]Value{}
	maps.Copy(merged, first)
	maps.Copy(merged, second)
	return merged
}

// addCheckout extends filter by the state of the checkout that holds directoryPath, if there is one.
func (s *Source) addCheckout(ctx context.Context, filter ignoreFilter, directoryPath string) (ignoreFilter, error) {
	directory := filepath.Join(s.root.Name(), directoryPath)
	excludedPaths, trackedPaths, submodules := map[string]bool{}, map[string]bool{}, map[string]string{}
	if !s.includesIgnored {
		names, err := checkout.ListExcludedPaths(directory)
		if err != nil {
			return filter, fmt.Errorf("find the checkout's ignored files: %w", err)
		}
		for _, name := range names {
			excludedPaths[localfs.JoinPath(directoryPath, name)] = true
		}
	}
	// With includesIgnored, a checkout whose state cannot be read is a plain directory.
	entries, err := checkout.ListTrackedFiles(directory)
	if err != nil && !s.includesIgnored {
		return filter, fmt.Errorf("find the checkout's tracked files: %w", err)
	}
	prefixes, err := checkout.ListPrefixes(directory)
	if err != nil && !s.includesIgnored {
		return filter, fmt.Errorf("find the checkout's prefixes: %w", err)
	}
	s.sparseCheckouts.addPrefixes(directoryPath, prefixes)
	for name, entry := range entries {
		path := localfs.JoinPath(directoryPath, name)
		trackedPaths[path] = true
		pathset.AddAncestors(trackedPaths, path)
		if entry.Mode != client.ModeSubmodule {
			continue
		}
		if submodules[path], err = s.readSubmoduleCommit(ctx, entry); err != nil {
			return filter, err
		} else if submodules[path] == "" && !s.includesIgnored {
			excludedPaths[path] = true
		}
	}
	filter.excludedPaths, filter.trackedPaths = mergeMaps(filter.excludedPaths, excludedPaths), mergeMaps(filter.trackedPaths, trackedPaths)
	filter.submodules = mergeMaps(filter.submodules, submodules)
	return filter, nil
}

// readSubmoduleCommit returns the content of entry, of which a checkout has only the hash, or "" if the checkout is of another cluster.
func (s *Source) readSubmoduleCommit(ctx context.Context, entry client.Entry) (string, error) {
	head, err := s.store.GetHead(ctx)
	if err != nil || head.Position < entry.Version {
		return "", err
	}
	file, err := s.store.ReadVersion(ctx, entry.Path, entry.Version)
	if errors.Is(err, client.ErrNotFound) || err == nil && file.SHA256 != entry.SHA256 {
		return "", nil
	}
	return string(file.Content), err
}
