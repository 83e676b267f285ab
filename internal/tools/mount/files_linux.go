package mount

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/tools/checkout/storedtree"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// fileHandle is an open file. Each write goes to the backing file at once, so it survives a kill of the mount.
type fileHandle struct {
	node *node
	// file is nil while the file is lazy. The handle then has content.
	file       *os.File
	content    []byte
	isWritable bool
	// threadID is the thread that has opened an existing file.
	threadID uint32
	// closeTime is when a descriptor of a writable handle was last closed.
	closeTime time.Time
}

// getBackingFlags drops O_APPEND, because the kernel supplies offsets, and O_DIRECT, because the buffers are not aligned.
func getBackingFlags(flags uint32) int {
	return int(flags) & (syscall.O_ACCMODE | syscall.O_SYNC)
}

func isWritable(flags uint32) bool { return flags&syscall.O_ACCMODE != syscall.O_RDONLY }

func (f *fileSystem) addFileHandle(out *fuse.OpenOut, handle *fileHandle) {
	handle.node.handles = append(handle.node.handles, handle)
	out.Fh = f.addHandle(handle)
	if path, _ := handle.node.getPath(); !isStatePath(path) {
		out.OpenFlags |= fuse.FOPEN_KEEP_CACHE
	}
	if !handle.isWritable {
		out.OpenFlags |= fuse.FOPEN_NOFLUSH
	}
}

// staleOpen is an open that has failed with ESTALE. The kernel looks up its path again, and repeats it.
type staleOpen struct {
	nodeID uint64
	time   time.Time
}

