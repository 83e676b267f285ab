package checkout

import (
	"context"
	"errors"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
)

// Rename is a local edit that a sync has carried from one path to another.
type Rename struct{ From, To string }

// renameFinder follows exact renames: one change deleted a path and created another with the same content.
type renameFinder struct {
	store  *client.Client
	target uint64
	// successors has each version that a loaded change deleted. The value is zero unless that was an exact rename.
	successors map[fileVersion]fileVersion
}

type fileVersion struct {
	path    string
	version uint64
}

// findRenames maps each of files that is absent at position target, and has been renamed to a path that exists there, to that entry.
// A rename at an expired position is not found.
func findRenames(ctx context.Context, store *client.Client, files []fileVersion, target uint64) (map[string]client.Entry, error) {
	finder, renames := renameFinder{store, target, map[fileVersion]fileVersion{}}, map[string]client.Entry{}
	pending := map[string]fileVersion{}
	for _, file := range files {
		pending[file.path] = file
	}
	for len(pending) > 0 {
		var origins, paths []string
		for origin, file := range pending {
			origins, paths = append(origins, origin), append(paths, file.path)
		}
		entries, err := store.NewSnapshot(target).StatFiles(ctx, paths)
		if err != nil {
			return nil, err
		}
		for index, origin := range origins {
			var successor fileVersion
			if entries[index].Version == 0 {
				if successor, err = finder.findSuccessor(ctx, pending[origin]); err != nil && !errors.Is(err, client.ErrPositionExpired) {
					return nil, err
				}
			} else if paths[index] != origin {
				renames[origin] = entries[index]
			}
			if pending[origin] = successor; successor.version == 0 {
				delete(pending, origin)
			}
		}
	}
	return renames, nil
}

// findSuccessor inspects the first change that deleted the path of file after its version.
func (f *renameFinder) findSuccessor(ctx context.Context, file fileVersion) (fileVersion, error) {
	if successor, isLoaded := f.successors[file]; isLoaded || file.version >= f.target {
		return successor, nil
	}
	for published, err := range f.store.ListHistory(ctx, client.HistoryFilter{Path: file.path, From: file.version + 1, To: f.target}) {
		if err != nil {
			return fileVersion{}, err
		}
		for _, operation := range published.Operations {
			if published.Status != client.StatusApplied || operation.Path != file.path || operation.Kind == change.Assert {
				continue
			} else if operation.Kind == change.Put {
				file.version = published.Position
				continue
			}
			if _, isLoaded := f.successors[file]; !isLoaded {
				err = f.loadChange(ctx, published)
			}
			return f.successors[file], err
		}
	}
	return fileVersion{}, nil
}

// loadChange pairs nothing that is empty, or that the change deleted or created more than once.
func (f *renameFinder) loadChange(ctx context.Context, published *client.PublishedChange) error {
	deleted, created := map[client.Hash][]fileVersion{}, map[client.Hash][]fileVersion{}
	for difference, err := range f.store.ListChangeDifferences(ctx, published) {
		switch {
		case err != nil:
			return err
		case difference.New == nil:
			deleted[difference.Old.SHA256] = append(deleted[difference.Old.SHA256], fileVersion{difference.Path, difference.Old.Version})
		case difference.Old == nil && difference.New.Size > 0:
			created[difference.New.SHA256] = append(created[difference.New.SHA256], fileVersion{difference.Path, published.Position})
		}
	}
	for hash, sources := range deleted {
		for _, source := range sources {
			if f.successors[source] = (fileVersion{}); len(sources) == 1 && len(created[hash]) == 1 {
				f.successors[source] = created[hash][0]
			}
		}
	}
	return nil
}
