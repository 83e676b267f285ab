package mount

import (
	"errors"
	"os"
	"path"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/civet-labs/cutlog/internal/tools/checkout"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// namespaceTimeout ends a deadlock: a waiting request holds its directory's lock in the kernel, which the running command may need.
const namespaceTimeout = 10 * time.Minute

// maxClaimPaths bounds the work that a kill wastes while a directory is renamed.
const maxClaimPaths = 4096

func (f *fileSystem) lockNamespace(timeout time.Duration) error {
	select {
	case f.namespaceLock <- struct{}{}:
		return nil
	case <-time.After(timeout):
		return syscall.EBUSY
	}
}

func (f *fileSystem) unlockNamespace() { <-f.namespaceLock }

// changeNamespace runs change while no command and no other change runs, so the nodes' paths stay valid.
func (f *fileSystem) changeNamespace(change func() error) error {
	if err := f.lockNamespace(namespaceTimeout); err != nil {
		return err
	}
	defer f.unlockNamespace()
	if f.local == nil {
		notifications, err := f.reloadCheckout(true)
		if err != nil {
			return err
		}
		go sendNotifications(f.server, notifications) // they wait for the directory's lock, which this request holds
	}
	return change()
}

// applyClaim needs namespaceLock.
func (f *fileSystem) applyClaim(claim checkout.Claim) error {
	f.mutex.Lock()
	f.isClaiming = true
	f.mutex.Unlock()
	changed, err := f.local.ApplyClaim(f.ctx, f.tree, claim)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isClaiming = false; errors.Is(err, syscall.ENOSPC) {
		return err
	} else if err != nil {
		return remoteError{err}
	}
	f.overlay.AddChanges(changed)
	for path := range changed.ClaimedFiles {
		if claimed := f.findNode(path); claimed != nil && claimed.entry != nil && path != claim.DeletedPath {
			info, err := f.root.Lstat(path)
			if err != nil {
				return err
			}
			f.convertToLocal(claimed, path, object{info: info})
		}
	}
	return nil
}

// claimDirectory makes a directory of the view local, and also claims claim, whose paths are inside it.
func (f *fileSystem) claimDirectory(directory string, claim checkout.Claim) error {
	claim.Paths = append(claim.Paths, directory)
	if err := f.applyClaim(claim); err != nil || directory == "" {
		return err
	}
	return localfs.CreateDirectories(f.root, directory)
}

// claimNode makes a lazy file or directory local.
func (f *fileSystem) claimNode(id uint64) error {
	f.mutex.Lock()
	claimed := f.nodes[id]
	isLocalFile := claimed.backingInode != 0
	f.mutex.Unlock()
	if isLocalFile {
		return nil
	}
	return f.changeNamespace(func() error {
		path, err := f.getNodePath(id)
		switch {
		case err != nil:
			return err
		case isLockPath(path):
			return syscall.EPERM
		case claimed.directory != nil:
			return f.claimDirectory(path, checkout.Claim{})
		}
		return f.applyClaim(checkout.Claim{Paths: []string{path}})
	})
}

// child is a name in a directory, and what the view has there.
type child struct {
	object
	parent     *node
	name, path string
}

func (c *child) getNode() *node { return c.parent.directory.children[c.name] }

func (f *fileSystem) findChild(parentID uint64, name string) (found child, _ error) {
	err := f.runLocked(func() (err error) {
		found = child{parent: f.nodes[parentID], name: name}
		if found.path, err = found.parent.getChildPath(name); err != nil {
			return syscall.ENOENT
		} else if found.path == localfs.StateDirectory || isLockPath(found.path) {
			return syscall.EPERM
		}
		found.object, err = f.findObject(found.path)
		// The kernel has not yet been told what a command has changed.
		if err == nil && found.isAbsent() != (found.getNode() == nil) && !isStatePath(found.path) {
			found.getNode().detach()
			return syscall.ESTALE
		}
		return err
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
	parentID uint64, name string, permissions uint32, out *fuse.EntryOut, create func(descriptor int, name string) error,
) error {
	return f.changeNamespace(func() error {
		created, err := f.findChild(parentID, name)
		if err == nil && !created.isAbsent() {
			err = syscall.EEXIST
		}
		if err == nil {
			err = f.claimDirectory(localfs.GetParentPath(created.path), checkout.Claim{})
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
	err := f.createChild(in.NodeId, name, in.Mode, &out.EntryOut, func(parent int, name string) error {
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
	return fuse.OK
}

func (f *fileSystem) Mkdir(_ <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	backingMode := in.Mode | syscall.S_IRWXU
	err := f.createChild(in.NodeId, name, backingMode, out, func(parent int, name string) error {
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
	return f.convertError(f.createChild(in.NodeId, name, in.Mode, out, func(parent int, name string) error {
		return unix.Mknodat(parent, name, in.Mode, int(in.Rdev))
	}))
}

func (f *fileSystem) Symlink(_ <-chan struct{}, header *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	return f.convertError(f.createChild(header.NodeId, name, 0, out, func(parent int, name string) error {
		return unix.Symlinkat(target, parent, name)
	}))
}

// Link fails as on a file system without hard links, which the stored tree cannot represent.
func (f *fileSystem) Link(<-chan struct{}, *fuse.LinkIn, string, *fuse.EntryOut) fuse.Status {
	return fuse.EPERM
}

func (f *fileSystem) checkDirectoryIsEmpty(path string) error {
	return f.runLocked(func() error {
		names, err := f.listNames(path)
		if err == nil && len(names) > 0 {
			return syscall.ENOTEMPTY
		}
		return err
	})
}

// removeChild downloads nothing: the record of a lazy file without a local file is its deletion.
func (f *fileSystem) removeChild(parentID uint64, name string) error {
	removed, err := f.findChild(parentID, name)
	if err == nil && removed.isAbsent() {
		err = syscall.ENOENT
	} else if err == nil && removed.isDirectory() {
		err = f.checkDirectoryIsEmpty(removed.path)
	}
	if err == nil && removed.isLazyFile() {
		err = f.claimDirectory(localfs.GetParentPath(removed.path), checkout.Claim{DeletedPath: removed.path})
	} else if err == nil && removed.entry != nil {
		err = f.claimDirectory(removed.path, checkout.Claim{}) // a command has claimed its last lazy file
	}
	if err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.removeNode(removed.getNode(), func() error { return ignoreAbsence(f.root.Remove(removed.path)) })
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
	return f.convertError(f.changeNamespace(func() error { return f.removeChild(header.NodeId, name) }))
}

func (f *fileSystem) Rmdir(cancel <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return f.Unlink(cancel, header, name)
}

func (f *fileSystem) Rename(_ <-chan struct{}, in *fuse.RenameIn, oldName, newName string) fuse.Status {
	if in.Flags&^(unix.RENAME_NOREPLACE|unix.RENAME_EXCHANGE) != 0 {
		return fuse.EINVAL
	}
	return f.convertError(f.changeNamespace(func() error {
		source, sourceErr := f.findChild(in.NodeId, oldName)
		target, targetErr := f.findChild(in.Newdir, newName)
		err := errors.Join(sourceErr, targetErr)
		if err == nil && target.isDirectory() && in.Flags&unix.RENAME_EXCHANGE == 0 {
			err = f.checkDirectoryIsEmpty(target.path)
		}
		if err == nil {
			err = f.claimTree(source)
		}
		if err == nil {
			err = f.claimTree(target)
		}
		if err != nil {
			return err
		}
		return f.renameChild(source, target, uint(in.Flags))
	}))
}

// claimTree makes local the directory that holds root, and every file at or below root.
func (f *fileSystem) claimTree(root child) error {
	if !root.isDirectory() || root.isLazyFile() {
		return f.claimDirectory(localfs.GetParentPath(root.path), checkout.Claim{Paths: []string{root.path}})
	}
	var paths []string
	if entry, err := f.tree.FindEntry(f.ctx, root.path); err != nil {
		return remoteError{err}
	} else if f.overlay.IsLazy(entry) {
		files, err := f.tree.ListFiles(f.ctx, root.path)
		if err != nil {
			return remoteError{err}
		}
		for _, file := range files {
			paths = append(paths, file.Path)
		}
	}
	for batch := range slices.Chunk(paths, maxClaimPaths) {
		if err := f.applyClaim(checkout.Claim{Paths: batch}); err != nil {
			return err
		}
	}
	return f.claimDirectory(root.path, checkout.Claim{})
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
