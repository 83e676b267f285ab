package mount

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/internal/tools/checkout"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

const (
	revalidationWorkerCount = 16
	// One listing costs a revalidation about listingDuration, or the differences of positionsPerListing positions (journal/mount.md).
	positionsPerListing      = 16
	listingDuration          = 300 * time.Microsecond
	minDifferenceDirectories = 512
	// timestampResolution allows for a file system whose timestamps are coarse.
	timestampResolution = 2 * time.Second
)

// notification invalidates the kernel's entry name in the directory nodeID, or without a name the node's attributes and pages.
type notification struct {
	nodeID uint64
	name   string
}

// sendNotifications ignores errors, which say that the kernel has not cached the entry.
func sendNotifications(server *fuse.Server, notifications []notification) {
	for _, sent := range notifications {
		if sent.name == "" {
			server.InodeNotify(sent.nodeID, 0, 0)
		} else {
			server.EntryNotify(sent.nodeID, sent.name)
		}
	}
}

// queueInvalidation makes the next revalidation invalidate the kernel's entry.
func (f *fileSystem) queueInvalidation(parent *node, name string) {
	delete(parent.directory.absentNames, name)
	f.notifications = append(f.notifications, notification{parent.id, name})
}

// retireNode detaches a node whose path a command has changed.
func (f *fileSystem) retireNode(outdated *node, path string) {
	if outdated.isOutdated = true; outdated.directory != nil {
		for name, child := range outdated.directory.children {
			f.retireNode(child, localfs.JoinPath(path, name))
		}
	}
	f.addStaleRead(outdated, path)
	outdated.detach()
}

// reconcileNode reports whether the kernel's cache of cached is valid for found. Otherwise it retires the node.
func (f *fileSystem) reconcileNode(cached *node, path string, found object) bool {
	switch {
	case cached.entry != nil && found.info != nil && f.isClaimedCopy(cached, found.info):
		f.convertToLocal(cached, path, found)
	case cached.matchesObject(found):
		cached.position = f.overlay.Position
	default:
		f.retireNode(cached, path)
		return false
	}
	return true
}

// isClaimedCopy reports whether a claim has created the local file from the entry of lazy. A claim keeps the mtime.
func (f *fileSystem) isClaimedCopy(lazy *node, local fs.FileInfo) bool {
	if f.isClaiming && lazy.position == f.overlay.Position {
		return !local.IsDir()
	}
	return f.overlay.ClaimedFiles[lazy.entry.Path] == checkout.GetEntryBase(lazy.entry) && localfs.GetMode(local) == lazy.entry.Mode &&
		local.ModTime().Equal(f.overlay.SyncTimes.FindModificationTime(lazy.entry.Version))
}

// verifyNode fails with ESTALE if a command has changed the path of current. The kernel may not have been notified yet.
func (f *fileSystem) verifyNode(current *node) error {
	path, _ := current.getPath() // empty for the root, and for a file that a program has removed
	parent := current.parent
	switch {
	case current.isOutdated:
		return syscall.ESTALE
	case path == "" || f.isUnchangedLazyFile(current):
		return nil
	}
	found, err := f.findObject(path)
	if err == nil && !f.reconcileNode(current, path, found) {
		if !isStatePath(path) {
			f.queueInvalidation(parent, current.name)
		}
		return syscall.ESTALE
	}
	return err
}

// isUnchangedLazyFile needs no listing.
func (f *fileSystem) isUnchangedLazyFile(current *node) bool {
	return current.entry != nil && current.position == f.overlay.Position && !f.overlay.IsClaimed(current.entry.Path) && f.overlayError == nil
}

// revalidation compares the nodes with the view after a step. It keeps a directory
// that still exists, because invalidating its entry would break getcwd(3) in every process below it.
type revalidation struct {
	*fileSystem
	// mayHaveChanged reports whether a stored file below the directory may differ from the previous position.
	mayHaveChanged func(directory string) bool
	// previousDirectories are the keys of the previous overlay's ClaimedDirectories.
	previousDirectories map[string]bool
	startTime           time.Time
	// hasFailed means that a listing has failed, so that the others are not worth a timeout each.
	hasFailed atomic.Bool

	// nextLevel is guarded by the mutex of fileSystem.
	nextLevel []*node
}

