package checkout

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/checkout/pathrules"
	"github.com/civet-labs/cutlog/internal/tools/checkout/storedtree"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// A lazy checkout is the backing directory of a mount. It holds only the paths that have a record or are unaligned,
// which are *claimed*. Every other file of the tree at Head is *lazy*: it is tracked and unedited, and is not on the disk.
// The rule files of each directory above a local or a claimed path are claimed.

// arrivalDirectory holds a file between the commit of its record and its rename into the tree. Its name derives from its path.
const arrivalDirectory = localfs.StateDirectory + "/arriving"

// The values of storedDirectoriesBucket.
const (
	directoryHasLazyFiles = "lazy"
	directoryIsClaimed    = "claimed"
)

func getArrivalPath(path string) string {
	return fmt.Sprintf("%s/%x", arrivalDirectory, sha256.Sum256([]byte(path)))
}

func (t *transaction) isClaimed(path string) bool {
	return t.isTracked(path) || t.Bucket(unalignedBucket).Get([]byte(path)) != nil
}

// getDirectoryState returns "" for a directory that storedDirectoriesBucket lacks.
func (t *transaction) getDirectoryState(directory string) string {
	return string(t.Bucket(storedDirectoriesBucket).Get([]byte(directory + "/")))
}

func (t *transaction) hasLazyFiles(directory string) bool {
	return t.getDirectoryState(directory) == directoryHasLazyFiles
}

// hasLazyFilesBelow is true after an error.
func (c *Checkout) hasLazyFilesBelow(directory string) (hasLazyFiles bool) {
	err := c.viewState(func(state *transaction) error { hasLazyFiles = state.hasLazyFiles(directory); return nil })
	return hasLazyFiles || err != nil
}

// isTrackedAtOrBelow reports whether path is a tracked file, or a directory that has one.
func (t *transaction) isTrackedAtOrBelow(path string) bool {
	return t.hasPathAtOrBelow(recordsBucket, path) || t.hasLazyFiles(path)
}

// addLazySubdirectories adds the name of each known directory with a lazy file whose path is prefix and that name.
func (t *transaction) addLazySubdirectories(prefix []byte, names map[string]bool) {
	cursor := t.Bucket(storedDirectoriesBucket).Cursor()
	for key, value := cursor.Seek(prefix); key != nil && bytes.HasPrefix(key, prefix); key, value = cursor.Next() {
		if name, _, _ := bytes.Cut(key[len(prefix):], []byte("/")); len(name) > 0 && string(value) == directoryHasLazyFiles {
			names[string(name)] = true
		}
	}
}

// classifyDirectories stores whether each directory of listings has a lazy file.
func (t *transaction) classifyDirectories(listings map[string]storedtree.Listing) error {
	// A directory follows those inside it.
	for _, directory := range slices.Backward(slices.Sorted(maps.Keys(listings))) {
		value := directoryIsClaimed
		// Most programs process a directory in ascending order, so the lazy files are at its end.
		for _, child := range slices.Backward(listings[directory]) {
			if child.IsDirectory && t.getDirectoryState(child.Path) != directoryIsClaimed || !child.IsDirectory && !t.isClaimed(child.Path) {
				value = directoryHasLazyFiles
				break
			}
		}
		if err := t.Bucket(storedDirectoriesBucket).Put([]byte(directory+"/"), []byte(value)); err != nil {
			return err
		}
	}
	return nil
}

// Claim makes lazy files local. Its zero value claims nothing.
type Claim struct {
	// Paths are files and directories. For a directory, only its rule files are claimed. An absent path claims those above it.
	Paths []string
	// DeletedPath is a file that gets a record but no local file, which is its deletion.
	DeletedPath string
}

// claimRun is one Claim in a lazy checkout.
type claimRun struct {
	*Checkout
	tree *storedtree.Tree
	// listings are those of the stored directories at and above the paths.
	listings map[string]storedtree.Listing
	files    map[string]*client.Entry
}

// claimPaths does nothing in a checkout that is not lazy.
func (c *Checkout) claimPaths(ctx context.Context, store *client.Client, paths []string) error {
	if !c.metadata.IsLazy || len(paths) == 0 {
		return nil
	}
	_, err := c.ApplyClaim(ctx, storedtree.New(store, nil, c.GetPosition()), Claim{Paths: paths})
	return err
}

