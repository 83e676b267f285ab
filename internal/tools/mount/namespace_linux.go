package mount

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"os"
	"path"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/civet-labs/cutlog/internal/tools/checkout"
	"github.com/civet-labs/cutlog/internal/tools/checkout/deferredread"
	"github.com/civet-labs/cutlog/internal/tools/checkout/statedb"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// namespaceTimeout bounds the wait for a command that was stopped during a step.
const namespaceTimeout = 10 * time.Minute

// maxClaimPaths bounds the work that a kill wastes while a directory is renamed.
const maxClaimPaths = 4096

// namespaceChange is a request that holds namespaceLock. Its reads from the cluster go through package deferredread.
type namespaceChange struct {
	*fileSystem
	ctx      context.Context
	threadID uint32
}

// changeNamespace runs change while no step and no other change runs, so the nodes' paths stay valid.
// If change needs the cluster, it waits without the lock, and runs change again.
func (f *fileSystem) changeNamespace(threadID uint32, change func(*namespaceChange) error) error {
	lock := deferredread.Lock{
		IsHeld: func() bool { return true }, Release: func() {}, Wait: func(wait func() error) error { return waitUnlessKilled(threadID, wait) },
	}
	return deferredread.Run(f.ctx, lock, func(ctx context.Context) error {
		f.mutex.Lock()
		f.noteDelay(threadID)
		f.mutex.Unlock()
		if err := acquireLock(f.namespaceLock, threadID, namespaceTimeout); err != nil {
			return err
		}
		defer func() { <-f.namespaceLock }()
		current := &namespaceChange{f, ctx, threadID}
		if f.overlayError != nil {
			_ = current.ensureCheckoutIsOpen() // a local file can be deleted without it
		}
		return change(current)
	})
}

// ensureCheckoutIsOpen repeats an open of the state that has failed, and finishes an interrupted claim.
func (c *namespaceChange) ensureCheckoutIsOpen() error {
	if c.local != nil {
		return nil
	}
	previous, wasUnloaded := c.overlay, c.overlayError != nil
	if err := c.openCheckout(); err != nil {
		return convertStateError(err)
	} else if wasUnloaded {
		go c.revalidateNodes(previous.Position, previous.ClaimedDirectories) // it waits for the directory's lock, which this request holds
	}
	return nil
}

// runLocked calls operation with the mutex held, and again after it has loaded each listing that operation lacks.
func (c *namespaceChange) runLocked(operation func() error) error {
	for {
		c.mutex.Lock()
		err := operation()
		c.mutex.Unlock()
		missing, isMissing := errors.AsType[*missingListingError](err)
		if !isMissing {
			return err
		} else if err := missing.loadListing(c.ctx); err != nil {
			return err
		}
	}
}

