package checkout

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/checkout/deferredread"
	"github.com/civet-labs/cutlog/internal/tools/checkout/mountlock"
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

// unreadableTarget is the value in unalignedBucket of a path without a base whose target a sync could not read.
// The path stays lazy, so the mount shows the file and fails to open it.
const unreadableTarget = "unreadable"

// maxClaimBytes bounds the contents that a claim holds in memory, apart from its last file.
const maxClaimBytes = 64 << 20

func getArrivalPath(path string) string {
	return fmt.Sprintf("%s/%x", arrivalDirectory, sha256.Sum256([]byte(path)))
}

func (t *transaction) isClaimed(path string) bool {
	mark := t.Bucket(unalignedBucket).Get([]byte(path))
	return t.isTracked(path) || mark != nil && string(mark) != unreadableTarget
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
	// Directory is claimed like one of Paths, and becomes a local directory.
	Directory string
	// DeletedPath is a file that gets a record but no local file, which is its deletion.
	DeletedPath string
}

// claimRun is one Claim in a lazy checkout.
type claimRun struct {
	*Checkout
	tree *storedtree.Tree
	// listings are those of the stored directories at and above the paths.
	listings  map[string]storedtree.Listing
	files     map[string]*client.Entry
	syncTimes SyncTimes
}

// claimPaths does nothing in a checkout that is not lazy.
func (c *Checkout) claimPaths(ctx context.Context, store *client.Client, paths []string) error {
	if !c.metadata.IsLazy || len(paths) == 0 {
		return nil
	}
	return c.runClaim(ctx, store, Claim{Paths: paths})
}

func (c *Checkout) runClaim(ctx context.Context, store *client.Client, claim Claim) error {
	tree := storedtree.New(store, nil, c.GetPosition())
	return c.runResumable(ctx, func(ctx context.Context) error { _, err := c.ApplyClaim(ctx, tree, claim); return err })
}

// ApplyClaim returns the part of the Overlay that it has changed, also after an error. tree must be at the checkout's position.
// After a kill, each file is either lazy or complete. After an error with ErrClaimInterrupted, the state has to be opened again.
func (c *Checkout) ApplyClaim(ctx context.Context, tree *storedtree.Tree, claim Claim) (*Overlay, error) {
	run := &claimRun{Checkout: c, tree: tree, files: map[string]*client.Entry{}}
	changed := newOverlay()
	isNeeded, err := run.planClaim(ctx, append(slices.Clone(claim.Paths), claim.Directory, claim.DeletedPath))
	if err != nil {
		return changed, err
	} else if !isNeeded {
		return changed, run.createDirectory(claim.Directory)
	}
	// Rule files come first, because no other file may be local without them.
	paths := slices.Sorted(maps.Keys(run.files))
	rulePaths := slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return !isRuleFile(path) })
	paths = append(rulePaths, slices.DeleteFunc(paths, isRuleFile)...)
	for {
		count := 0
		for totalBytes := uint64(0); count < len(paths) && totalBytes < maxClaimBytes; count++ {
			totalBytes += run.files[paths[count]].Size
		}
		if err := run.claimBatch(ctx, claim, paths[:count], changed); err != nil || count == len(paths) {
			return changed, err
		}
		paths = paths[count:]
	}
}

// ErrClaimInterrupted says that a claim may have committed records whose files are not yet in the tree.
var ErrClaimInterrupted = errors.New("claim stored files")

func isRuleFile(filePath string) bool {
	return slices.Contains(pathrules.FileNames, path.Base(filePath))
}

func (r *claimRun) createDirectory(directory string) error {
	if directory == "" {
		return nil
	}
	return localfs.CreateDirectories(r.root, directory)
}

// claimBatch does everything that needs space before the commit, apart from the files' directory entries.
func (r *claimRun) claimBatch(ctx context.Context, claim Claim, paths []string, changed *Overlay) error {
	arrivingPaths := slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return path == claim.DeletedPath })
	contents, err := r.fetchArrivals(ctx, arrivingPaths)
	if err == nil {
		err = r.lockMount(mountlock.AccessTree)
	}
	if err != nil {
		return err
	}
	if err = r.createDirectory(claim.Directory); err == nil {
		err = r.stageArrivals(arrivingPaths, contents)
	}
	if err != nil {
		return errors.Join(err, r.recoverArrivals())
	}
	err = r.updateState(func(state *transaction) (err error) {
		for _, path := range paths {
			err = errors.Join(err, state.replaceRecord(path, &record{fileState: getEntryState(r.files[path]), version: r.files[path].Version}))
		}
		return errors.Join(err, state.classifyDirectories(r.listings))
	})
	if err == nil {
		err = r.installArrivals(arrivingPaths)
	}
	isComplete := err == nil
	err = errors.Join(err, r.viewState(func(state *transaction) error {
		for _, path := range paths {
			if isComplete || state.isTracked(path) && (path == claim.DeletedPath || r.hasPath(path)) {
				changed.ClaimedFiles[path] = GetEntryBase(r.files[path])
			}
		}
		for directory := range r.listings {
			if isComplete {
				changed.ClaimedDirectories[directory] = !state.hasLazyFiles(directory)
			}
		}
		return nil
	}))
	if err != nil {
		return fmt.Errorf("%w: %w", ErrClaimInterrupted, err)
	}
	return nil
}

