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

// Open reads a lazy file, so that a failure of the cluster reaches also a program that ignores the errors of read(2).
func (f *fileSystem) Open(_ <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	if isWritable(in.Flags) {
		if err := f.claimNode(in.NodeId); err != nil {
			return f.convertError(err)
		}
	}
	handle := &fileHandle{isWritable: isWritable(in.Flags)}
	entry, tree := f.getLazyEntry(in.NodeId)
	var err error
	if entry != nil && isLockPath(entry.Path) {
		return f.convertError(f.beginCommand(entry.Path, out))
	} else if entry != nil {
		if handle.content, err = tree.ReadContent(f.ctx, entry); err != nil {
			return f.convertError(remoteError{err})
		}
	}
	return f.convertError(f.runLocked(func() (err error) {
		handle.node = f.nodes[in.NodeId]
		if handle.node.entry == nil {
			if handle.file, err = f.openBackingFile(handle.node, getBackingFlags(in.Flags)); err != nil {
				return err
			}
		}
		if in.Flags&syscall.O_ACCMODE != syscall.O_WRONLY {
			f.recordRead(handle.node)
		}
		f.addFileHandle(out, handle)
		return nil
	}))
}

// getLazyEntry returns nil for a local file or a directory.
func (f *fileSystem) getLazyEntry(id uint64) (*client.Entry, *storedtree.Tree) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.nodes[id].entry, f.tree
}

func (f *fileSystem) recordRead(opened *node) {
	if path, err := opened.getPath(); err == nil && (opened.entry != nil || f.overlay.ClaimedFiles[path]) {
		if f.isCommandRunning {
			f.reads.holdPath(path)
		} else {
			f.reads.addPath(path)
			f.flushReadLog()
		}
	}
}

// flushReadLog keeps the paths in memory after a failure. The next write lock then fails too.
func (f *fileSystem) flushReadLog() {
	if err := f.reads.flush(); err != nil {
		f.options.ReportError(err)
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
	count, err := f.getBackingFile(in.Fh).WriteAt(data, int64(in.Offset))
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
	if command, isCommand := f.getHandle(in.Fh).(*commandHandle); isCommand {
		return f.convertError(command.finish())
	} else if file := f.getBackingFile(in.Fh); file != nil {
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
		f.convertError(command.finish())
	}
}

func (f *fileSystem) Readlink(_ <-chan struct{}, header *fuse.InHeader) (target []byte, _ fuse.Status) {
	entry, tree := f.getLazyEntry(header.NodeId)
	var err error
	if entry != nil {
		if target, err = tree.ReadContent(f.ctx, entry); err == nil && !change.IsSymlinkTarget(target) {
			err = fmt.Errorf("the target of the symlink %q must be 1 to %d bytes without NUL", entry.Path, change.MaxSymlinkBytes)
		}
		if err != nil {
			return nil, f.convertError(remoteError{err})
		}
	}
	err = f.runLocked(func() error {
		link := f.nodes[header.NodeId]
		if f.recordRead(link); link.entry != nil {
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
	err := f.claimNode(in.NodeId)
	if err == nil {
		err = f.runLocked(func() error { return f.setAttributes(f.nodes[in.NodeId], in) })
	}
	if err != nil {
		return f.convertError(err)
	}
	return f.GetAttr(cancel, &fuse.GetAttrIn{InHeader: in.InHeader}, out)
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
