package storemerge

import (
	"context"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/git/gitrepo"
	"github.com/civet-labs/cutlog/internal/tools/git/pathset"
)

const maxConcurrentListings = 16

// pathSelection finds the stored files that can affect a merge although the source has not changed their paths.
type pathSelection struct {
	*Merger
	// paths begins with those that the source has changed.
	paths    map[string]bool
	snapshot client.Snapshot
	// since is a position after which the store has made all its renames that the merge base lacks.
	since uint64
	// exports are the positions whose files may become a part of the merge base.
	exports []uint64
	// committedExports is Bases.committedExports.
	committedExports []uint64
}

// addRelatedPaths adds what collides with a new file of theirs, what is in a directory that theirs has removed and,
// if the store lacks a file or directory that theirs has changed, each path that it may have been renamed to.
func (s pathSelection) addRelatedPaths(ctx context.Context, base, theirs string) error {
	entries, err := s.statPaths(ctx, s.snapshot, s.paths)
	if err != nil {
		return err
	}
	absentPaths := map[string]bool{}
	for _, entry := range entries {
		if entry.Version == 0 {
			absentPaths[entry.Path] = true
		}
	}
	baseFiles, err := s.FindFiles(ctx, base, slices.Collect(maps.Keys(absentPaths)))
	if err != nil {
		return err
	}
	directories, err := s.ListDirectoryChanges(ctx, base, theirs)
	if err != nil {
		return err
	}
	maps.DeleteFunc(absentPaths, func(filePath string, _ bool) bool { return baseFiles[filePath].Mode != 0 })
	lacksDirectory, err := s.addDirectoryConflicts(ctx, directories, absentPaths)
	if err != nil {
		return err
	}
	if len(absentPaths) > 0 {
		if err := s.addDeletedExportedPaths(ctx, base); err != nil {
			return err
		}
	}
	mayHaveRenames := len(baseFiles) > 0 || lacksDirectory
	for _, position := range s.exports {
		if mayHaveRenames {
			break
		}
		exported, err := s.statPaths(ctx, s.store.NewSnapshot(position), absentPaths)
		if err != nil {
			return err
		}
		mayHaveRenames = slices.ContainsFunc(exported, func(entry client.Entry) bool { return entry.Version != 0 })
	}
	if mayHaveRenames {
		return s.addCreationsAndDeletions(ctx, base)
	}
	return nil
}

// addDeletedExportedPaths adds the files that an export added to base, and that agents have deleted since.
// A squash may have taken one under another name, without ever having its path.
func (s pathSelection) addDeletedExportedPaths(ctx context.Context, base string) error {
	isDeleted := map[string]bool{}
	for index, position := range s.committedExports {
		nextPosition := s.snapshot.Position()
		if index+1 < len(s.committedExports) {
			nextPosition = s.committedExports[index+1]
		}
		for difference, err := range s.store.NewSnapshot(position).ListDifferences(ctx, nextPosition, "") {
			if err != nil {
				return err
			}
			if difference.New == nil {
				isDeleted[difference.Path] = true
			}
			s.markProgress()
		}
	}
	baseFiles, err := s.FindFiles(ctx, base, slices.Collect(maps.Keys(isDeleted)))
	for filePath := range isDeleted {
		if _, isInBase := baseFiles[filePath]; !isInBase {
			s.paths[filePath] = true
		}
	}
	return err
}

// addDirectoryConflicts takes the changed directories, and the paths that neither the merge base nor the store has.
// lacksDirectory means that the store has removed a directory of the merge base to which the source adds a file.
func (s pathSelection) addDirectoryConflicts(
	ctx context.Context, directories []gitrepo.DirectoryChange, newPaths map[string]bool,
) (lacksDirectory bool, _ error) {
	isNew, isRemoved, parents := map[string]bool{}, map[string]bool{}, map[string]bool{}
	var prefixes []string
	for _, directory := range directories {
		isNew[directory.Path], isRemoved[directory.Path] = directory.OldTree == "", directory.NewTree == ""
		if isRemoved[directory.Path] && !isRemoved[path.Dir(directory.Path)] {
			prefixes = append(prefixes, directory.Path)
		}
	}
	for filePath := range newPaths {
		pathset.AddAncestors(parents, filePath)
	}
	colliding, err := s.statPaths(ctx, s.snapshot, parents)
	if err != nil {
		return false, err
	}
	for _, entry := range colliding {
		if entry.Version != 0 {
			s.paths[entry.Path] = true
		}
	}
	// Directories are probed level by level, so that a new subtree costs one request.
	isStored, levels := map[string]bool{".": true}, map[int][]string{}
	for directory := range parents {
		levels[strings.Count(directory, "/")] = append(levels[strings.Count(directory, "/")], directory)
	}
	for depth := range len(levels) {
		probed := slices.DeleteFunc(levels[depth], func(directory string) bool { return !isStored[path.Dir(directory)] })
		err := s.visitFiles(ctx, probed, func(directory string, _ client.Entry) bool { isStored[directory] = true; return false })
		if err != nil {
			return false, err
		}
		lacksDirectory = lacksDirectory || slices.ContainsFunc(probed, func(directory string) bool {
			isNewDirectory, isChanged := isNew[directory]
			return !isStored[directory] && isChanged && !isNewDirectory
		})
	}
	for filePath := range newPaths {
		if isStored[path.Dir(filePath)] {
			prefixes = append(prefixes, filePath)
		}
	}
	return lacksDirectory, s.visitFiles(ctx, prefixes, func(_ string, entry client.Entry) bool { s.paths[entry.Path] = true; return true })
}

// visitFiles calls visit, on one goroutine at a time, with the stored files in each of directories until it returns false for that one.
func (s pathSelection) visitFiles(ctx context.Context, directories []string, visit func(directory string, entry client.Entry) bool) error {
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentListings)
	for _, directory := range slices.DeleteFunc(slices.Clone(directories), isInvalidPath) {
		group.Go(func() error {
			defer s.markProgress()
			for entry, err := range s.snapshot.ListFiles(ctx, directory) {
				if err != nil {
					return err
				}
				mutex.Lock()
				continues := visit(directory, entry)
				mutex.Unlock()
				if !continues {
					break
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// addCreationsAndDeletions adds the paths that only one of the snapshot and base has.
func (s pathSelection) addCreationsAndDeletions(ctx context.Context, base string) error {
	isStored := map[string]bool{}
	for difference, err := range s.store.NewSnapshot(s.since).ListDifferences(ctx, s.snapshot.Position(), "") {
		if err != nil {
			return err
		}
		if difference.Old == nil || difference.New == nil {
			isStored[difference.Path] = difference.New != nil
		}
		s.markProgress()
	}
	baseFiles, err := s.FindFiles(ctx, base, slices.Collect(maps.Keys(isStored)))
	for filePath, exists := range isStored {
		if _, isInBase := baseFiles[filePath]; isInBase != exists {
			s.paths[filePath] = true
		}
	}
	return err
}
