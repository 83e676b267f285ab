package checkout

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/access/fileidentity"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/tools/checkout/deferredread"
	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
)

// Rename is a local edit that a sync has carried from one path to another.
type Rename struct{ From, To string }

// addUnreportedRename joins a chain of renames.
func (t *transaction) addUnreportedRename(rename Rename) error {
	bucket := t.Bucket(renamesBucket)
	origin := cmp.Or(string(bucket.Get([]byte(rename.From))), rename.From)
	return errors.Join(bucket.Delete([]byte(rename.From)), bucket.Put([]byte(rename.To), []byte(origin)))
}

func (c *Checkout) listUnreportedRenames() (renames []Rename, _ error) {
	origins, err := c.loadBucket(renamesBucket)
	for _, path := range slices.Sorted(maps.Keys(origins)) {
		renames = append(renames, Rename{origins[path], path})
	}
	return renames, err
}

// crossesSelection reports whether the edit has moved into or out of selectedPaths.
func (r Rename) crossesSelection(selectedPaths []string) bool {
	return len(selectedPaths) > 0 && isSelected(r.From, selectedPaths) != isSelected(r.To, selectedPaths)
}

// checkRenamesAreReported refuses selectedPaths that the user chose before a killed command moved an edit across them.
func (c *Checkout) checkRenamesAreReported(selectedPaths []string) error {
	renames, err := c.listUnreportedRenames()
	for _, rename := range renames {
		if rename.crossesSelection(selectedPaths) {
			return fmt.Errorf("the store renamed %s to %s, so its edit has moved into or out of the paths to save; "+
				"run `cutlog sync`, which lists the moved edits, and save again", gitformat.QuotePath(rename.From), gitformat.QuotePath(rename.To))
		}
	}
	return err
}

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
// unknownPaths are those whose history has expired.
func findRenames(
	ctx context.Context, store *client.Client, files []fileVersion, target uint64,
) (_ map[string]client.Entry, unknownPaths []string, _ error) {
	type result struct {
		renames      map[string]client.Entry
		unknownPaths []string
	}
	files = slices.SortedStableFunc(slices.Values(files), func(left, right fileVersion) int { return strings.Compare(left.path, right.path) })
	found, err := deferredread.Read(ctx, fmt.Sprintln("renames", target, files), func(ctx context.Context) (found result, err error) {
		found.renames, found.unknownPaths, err = followRenames(ctx, store, files, target)
		return found, err
	})
	return maps.Clone(found.renames), slices.Clone(found.unknownPaths), err
}

func followRenames(
	ctx context.Context, store *client.Client, files []fileVersion, target uint64,
) (_ map[string]client.Entry, unknownPaths []string, _ error) {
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
			return nil, nil, err
		}
		for index, origin := range origins {
			var successor fileVersion
			hasLeft := entries[index].Version == 0
			if err = nil; !hasLeft && paths[index] != origin {
				hasLeft, err = finder.isReplaced(ctx, pending[origin], entries[index].Version)
			}
			if hasLeft {
				successor, err = finder.findSuccessor(ctx, pending[origin])
			}
			switch {
			case errors.Is(err, client.ErrPositionExpired):
				unknownPaths = append(unknownPaths, origin)
			case err != nil:
				return nil, nil, err
			case !hasLeft && paths[index] != origin:
				renames[origin] = entries[index]
			}
			if pending[origin] = successor; successor.version == 0 {
				delete(pending, origin)
			}
		}
	}
	return renames, unknownPaths, nil
}

// isReplaced reports whether another file has the path of file at laterVersion.
func (f *renameFinder) isReplaced(ctx context.Context, file fileVersion, laterVersion uint64) (bool, error) {
	if file.version == laterVersion {
		return false, nil
	}
	entry, err := f.store.StatVersion(ctx, file.path, file.version)
	if err != nil {
		return false, err
	}
	return fileidentity.IsReplaced(ctx, f.store, entry, laterVersion)
}

// findSuccessor inspects the first change that deleted the path of file after its version.
func (f *renameFinder) findSuccessor(ctx context.Context, file fileVersion) (fileVersion, error) {
	if successor, isLoaded := f.successors[file]; isLoaded || file.version >= f.target {
		return successor, nil
	}
	successor, err := f.searchHistory(ctx, file, file.version)
	oldest, isExpired := apierror.GetOldestPosition(err), errors.Is(err, client.ErrPositionExpired)
	// The expired changes do not matter if the file has outlived them.
	if isExpired && oldest < f.target {
		entry, statErr := f.store.NewSnapshot(oldest).StatFile(ctx, file.path)
		if statErr != nil && !errors.Is(statErr, client.ErrNotFound) {
			return fileVersion{}, statErr
		} else if entry.Version == file.version {
			return f.searchHistory(ctx, file, oldest)
		}
	}
	return successor, err
}

// searchHistory is findSuccessor among the changes after position.
func (f *renameFinder) searchHistory(ctx context.Context, file fileVersion, position uint64) (fileVersion, error) {
	for published, err := range f.store.ListHistory(ctx, client.HistoryFilter{Path: file.path, From: position + 1, To: f.target}) {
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