// ApplyClaim returns the part of the Overlay that it has changed. tree must be at the checkout's position.
// After a kill, each file is either lazy or complete.
func (c *Checkout) ApplyClaim(ctx context.Context, tree *storedtree.Tree, claim Claim) (*Overlay, error) {
	run := &claimRun{c, tree, map[string]storedtree.Listing{}, map[string]*client.Entry{}}
	changed := newOverlay()
	isNeeded, err := run.planClaim(ctx, append(slices.Clone(claim.Paths), claim.DeletedPath))
	if err != nil || !isNeeded {
		return changed, err
	}
	paths := slices.Sorted(maps.Keys(run.files))
	arrivingPaths := slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return path == claim.DeletedPath })
	if err = run.stageArrivals(ctx, arrivingPaths); err == nil {
		err = c.updateState(func(state *transaction) (err error) {
			for _, path := range paths {
				changed.ClaimedFiles[path] = true
				err = errors.Join(err, state.replaceRecord(path, &record{fileState: getEntryState(run.files[path]), version: run.files[path].Version}))
			}
			err = errors.Join(err, state.classifyDirectories(run.listings))
			for directory := range run.listings {
				changed.ClaimedDirectories[directory] = !state.hasLazyFiles(directory)
			}
			return err
		})
	}
	if err != nil {
		return nil, errors.Join(err, c.recoverArrivals())
	}
	return changed, c.installArrivals(arrivingPaths)
}

// planClaim reports whether the state has to change.
func (r *claimRun) planClaim(ctx context.Context, paths []string) (isNeeded bool, _ error) {
	pathSet := localfs.AddAncestors(slices.Values(paths))
	delete(pathSet, ".")
	pathSet[""] = true
	for _, path := range slices.Sorted(maps.Keys(pathSet)) {
		entry := r.listings[localfs.GetParentPath(path)].FindChild(path)
		if path != "" && (entry == nil || !entry.IsDirectory) {
			r.addFile(entry)
			continue
		}
		listing, err := r.tree.ListDirectory(ctx, path)
		if err != nil {
			return false, err
		}
		r.listings[path] = listing
		for _, name := range pathrules.FileNames {
			r.addFile(listing.FindChild(localfs.JoinPath(path, name)))
		}
	}
	err := r.viewState(func(state *transaction) error {
		// Only an interrupted sync leaves a local file at a path that is not claimed.
		maps.DeleteFunc(r.files, func(path string, _ *client.Entry) bool { return state.isClaimed(path) || r.hasPath(path) })
		for directory := range r.listings {
			isNeeded = isNeeded || state.getDirectoryState(directory) == ""
		}
		return nil
	})
	return isNeeded || len(r.files) > 0, err
}

func (r *claimRun) addFile(entry *client.DirectoryEntry) {
	if entry != nil && !entry.IsDirectory {
		r.files[entry.Path] = &entry.Entry
	}
}

// stageArrivals also creates the files' directories, so that only renames follow the commit.
func (r *claimRun) stageArrivals(ctx context.Context, paths []string) error {
	if len(paths) == 0 {
		return nil
	}
	cursor := localfs.NewCursor(r.root)
	defer cursor.Close()
	var stagedPaths []string
	for _, path := range paths {
		if _, _, err := cursor.CreateParent(path); err != nil {
			return err
		}
		stagedPaths = append(stagedPaths, getArrivalPath(path))
	}
	if err := localfs.CreateDirectories(r.root, arrivalDirectory); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(workerCount)
	for _, path := range paths {
		group.Go(func() error { return r.stageArrival(ctx, r.files[path]) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return localfs.FlushPaths(r.root, stagedPaths)
}

// stageArrival gives the file the mtime that the mount has shown for it.
func (r *claimRun) stageArrival(ctx context.Context, entry *client.Entry) error {
	content, err := r.tree.ReadContent(ctx, entry)
	if err == nil {
		err = localfs.CreateFile(r.root, getArrivalPath(entry.Path), entry.Mode, content)
	}
	if err != nil || entry.Mode == client.ModeSymlink {
		return err
	}
	return r.root.Chtimes(getArrivalPath(entry.Path), time.Time{}, r.metadata.SyncTimes.FindModificationTime(entry.Version))
}

func (c *Checkout) installArrivals(paths []string) error {
	cursor := localfs.NewCursor(c.root)
	defer cursor.Close()
	for _, path := range paths {
		if _, _, err := cursor.CreateParent(path); err != nil {
			return err
		}
		if err := c.root.Rename(getArrivalPath(path), path); err != nil {
			return err
		}
	}
	return nil
}

// recoverArrivals installs the staged files whose records are committed, and deletes the others.
func (c *Checkout) recoverArrivals() error {
	cursor := localfs.NewCursor(c.root)
	defer cursor.Close()
	entries, err := listEntries(cursor, arrivalDirectory)
	if err != nil || len(entries) == 0 {
		return err
	}
	records, err := c.loadBucket(recordsBucket)
	maps.DeleteFunc(records, func(path, _ string) bool { return !c.hasPath(getArrivalPath(path)) || c.hasPath(path) })
	if err == nil {
		err = c.installArrivals(slices.Sorted(maps.Keys(records)))
	}
	if err != nil {
		return err
	}
	return c.root.RemoveAll(arrivalDirectory)
}
