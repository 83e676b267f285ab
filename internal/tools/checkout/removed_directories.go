package checkout

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/civet-labs/cutlog/internal/tools/checkout/deferredread"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// recordRemovedDirectories gives ConflictDirectoryRemoved to each new file in a tracked directory that the target lacks.
func (p *preflight) recordRemovedDirectories(ctx context.Context) error {
	isEmptied, err := p.findEmptiedDirectories(ctx)
	if err != nil {
		return err
	}
	var newPaths []string
	for directory := range isEmptied {
		if isEmptied[localfs.GetParentPath(directory)] || !localfs.IsDirectory(p.root, directory) {
			continue
		}
		paths, err := p.listUnsavedFiles(directory)
		if err := ignoreUnreadable(err); err != nil {
			return err
		}
		newPaths = append(newPaths, slices.DeleteFunc(paths, func(path string) bool { return p.isRemoved[path] })...)
	}
	directoriesByFile, hasStoredFile := map[string]string{}, map[string]bool{}
	for _, path := range newPaths {
		// The directories above the innermost emptied one have its stored files too.
		directory := localfs.GetParentPath(path)
		for !isEmptied[directory] {
			directory = localfs.GetParentPath(directory)
		}
		if _, isListed := hasStoredFile[directory]; !isListed {
			hasStoredFile[directory], err = deferredread.Read(ctx, "has file "+directory, func(ctx context.Context) (bool, error) {
				for _, err := range p.store.NewSnapshot(p.target.Position).ListFiles(ctx, directory) {
					return true, err
				}
				return false, nil
			})
		}
		if err != nil {
			return err
		} else if !hasStoredFile[directory] {
			directoriesByFile[path] = directory
		}
	}
	if len(directoriesByFile) == 0 {
		return nil
	}
	return p.updateState(func(state *transaction) (err error) {
		state.SyncTarget = new(p.target) // a scan would end these conflicts, because their directories are still tracked
		for path, directory := range directoriesByFile {
			if state.getConflict(path) == "" {
				err = errors.Join(err, state.addUnreportedConflict(path, ConflictDirectoryRemoved, 0),
					state.Bucket(removedDirectoriesBucket).Put([]byte(path), []byte(directory)))
			}
		}
		return err
	})
}

// findEmptiedDirectories returns the directories inside the prefixes all of whose tracked files are in isRemoved.
func (p *preflight) findEmptiedDirectories(ctx context.Context) (map[string]bool, error) {
	isEmptied, prefixes := localfs.AddAncestors(maps.Keys(p.isRemoved)), p.GetSettings().Prefixes
	if p.lazy != nil {
		isLazyDirectoryRemoved, err := p.lazy.findLazyDirectories(ctx)
		if err != nil {
			return nil, err
		}
		maps.Copy(isEmptied, isLazyDirectoryRemoved)
	}
	return isEmptied, p.viewState(func(state *transaction) error {
		cursor := state.records.Cursor()
		maps.DeleteFunc(isEmptied, func(directory string, isCandidate bool) bool {
			if !isCandidate || directory == "." || p.isRemoved[directory] || !isSelected(directory, prefixes) {
				return true
			}
			prefix := []byte(directory + "/")
			key, _ := cursor.Seek(prefix)
			for bytes.HasPrefix(key, prefix) && p.isRemoved[string(key)] {
				key, _ = cursor.Next()
			}
			return bytes.HasPrefix(key, prefix)
		})
		return nil
	})
}