// planClaim reports whether the state has to change.
func (r *claimRun) planClaim(ctx context.Context, paths []string) (isNeeded bool, _ error) {
	pathSet := localfs.AddAncestors(slices.Values(paths))
	delete(pathSet, ".")
	pathSet[""] = true
	sortedPaths := slices.Sorted(maps.Keys(pathSet))
	listings, err := r.listDirectories(ctx, sortedPaths)
	if err != nil {
		return false, err
	}
	r.listings = listings
	for _, path := range sortedPaths {
		r.addFile(listings[localfs.GetParentPath(path)].FindChild(path))
		for _, name := range pathrules.FileNames {
			r.addFile(listings[path].FindChild(localfs.JoinPath(path, name)))
		}
	}
	err = r.viewState(func(state *transaction) error {
		r.syncTimes = state.listSyncTimes()
		// Only an interrupted sync leaves a local file at a path that is not claimed.
		maps.DeleteFunc(r.files, func(path string, _ *client.Entry) bool { return state.isClaimed(path) || r.hasPath(path) })
		for directory := range r.listings {
			isNeeded = isNeeded || state.getDirectoryState(directory) == ""
		}
		return nil
	})
	return isNeeded || len(r.files) > 0, err
}

// listDirectories returns the listings of the stored directories among paths, which are sorted and include their ancestors.
func (r *claimRun) listDirectories(ctx context.Context, paths []string) (map[string]storedtree.Listing, error) {
	list := func(ctx context.Context) (_ map[string]storedtree.Listing, err error) {
		listings := map[string]storedtree.Listing{}
		for _, path := range paths {
			if entry := listings[localfs.GetParentPath(path)].FindChild(path); err == nil && (path == "" || entry != nil && entry.IsDirectory) {
				listings[path], err = r.tree.ListDirectory(ctx, path)
			}
		}
		return listings, err
	}
	if !slices.ContainsFunc(paths, func(path string) bool { _, isCached := r.tree.GetCachedListing(path); return !isCached }) {
		return list(ctx)
	}
	return deferredread.Read(ctx, fmt.Sprintf("directories %d %q", r.tree.GetPosition(), paths), list)
}

func (r *claimRun) addFile(entry *client.DirectoryEntry) {
	if entry != nil && !entry.IsDirectory {
		r.files[entry.Path] = &entry.Entry
	}
}

func (r *claimRun) fetchArrivals(ctx context.Context, paths []string) ([][]byte, error) {
	if len(paths) == 0 {
		return nil, nil
	}
	entries := make([]*client.Entry, len(paths))
	for index, path := range paths {
		entries[index] = r.files[path]
	}
	return deferredread.ReadOnce(ctx, fmt.Sprintf("arrivals %d %q", r.tree.GetPosition(), paths), func(ctx context.Context) ([][]byte, error) {
		contents := make([][]byte, len(entries))
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(workerCount)
		for index, entry := range entries {
			group.Go(func() (err error) { contents[index], err = r.tree.ReadContent(ctx, entry); return err })
		}
		return contents, group.Wait()
	})
}

// stageArrivals also creates the files' directories, so that only renames follow the commit.
func (r *claimRun) stageArrivals(paths []string, contents [][]byte) error {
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
	var group errgroup.Group
	group.SetLimit(workerCount)
	for index, path := range paths {
		group.Go(func() error { return r.stageArrival(r.files[path], contents[index]) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return localfs.FlushPaths(r.root, stagedPaths)
}

// stageArrival gives the file the mtime that the mount has shown for it.
func (r *claimRun) stageArrival(entry *client.Entry, content []byte) error {
	err := localfs.CreateFile(r.root, getArrivalPath(entry.Path), entry.Mode, content)
	if err != nil || entry.Mode == client.ModeSymlink {
		return err
	}
	return r.root.Chtimes(getArrivalPath(entry.Path), time.Time{}, r.syncTimes.FindModificationTime(entry.Version))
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