func (c *namespaceChange) applyClaim(claim checkout.Claim) error {
	if err := c.ensureCheckoutIsOpen(); err != nil {
		return err
	}
	c.mutex.Lock()
	c.isClaiming = true
	c.mutex.Unlock()
	changed, err := c.local.ApplyClaim(c.ctx, c.tree, claim)
	if errors.Is(err, checkout.ErrClaimInterrupted) {
		c.closeCheckout()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.overlay.AddChanges(changed)
	c.tree.PinCachedListings(maps.Keys(changed.ClaimedDirectories))
	for path := range changed.ClaimedFiles {
		if claimed := c.findNode(path); claimed != nil && claimed.entry != nil && path != claim.DeletedPath {
			if info, statErr := c.root.Lstat(path); statErr == nil && !c.reconcileNode(claimed, path, object{info: info}) {
				c.queueInvalidation(c.findNode(localfs.GetParentPath(path)), claimed.name)
			}
		}
	}
	c.isClaiming = false
	return convertStateError(err)
}

// claimNode makes a lazy file or directory local.
func (f *fileSystem) claimNode(header *fuse.InHeader) error {
	f.mutex.Lock()
	claimed := f.nodes[header.NodeId]
	path, _ := claimed.getPath()
	isLocalFile := claimed.backingInode != 0
	f.mutex.Unlock()
	if isProtectedPath(path) {
		return syscall.EPERM
	} else if isLocalFile {
		return nil
	}
	return f.changeNamespace(header.Pid, func(change *namespaceChange) error {
		err := change.runLocked(func() (err error) {
			if err = f.verifyNode(claimed); err == nil {
				path, err = claimed.getPath()
			}
			return err
		})
		switch {
		case err != nil:
			return err
		case claimed.directory != nil:
			return change.applyClaim(checkout.Claim{Directory: path})
		}
		return change.applyClaim(checkout.Claim{Paths: []string{path}})
	})
}

// child is a name in a directory, and what the view has there.
type child struct {
	object
	parent     *node
	name, path string
}

func (c *child) getNode() *node { return c.parent.directory.children[c.name] }

// findChild fails with ESTALE if the kernel has checked the request against an entry that a command has changed.
// Another regular file in its place is acceptable for a request that removes it, and then has no node.
func (c *namespaceChange) findChild(parentID uint64, name string, isRemoved bool) (found child, _ error) {
	err := c.runLocked(func() (err error) {
		found = child{parent: c.nodes[parentID], name: name}
		if found.path, err = found.parent.getChildPath(name); err != nil {
			return syscall.ENOENT
		} else if isProtectedPath(found.path) && (!isRemoved || found.path != statedb.GenerationFile) { // an error may advise its deletion
			return syscall.EPERM
		}
		if found.object, err = c.findObject(found.path); err != nil || isStatePath(found.path) {
			return err
		}
		cached := found.getNode()
		if cached == nil && found.isAbsent() || cached != nil && c.reconcileNode(cached, found.path, found.object) {
			return nil
		}
		c.queueInvalidation(found.parent, name)
		if isRemoved && !found.isDirectory() && (cached == nil || cached.directory == nil) {
			return nil
		}
		return syscall.ESTALE
	})
	return found, err
}

// withParentDescriptor calls operation with the backing directory that holds childPath, and its last component.
func (f *fileSystem) withParentDescriptor(childPath string, operation func(descriptor int, name string) error) error {
	parent, err := f.root.OpenFile(path.Dir(childPath), unix.O_PATH|unix.O_DIRECTORY, 0)
	if err != nil {
		return err
	}
	defer parent.Close()
	return operation(int(parent.Fd()), path.Base(childPath))
}

// createChild calls create with the mutex held. It then sets permissions, which the mount's umask may have reduced, unless they are 0.
func (f *fileSystem) createChild(
	header *fuse.InHeader, name string, permissions uint32, out *fuse.EntryOut, create func(descriptor int, name string) error,
) error {
	return f.changeNamespace(header.Pid, func(change *namespaceChange) error {
		created, err := change.findChild(header.NodeId, name, false)
		if err == nil && !created.isAbsent() {
			err = syscall.EEXIST
		}
		if err == nil {
			err = change.applyClaim(checkout.Claim{Directory: localfs.GetParentPath(created.path)})
		}
		if err == nil {
			err = change.resetStaleBase(created.path, nil)
		}
		if err != nil {
			return err
		}
		f.mutex.Lock()
		defer f.mutex.Unlock()
		err = f.withParentDescriptor(created.path, func(descriptor int, name string) error {
			if err := create(descriptor, name); err != nil || permissions&f.umask == 0 {
				return err
			}
			return unix.Fchmodat(descriptor, name, permissions&0o7777, 0)
		})
		if err == nil {
			created.info, err = f.root.Lstat(created.path)
		}
		if err == nil {
			f.fillEntry(out, created.parent, name, created.path, created.object)
		}
		return err
	})
}

func (f *fileSystem) Create(_ <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	handle := &fileHandle{isWritable: isWritable(in.Flags)}
	err := f.createChild(&in.InHeader, name, in.Mode, &out.EntryOut, func(parent int, name string) error {
		descriptor, err := unix.Openat(parent, name, getBackingFlags(in.Flags)|unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, in.Mode&0o7777)
		handle.file = os.NewFile(uintptr(descriptor), name)
		return err
	})
	if err != nil {
		handle.file.Close()
		return f.convertError(err)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	handle.node = f.nodes[out.NodeId]
	f.addFileHandle(&out.OpenOut, handle)
	f.noteTemporaryFile(handle.node, in.Pid)
	return fuse.OK
}

func (f *fileSystem) Mkdir(_ <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	backingMode := in.Mode | syscall.S_IRWXU
	err := f.createChild(&in.InHeader, name, backingMode, out, func(parent int, name string) error {
		return unix.Mkdirat(parent, name, backingMode)
	})
	if err != nil {
		return f.convertError(err)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	created := f.nodes[out.NodeId].directory
	created.setMode(in.Mode)
	out.Mode &^= created.deniedPermissions
	return fuse.OK
}

func (f *fileSystem) Mknod(_ <-chan struct{}, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	return f.convertError(f.createChild(&in.InHeader, name, in.Mode, out, func(parent int, name string) error {
		return unix.Mknodat(parent, name, in.Mode, int(in.Rdev))
	}))
}

func (f *fileSystem) Symlink(_ <-chan struct{}, header *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	return f.convertError(f.createChild(header, name, 0, out, func(parent int, name string) error {
		return unix.Symlinkat(target, parent, name)
	}))
}

// Link fails as on a file system without hard links, which the stored tree cannot represent.
func (f *fileSystem) Link(<-chan struct{}, *fuse.LinkIn, string, *fuse.EntryOut) fuse.Status {
	return fuse.EPERM
}

func (c *namespaceChange) checkDirectoryIsEmpty(path string) error {
	return c.runLocked(func() error {
		names, err := c.listNames(path)
		if err == nil && len(names) > 0 {
			return syscall.ENOTEMPTY
		}
		return err
	})
}

// removeChild downloads nothing: the record of a lazy file without a local file is its deletion.
func (c *namespaceChange) removeChild(parentID uint64, name string) error {
	removed, err := c.findChild(parentID, name, true)
	if err == nil && removed.isAbsent() {
		err = syscall.ENOENT
	} else if err == nil && removed.isDirectory() {
		err = c.checkDirectoryIsEmpty(removed.path)
	}
	if err == nil && removed.isLazyFile() {
		err = c.removeLazyFile(removed.path)
	} else if err == nil && removed.entry != nil {
		err = c.applyClaim(checkout.Claim{Directory: removed.path}) // a command has claimed its last lazy file
	}
	if err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.removeNode(removed.getNode(), func() error { return ignoreAbsence(c.root.Remove(removed.path)) })
}

// removeLazyFile succeeds if the deletion is committed, whatever fails afterwards.
func (c *namespaceChange) removeLazyFile(path string) error {
	directory := localfs.GetParentPath(path)
	if err := c.applyClaim(checkout.Claim{Directory: directory, DeletedPath: path}); !c.overlay.IsClaimed(path) {
		return err
	}
	_ = c.root.Chtimes(getRootName(directory), time.Time{}, time.Now())
	return nil
}

// removeNode calls remove, which deletes or replaces the backing file of removed. That may be nil.
func (f *fileSystem) removeNode(removed *node, remove func() error) error {
	var file *os.File
	if removed != nil && removed.backingInode != 0 {
		file, _ = f.openBackingFile(removed, unix.O_PATH) // without it, a late request gets ESTALE
	}
	if err := remove(); err != nil || removed == nil {
		file.Close()
		return err
	}
	removed.detach()
	removed.removedFile = file
	return nil
}

func (f *fileSystem) Unlink(_ <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	remove := func(change *namespaceChange) error { return change.removeChild(header.NodeId, name) }
	return f.convertError(f.changeNamespace(header.Pid, remove))
}

func (f *fileSystem) Rmdir(cancel <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return f.Unlink(cancel, header, name)
}

func (f *fileSystem) Rename(_ <-chan struct{}, in *fuse.RenameIn, oldName, newName string) fuse.Status {
	if in.Flags&^(unix.RENAME_NOREPLACE|unix.RENAME_EXCHANGE) != 0 {
		return fuse.EINVAL
	}
	return f.convertError(f.changeNamespace(in.Pid, func(change *namespaceChange) error {
		source, sourceErr := change.findChild(in.NodeId, oldName, false)
		target, targetErr := change.findChild(in.Newdir, newName, in.Flags == 0)
		err := cmp.Or(sourceErr, targetErr)
		if err == nil && target.isDirectory() && in.Flags&unix.RENAME_EXCHANGE == 0 {
			err = change.checkDirectoryIsEmpty(target.path)
		}
		if err == nil {
			err = change.claimTree(source)
		}
		if err == nil {
			err = change.claimTree(target)
		}
		if err == nil {
			err = change.resetStaleBase(target.path, &source)
		}
		if err != nil {
			return err
		}
		return f.renameChild(source, target, uint(in.Flags))
	}))
}

// claimTree makes local the directory that holds root, and every file at or below root.
func (c *namespaceChange) claimTree(root child) error {
	if !root.isDirectory() || root.isLazyFile() {
		return c.applyClaim(checkout.Claim{Directory: localfs.GetParentPath(root.path), Paths: []string{root.path}})
	} else if err := c.ensureCheckoutIsOpen(); err != nil {
		return err
	}
	var paths []string
	if entry, err := c.tree.FindEntry(c.ctx, root.path); err != nil {
		return newRemoteError(err)
	} else if c.overlay.IsLazy(entry) {
		files, err := c.tree.ListFiles(c.ctx, root.path)
		if err != nil {
			return newRemoteError(err)
		}
		for _, file := range files {
			if !c.overlay.IsClaimed(file.Path) {
				paths = append(paths, file.Path)
			}
		}
	}
	for batch := range slices.Chunk(paths, maxClaimPaths) {
		if err := c.applyClaim(checkout.Claim{Paths: batch}); err != nil {
			return err
		}
	}
	return c.applyClaim(checkout.Claim{Directory: root.path})
}

func (f *fileSystem) renameChild(source, target child, flags uint) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	rename := func() error {
		return f.withParentDescriptor(source.path, func(sourceParent int, _ string) error {
			return f.withParentDescriptor(target.path, func(targetParent int, _ string) error {
				return unix.Renameat2(sourceParent, source.name, targetParent, target.name, flags)
			})
		})
	}
	moved, replaced, exchanged := source.getNode(), target.getNode(), (*node)(nil)
	if flags&unix.RENAME_EXCHANGE != 0 {
		replaced, exchanged = nil, replaced
	}
	if err := f.removeNode(replaced, rename); err != nil {
		return err
	}
	moved.attach(target.parent, target.name)
	exchanged.attach(source.parent, source.name)
	return nil
}
