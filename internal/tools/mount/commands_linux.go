package mount

import (
	"errors"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/civet-labs/cutlog/internal/tools/checkout"
	"github.com/civet-labs/cutlog/internal/tools/checkout/mountlock"
	"github.com/civet-labs/cutlog/internal/tools/checkout/storedtree"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

const (
	// commandLockTimeout is that of a checkout's lock.
	commandLockTimeout = 10 * time.Second
	// releaseTimeout bounds the wait for a release, which the kernel sends after close(2) has returned.
	releaseTimeout = 250 * time.Millisecond
)

// commandHandle is an open lock file of package mountlock.
type commandHandle struct {
	content []byte
	finish  func() error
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
	if f.tree == nil || f.tree.GetPosition() != overlay.Position {
		f.tree = storedtree.New(f.store, f.options.Cache, overlay.Position)
	}
	f.local, f.overlay = local, overlay
	return nil
}

func (f *fileSystem) beginCommand(lockPath string, out *fuse.OpenOut) error {
	content, err := mountlock.FormatContent(f.backing)
	if err != nil {
		return err
	}
	mayWrite := lockPath == mountlock.WriteLockPath
	if mayWrite {
		f.waitForReleases()
	}
	f.flushMappedPages()
	if err := f.lockNamespace(commandLockTimeout); err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err := f.reads.flush(); err != nil && mayWrite {
		f.unlockNamespace()
		return err
	}
	if f.local != nil {
		f.local.Close()
	}
	f.local, f.isCommandRunning, f.commandStartTime = nil, true, time.Now()
	out.Fh = f.addHandle(&commandHandle{content, sync.OnceValue(func() error { return f.finishCommand(mayWrite) })})
	out.OpenFlags = fuse.FOPEN_DIRECT_IO
	return nil
}

// finishCommand notifies the kernel last, because a request that waits for namespaceLock holds its directory's lock.
func (f *fileSystem) finishCommand(mayHaveWritten bool) error {
	notifications, err := f.reloadCheckout(mayHaveWritten)
	f.mutex.Lock()
	f.isCommandRunning = false
	f.reads.finishCommand()
	f.flushReadLog()
	f.mutex.Unlock()
	f.unlockNamespace()
	sendNotifications(f.server, notifications)
	return err
}

// reloadCheckout returns what the kernel has to forget.
func (f *fileSystem) reloadCheckout(mayHaveWritten bool) ([]notification, error) {
	previousPosition := f.overlay.Position
	if err := f.openCheckout(); err != nil {
		return nil, remoteError{err}
	} else if !mayHaveWritten {
		return nil, nil
	}
	return f.revalidateNodes(previousPosition), nil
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
func (f *fileSystem) waitForReleases() {
	for deadline := time.Now().Add(releaseTimeout); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		isPending := false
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
