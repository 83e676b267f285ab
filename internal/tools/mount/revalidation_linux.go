package mount

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/errgroup"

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

// revalidation compares the nodes with the view after a command. It keeps a directory
// that still exists, because invalidating its entry would break getcwd(3) in every process below it.
type revalidation struct {
	*fileSystem
	// mayHaveChanged reports whether a stored file below the directory may differ from the previous position.
	mayHaveChanged func(directory string) bool

	// The mutex of fileSystem guards the results.
	notifications []notification
	nextLevel     []*node
}

// revalidateNodes detaches the outdated nodes. It needs namespaceLock.
func (f *fileSystem) revalidateNodes(previousPosition uint64) []notification {
	run := &revalidation{fileSystem: f, mayHaveChanged: f.findChangedDirectories(previousPosition)}
	f.mutex.Lock()
	run.nextLevel = []*node{f.nodes[fuse.FUSE_ROOT_ID]}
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
	}
	return run.notifications
}

// findChangedDirectories lists the differences while that is cheaper than listing each cached directory again.
func (f *fileSystem) findChangedDirectories(previousPosition uint64) func(directory string) bool {
	f.mutex.Lock()
	directoryCount := f.directoryCount
	f.mutex.Unlock()
	positionCount := max(f.overlay.Position, previousPosition) - min(f.overlay.Position, previousPosition)
	if positionCount == 0 || directoryCount < minDifferenceDirectories || positionCount > uint64(directoryCount)*positionsPerListing {
		return func(string) bool { return positionCount > 0 }
	}
	ctx, cancel := context.WithTimeout(f.ctx, time.Duration(directoryCount)*listingDuration)
	defer cancel()
	isChanged := map[string]bool{}
	for difference, err := range f.store.NewSnapshot(previousPosition).ListDifferences(ctx, f.overlay.Position, "") {
		if err != nil {
			return func(string) bool { return true }
		}
		for path := localfs.GetParentPath(difference.Path); !isChanged[path]; path = localfs.GetParentPath(path) {
			isChanged[path] = true
		}
	}
	return func(directory string) bool { return isChanged[directory] }
}

// revalidateDirectory invalidates every entry of a directory that it cannot list.
func (r *revalidation) revalidateDirectory(parent *node) {
	if err := r.runLocked(func() error { return r.compareChildren(parent) }); err != nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		for _, name := range listCachedNames(parent) {
			r.invalidateEntry(parent, name)
		}
	}
}

func listCachedNames(parent *node) []string {
	return slices.AppendSeq(slices.Collect(maps.Keys(parent.directory.children)), maps.Keys(parent.directory.absentNames))
}

func (r *revalidation) invalidateEntry(parent *node, name string) {
	parent.directory.children[name].detach()
	delete(parent.directory.absentNames, name)
	r.notifications = append(r.notifications, notification{parent.id, name})
}

func (r *revalidation) compareChildren(parent *node) error {
	path, err := parent.getPath()
	if err != nil {
		return err
	}
	directory, err := r.openDirectory(path)
	if err != nil {
		return err
	}
	defer directory.close()
	names := listCachedNames(parent)
	objects := make([]object, len(names))
	for index, name := range names {
		if objects[index], err = directory.findObject(localfs.JoinPath(path, name)); err != nil {
			return err
		}
	}
	r.notifications = append(r.notifications, notification{nodeID: parent.id})
	for index, name := range names {
		r.compareChild(parent, name, localfs.JoinPath(path, name), objects[index])
	}
	return nil
}

func (r *revalidation) compareChild(parent *node, name, path string, found object) {
	_, isKnownDirectory := r.overlay.ClaimedDirectories[path]
	switch cached := parent.directory.children[name]; {
	case cached == nil && found.isAbsent(), path == localfs.StateDirectory:
	case cached == nil || !cached.matchesObject(found):
		r.invalidateEntry(parent, name)
	case cached.directory != nil && (r.mayHaveChanged(path) || found.info != nil || isKnownDirectory):
		r.nextLevel = append(r.nextLevel, cached)
	case cached.backingInode != 0 && r.commandStartTime.Sub(time.Unix(0, int64(localfs.GetChangeTime(found.info)))) < timestampResolution:
		// A new file may have reused the inode number.
		r.notifications = append(r.notifications, notification{nodeID: cached.id})
	}
}