// revalidateNodes retires the outdated nodes, and notifies the kernel. It must not hold namespaceLock.
func (f *fileSystem) revalidateNodes(previousPosition uint64, previousDirectories map[string]bool) {
	run := &revalidation{fileSystem: f, mayHaveChanged: f.findChangedDirectories(previousPosition), previousDirectories: previousDirectories}
	f.mutex.Lock()
	run.nextLevel, run.startTime = []*node{f.nodes[fuse.FUSE_ROOT_ID]}, f.lastStep.startTime
	f.mutex.Unlock()
	for len(run.nextLevel) > 0 {
		level := run.nextLevel
		run.nextLevel = nil
		var group errgroup.Group
		group.SetLimit(revalidationWorkerCount)
		for _, directory := range level {
			group.Go(func() error { run.revalidateDirectory(directory); return nil })
		}
		_ = group.Wait() // no worker fails
		f.mutex.Lock()
		notifications := f.notifications
		f.notifications = nil
		f.mutex.Unlock()
		sendNotifications(f.server, notifications)
	}
}

// findChangedDirectories lists the differences while that is cheaper than listing each cached directory again.
func (f *fileSystem) findChangedDirectories(previousPosition uint64) func(directory string) bool {
	f.mutex.Lock()
	directoryCount, position, isUnloaded := f.directoryCount, f.overlay.Position, f.overlayError != nil
	f.mutex.Unlock()
	positionCount := max(position, previousPosition) - min(position, previousPosition)
	if positionCount == 0 || directoryCount < minDifferenceDirectories || positionCount > uint64(directoryCount)*positionsPerListing {
		return func(string) bool { return positionCount > 0 || isUnloaded }
	}
	ctx, cancel := context.WithTimeout(f.ctx, time.Duration(directoryCount)*listingDuration)
	defer cancel()
	isChanged := map[string]bool{}
	for difference, err := range f.connection.GetClient().NewSnapshot(previousPosition).ListDifferences(ctx, position, "") {
		if err != nil {
			return func(string) bool { return true }
		}
		for path := localfs.GetParentPath(difference.Path); !isChanged[path]; path = localfs.GetParentPath(path) {
			isChanged[path] = true
		}
	}
	return func(directory string) bool { return isChanged[directory] }
}

func (r *revalidation) revalidateDirectory(parent *node) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for {
		missing, isMissing := errors.AsType[*missingListingError](r.compareChildren(parent, !r.hasFailed.Load()))
		if !isMissing {
			return
		}
		r.mutex.Unlock()
		if missing.loadListing(r.ctx) != nil {
			r.hasFailed.Store(true)
		}
		r.mutex.Lock()
	}
}

// compareChildren returns a missingListingError only if mayList is set.
func (r *revalidation) compareChildren(parent *node, mayList bool) error {
	path, err := parent.getPath()
	if err != nil {
		return err // a program has removed the directory
	}
	directory, directoryErr := r.openDirectory(path)
	defer directory.close()
	names := slices.AppendSeq(slices.Collect(maps.Keys(parent.directory.children)), maps.Keys(parent.directory.absentNames))
	objects, errs := make([]object, len(names)), make([]error, len(names))
	for index, name := range names {
		if errs[index] = directoryErr; directoryErr == nil {
			objects[index], errs[index] = directory.findObject(localfs.JoinPath(path, name))
		}
		if missing, isMissing := errors.AsType[*missingListingError](errs[index]); isMissing && mayList {
			return missing
		}
	}
	r.notifications = append(r.notifications, notification{nodeID: parent.id})
	for index, name := range names {
		if errs[index] == nil {
			r.compareChild(parent, name, localfs.JoinPath(path, name), objects[index])
		} else {
			r.keepUnknownChild(parent, name)
		}
	}
	return nil
}

// keepUnknownChild keeps the node of a name whose lookup fails. The kernel has to repeat that lookup, except for a directory.
func (r *revalidation) keepUnknownChild(parent *node, name string) {
	switch cached := parent.directory.children[name]; {
	case cached != nil && cached.directory != nil:
		r.nextLevel = append(r.nextLevel, cached)
	case cached == nil || !r.isUnchangedLazyFile(cached):
		r.queueInvalidation(parent, name)
	}
}

func (r *revalidation) compareChild(parent *node, name, path string, found object) {
	switch cached := parent.directory.children[name]; {
	case cached == nil && found.isAbsent(), path == localfs.StateDirectory:
	case cached == nil || !r.reconcileNode(cached, path, found):
		r.queueInvalidation(parent, name)
	case cached.directory != nil:
		_, isKnown := r.overlay.ClaimedDirectories[path]
		_, wasKnown := r.previousDirectories[path]
		if r.mayHaveChanged(path) || found.info != nil || cached.directory.wasLocal || isKnown || wasKnown {
			r.nextLevel = append(r.nextLevel, cached)
		}
		cached.directory.wasLocal = found.info != nil
	case cached.backingInode != 0 && r.startTime.Sub(time.Unix(0, int64(localfs.GetChangeTime(found.info)))) < timestampResolution:
		// A new file may have reused the inode number.
		r.notifications = append(r.notifications, notification{nodeID: cached.id})
	}
}