// Open reads a lazy file, so that a failure of the cluster reaches also a program that ignores the errors of read(2).
func (f *fileSystem) Open(_ <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	if path, _ := f.getNodePath(in.NodeId); isLockPath(path) && !isWritable(in.Flags) {
		return f.convertError(f.beginCommand(in, path, out))
	}
	var err error
	if isWritable(in.Flags) {
		err = f.claimNode(&in.InHeader)
	}
	if err == nil {
		err = f.readNode(&in.InHeader, func(opened *node, content []byte) (err error) {
			handle := &fileHandle{node: opened, content: content, isWritable: isWritable(in.Flags), threadID: in.Pid}
			if opened.entry == nil {
				if handle.file, err = f.openBackingFile(opened, getBackingFlags(in.Flags)); err != nil {
					return err
				}
			}
			if in.Flags&syscall.O_ACCMODE != syscall.O_WRONLY {
				f.recordRead(opened, in.Pid, !handle.isWritable)
			}
			f.addFileHandle(out, handle)
			return nil
		})
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if delete(f.staleOpens, in.Pid); errors.Is(err, syscall.ESTALE) {
		f.staleOpens[in.Pid] = staleOpen{in.NodeId, time.Now()}
	}
	return f.convertError(err)
}

// readNode calls use with the mutex held, outside every step, and with the content of a lazy file.
// It fails with ESTALE for an outdated node, unless the kernel has found that node again, as through /proc/self/fd.
func (f *fileSystem) readNode(header *fuse.InHeader, use func(_ *node, content []byte) error) error {
	var content []byte
	for isLoaded := false; ; isLoaded = true {
		var entry *client.Entry
		var tree *storedtree.Tree
		err := f.runRequest(header.Pid, func() error {
			current := f.nodes[header.NodeId]
			path, _ := current.getPath()
			err := f.checkStep(header.Pid, path)
			if err == nil && (!current.isOutdated || f.staleOpens[header.Pid].nodeID != current.id) {
				err = f.verifyNode(current)
			}
			if err != nil {
				return err
			} else if current.entry == nil || isLoaded {
				return use(current, content)
			}
			entry, tree = current.entry, f.tree
			return nil
		})
		if entry == nil {
			return err
		}
		loaded := new([]byte)
		err = waitUnlessKilled(header.Pid, func() (err error) {
			*loaded, err = tree.ReadContent(f.ctx, entry)
			return newRemoteError(err)
		})
		if err != nil {
			return err
		}
		content = *loaded
	}
}

// recordRead keeps the path in memory if the log cannot be written. The next command that may save then fails too.
// A file that is open for writing may be truncated unread, and no sync replaces it.
func (f *fileSystem) recordRead(opened *node, threadID uint32, isReadOnly bool) {
	path, err := opened.getPath()
	if err != nil || isStatePath(path) {
		return
	} else if isReadOnly {
		f.addReader(opened, path, threadID)
	}
	if opened.entry != nil || f.overlay.IsClaimed(path) {
		if err := f.reads.recordPath(path, f.getBase(opened, path).GetVersion(), f.command != nil); err != nil {
			f.options.ReportError(err)
		}
	}
}

// openBackingFile fails with ESTALE if a command has replaced the file of opened.
func (f *fileSystem) openBackingFile(opened *node, flags int) (*os.File, error) {
	if file := opened.getOpenFile(); file != nil && opened.parent == nil {
		return os.OpenFile(localfs.GetDescriptorPath(file), flags, 0)
	}
	path, err := opened.getPath()
	if err != nil {
		return nil, err
	}
	var file *os.File
	err = f.withParentDescriptor(path, func(parent int, name string) error {
		descriptor, err := unix.Openat(parent, name, flags|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
		file = os.NewFile(uintptr(descriptor), name)
		return err
	})
	if err != nil && (ignoreAbsence(err) == nil || errors.Is(err, syscall.ELOOP)) {
		return nil, syscall.ESTALE
	} else if err != nil {
		return nil, err
	}
	if info, err := file.Stat(); err != nil || !opened.matchesObject(object{info: info}) {
		file.Close()
		return nil, syscall.ESTALE
	}
	return file, nil
}

// convertToLocal makes the readers of a lazy file see the writes that follow its claim.
func (f *fileSystem) convertToLocal(claimed *node, path string, found object) {
	f.claimedNumbers[claimed.number] = true
	claimed.entry, claimed.backingInode = nil, localfs.GetInode(found.info)
	for _, handle := range claimed.handles {
		var err error
		if handle.file, err = f.openBackingFile(claimed, syscall.O_RDONLY); err != nil {
			f.options.ReportError(fmt.Errorf("a reader of %q keeps the stored content: %w", path, err))
		}
	}
}

func (f *fileSystem) Read(_ <-chan struct{}, in *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	var file *os.File
	var content []byte
	f.mutex.Lock()
	switch handle := f.handles[in.Fh].(type) {
	case *fileHandle:
		file, content = handle.file, handle.content
	case *commandHandle:
		content = handle.content
	}
	f.mutex.Unlock()
	if file == nil {
		content = content[min(in.Offset, uint64(len(content))):]
		return fuse.ReadResultData(content[:min(len(content), int(in.Size))]), fuse.OK
	}
	count, err := file.ReadAt(buffer[:in.Size], int64(in.Offset))
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return fuse.ReadResultData(buffer[:count]), f.convertError(err)
}

// getBackingFile returns nil for a handle of a lazy file. The methods of os.File then fail.
func (f *fileSystem) getBackingFile(handleID uint64) *os.File {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if handle, isFile := f.handles[handleID].(*fileHandle); isFile {
		return handle.file
	}
	return nil
}

func (f *fileSystem) Write(_ <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	// One call, because a short write has to be reported as such.
	count, err := unix.Pwrite(int(f.getBackingFile(in.Fh).Fd()), data, int64(in.Offset))
	count = max(count, 0)
	return uint32(count), f.convertError(err)
}

func (f *fileSystem) Fallocate(_ <-chan struct{}, in *fuse.FallocateIn) fuse.Status {
	return f.convertError(unix.Fallocate(int(f.getBackingFile(in.Fh).Fd()), in.Mode, int64(in.Offset), int64(in.Length)))
}

func (f *fileSystem) Flush(_ <-chan struct{}, in *fuse.FlushIn) fuse.Status {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if handle, isFile := f.handles[in.Fh].(*fileHandle); isFile {
		handle.closeTime = time.Now()
	}
	return fuse.OK
}

func (f *fileSystem) Fsync(_ <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	if file := f.getBackingFile(in.Fh); file != nil {
		return f.convertError(file.Sync())
	}
	return fuse.OK
}

func (f *fileSystem) Release(_ <-chan struct{}, in *fuse.ReleaseIn) {
	f.mutex.Lock()
	released := f.handles[in.Fh]
	delete(f.handles, in.Fh)
	if handle, isFile := released.(*fileHandle); isFile {
		handle.node.handles = slices.DeleteFunc(handle.node.handles, func(other *fileHandle) bool { return other == handle })
		handle.file.Close()
	}
	f.mutex.Unlock()
	if command, isCommand := released.(*commandHandle); isCommand {
		f.finishCommand(command)
	}
}

func (f *fileSystem) Readlink(_ <-chan struct{}, header *fuse.InHeader) (target []byte, _ fuse.Status) {
	err := f.readNode(header, func(link *node, content []byte) error {
		if link.entry != nil && !change.IsSymlinkTarget(content) {
			return fmt.Errorf("the target of the symlink %q must be 1 to %d bytes without NUL", link.entry.Path, change.MaxSymlinkBytes)
		}
		if f.recordRead(link, header.Pid, true); link.entry != nil {
			target = content
			return nil
		}
		file, err := f.openBackingFile(link, unix.O_PATH)
		if err != nil {
			return err
		}
		defer file.Close()
		target = make([]byte, unix.PathMax)
		length, err := unix.Readlinkat(int(file.Fd()), "", target)
		target = target[:max(length, 0)]
		return err
	})
	return target, f.convertError(err)
}

func (f *fileSystem) SetAttr(cancel <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	err := f.claimNode(&in.InHeader)
	if size, isSet := in.GetSize(); err == nil && isSet && size == 0 {
		err = f.prepareTruncation(&in.InHeader)
	}
	if err == nil {
		err = f.runRequest(in.Pid, func() error { return f.setAttributes(f.nodes[in.NodeId], in) })
	}
	if err != nil {
		return f.convertError(err)
	}
	return f.GetAttr(cancel, &fuse.GetAttrIn{InHeader: in.InHeader}, out)
}

// prepareTruncation takes namespaceLock only if a read of the file is stale.
func (f *fileSystem) prepareTruncation(header *fuse.InHeader) error {
	f.mutex.Lock()
	path, err := f.nodes[header.NodeId].getPath()
	hasStaleRead := err == nil && len(f.staleReads[path]) > 0
	f.mutex.Unlock()
	if !hasStaleRead {
		return nil
	}
	return f.changeNamespace(header.Pid, func(change *namespaceChange) error {
		if path, err := f.getNodePath(header.NodeId); err == nil {
			return change.resetStaleBase(path, nil)
		}
		return nil
	})
}

func (f *fileSystem) setAttributes(changed *node, in *fuse.SetAttrIn) error {
	file, err := f.openBackingFile(changed, unix.O_PATH)
	if err != nil {
		return err
	}
	defer file.Close()
	path := localfs.GetDescriptorPath(file)
	if size, isSet := in.GetSize(); isSet {
		// A descriptor may be writable although the file's mode is not.
		if handle, hasHandle := f.handles[in.Fh].(*fileHandle); hasHandle && handle.isWritable {
			err = handle.file.Truncate(int64(size))
		} else {
			err = os.Truncate(path, int64(size))
		}
	}
	if mode, isSet := in.GetMode(); isSet && err == nil {
		if changed.directory != nil {
			mode = changed.directory.setMode(mode)
		}
		err = unix.Chmod(path, mode)
	}
	if in.Valid&(fuse.FATTR_UID|fuse.FATTR_GID) != 0 && err == nil {
		userID, _ := in.GetUID() // -1 if it is not set
		groupID, _ := in.GetGID()
		err = unix.Chown(path, int(int32(userID)), int(int32(groupID)))
	}
	if in.Valid&(fuse.FATTR_ATIME|fuse.FATTR_MTIME) != 0 && err == nil {
		accessTime, _ := in.GetATime() // zero, which keeps the time, if it is not set
		modificationTime, _ := in.GetMTime()
		err = os.Chtimes(path, accessTime, modificationTime)
	}
	return err
}
