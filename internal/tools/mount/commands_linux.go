package mount

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/internal/tools/checkout"
	"github.com/civet-labs/cutlog/internal/tools/checkout/mountlock"
	"github.com/civet-labs/cutlog/internal/tools/checkout/storedtree"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

const (
	// commandLockTimeout is that of a checkout's lock.
	commandLockTimeout = 10 * time.Second
	// releaseTimeout bounds the wait for a release, which the kernel sends after close(2) has returned, and for the repetition of an open.
	releaseTimeout = 250 * time.Millisecond
)

// commandHandle is an open lock file of package mountlock. It holds commandLock.
type commandHandle struct {
	content   []byte
	processID uint32

	// mutex serializes the command's requests, and guards access.
	mutex  sync.Mutex
	access mountlock.Access
}

// treeStep is a period in which a command has mountlock.AccessTree.
type treeStep struct {
	command *commandHandle
	isOver  chan struct{}
	// delayedProcesses had a request that waited for the step.
	delayedProcesses map[uint32]bool
	// finishTime is zero until the kernel has been notified.
	startTime, finishTime time.Time
}

// openCheckout loads the state of the backing directory. It needs namespaceLock.
func (f *fileSystem) openCheckout() error {
	local, err := checkout.OpenLazy(localfs.GetDescriptorPath(f.backing))
	if err != nil {
		return err
	}
	overlay, err := local.LoadOverlay()
	if err != nil {
		return errors.Join(err, local.Close())
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.local, f.overlay, f.tree, f.overlayError = local, overlay, f.selectTree(overlay.Position), nil
	return nil
}

// closeCheckout needs namespaceLock.
func (f *fileSystem) closeCheckout() {
	if f.local != nil {
		f.local.Close()
		f.local = nil
	}
}

func (f *fileSystem) selectTree(position uint64) *storedtree.Tree {
	for _, tree := range []*storedtree.Tree{f.tree, f.preparedTree} {
		if tree != nil && tree.GetPosition() == position {
			return tree
		}
	}
	return f.connection.NewTree(f.options.Cache, position)
}

// loadListings lets programs create files beside their edits without the cluster, by pinning the listings of the local directories.
// It also loads those of the kernel's directories, if they are few. After an error, a request loads what it needs.
func (f *fileSystem) loadListings(tree *storedtree.Tree) {
	f.mutex.Lock()
	localDirectories := slices.Sorted(maps.Keys(f.overlay.ClaimedDirectories))
	var cachedDirectories []string
	if f.directoryCount < minDifferenceDirectories {
		cachedDirectories = f.listDirectoryPaths()
	}
	f.mutex.Unlock()
	group, ctx := errgroup.WithContext(f.ctx)
	group.SetLimit(revalidationWorkerCount)
	load := func(directories []string, list func(context.Context, string) error) {
		for index := 0; index < len(directories) && ctx.Err() == nil; index++ {
			group.Go(func() error { return list(f.ctx, directories[index]) })
		}
	}
	load(localDirectories, tree.PinListing)
	load(cachedDirectories, func(ctx context.Context, directory string) error {
		_, err := tree.ListDirectory(ctx, directory)
		return err
	})
	_ = group.Wait()
}

func (f *fileSystem) beginCommand(in *fuse.OpenIn, lockPath string, out *fuse.OpenOut) error {
	content, err := mountlock.FormatContent(f.backing)
	if err != nil {
		return err
	}
	if err := acquireLock(f.commandLock, in.Pid, commandLockTimeout); err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err := f.reads.flush(); err != nil && lockPath == mountlock.WriteLockPath {
		<-f.commandLock
		return err
	}
	f.command = &commandHandle{content: content, processID: getProcessID(in.Pid)}
	f.markOpenReads()
	out.Fh, out.OpenFlags = f.addHandle(f.command), fuse.FOPEN_DIRECT_IO
	return nil
}

// finishCommand also ends the step of a command that was killed.
func (f *fileSystem) finishCommand(command *commandHandle) {
	f.convertError(f.setAccess(command, 0, mountlock.AccessNone))
	f.mutex.Lock()
	f.reads.detectRotation()
	f.command, f.preparedTree = nil, nil
	f.pruneStaleReads()
	f.releaseNodes()
	f.mutex.Unlock()
	<-f.commandLock
}

func (f *fileSystem) Ioctl(_ <-chan struct{}, in *fuse.IoctlIn, _ []byte, _ *fuse.IoctlOut, _ []byte) fuse.Status {
	switch command, isCommand := f.getHandle(in.Fh).(*commandHandle); {
	case isCommand && in.Cmd == mountlock.RequestSetAccess && in.Arg <= uint64(mountlock.AccessTree):
		return f.convertError(f.setAccess(command, in.Pid, mountlock.Access(in.Arg)))
	case isCommand && in.Cmd == mountlock.RequestPreparePosition:
		f.mutex.Lock()
		tree := f.selectTree(in.Arg)
		f.preparedTree = tree
		f.mutex.Unlock()
		return f.convertError(waitUnlessKilled(in.Pid, func() error { f.loadListings(tree); return nil }))
	}
	return fuse.Status(syscall.ENOTTY)
}

func (f *fileSystem) setAccess(command *commandHandle, threadID uint32, access mountlock.Access) error {
	command.mutex.Lock()
	defer command.mutex.Unlock()
	previous := command.access
	if access == mountlock.AccessNone && previous != mountlock.AccessNone {
		command.access = access
		return f.finishStep()
	} else if access <= previous {
		return nil
	}
	if access == mountlock.AccessTree {
		f.waitForReleases()
	}
	if previous == mountlock.AccessNone {
		f.flushMappedPages()
		if err := acquireLock(f.namespaceLock, threadID, namespaceTimeout); err != nil {
			return err
		}
		f.closeCheckout()
	}
	if command.access = access; access == mountlock.AccessTree {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.step = &treeStep{command: command, isOver: make(chan struct{}), delayedProcesses: map[uint32]bool{}, startTime: time.Now()}
		f.lastStep = f.step
	}
	return nil
}

// finishStep lets programs continue before it compares the nodes, which may need the cluster and the kernel's directory locks.
// Until then, each request verifies the node that it uses.
func (f *fileSystem) finishStep() error {
	previousPosition, previousDirectories := f.overlay.Position, maps.Clone(f.overlay.ClaimedDirectories)
	wasUnloaded := f.overlayError != nil
	err := f.openCheckout()
	f.mutex.Lock()
	step := f.step
	if f.step = nil; step != nil {
		close(step.isOver)
		if err != nil {
			f.overlayError = overlayError{remoteError{err}}
		}
	}
	f.mutex.Unlock()
	<-f.namespaceLock
	if step != nil || wasUnloaded {
		f.revalidateNodes(previousPosition, previousDirectories)
	}
	if step != nil {
		f.mutex.Lock()
		f.tree.PinCachedListings(maps.Keys(f.overlay.ClaimedDirectories))
		step.finishTime = time.Now()
		f.mutex.Unlock()
	}
	if err != nil {
		return remoteError{err}
	}
	return nil
}

func (f *fileSystem) listWriters() (writers []fileHandle) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, open := range f.handles {
		if handle, isFile := open.(*fileHandle); isFile && handle.isWritable {
			writers = append(writers, *handle)
		}
	}
	return writers
}

// waitForReleases keeps a file that a program has just closed from blocking a sync.
// It also waits for the opens that the kernel is repeating after ESTALE, which it does only once.
func (f *fileSystem) waitForReleases() {
	for deadline := time.Now().Add(releaseTimeout); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		f.mutex.Lock()
		maps.DeleteFunc(f.staleOpens, func(_ uint32, open staleOpen) bool { return time.Since(open.time) > releaseTimeout })
		isPending := len(f.staleOpens) > 0
		f.mutex.Unlock()
		for _, writer := range f.listWriters() {
			isPending = isPending || time.Since(writer.closeTime) < releaseTimeout
		}
		if !isPending {
			return
		}
	}
}

// flushMappedPages makes the kernel write the dirty pages of shared mappings, which it does before it invalidates them.
func (f *fileSystem) flushMappedPages() {
	var notifications []notification
	for _, writer := range f.listWriters() {
		notifications = append(notifications, notification{nodeID: writer.node.id})
	}
	sendNotifications(f.server, notifications)
}
