package localfs

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// flushParallelism lets a journaling file system put many files in one commit.
const flushParallelism = 64

// flushEachPath flushes the files at paths, and every directory above them.
func flushEachPath(root *os.Root, paths []string) error {
	cursor := NewCursor(root)
	defer cursor.Close()
	var group errgroup.Group
	group.SetLimit(flushParallelism)
	for _, flushedPath := range slices.Sorted(maps.Keys(AddAncestors(slices.Values(paths)))) {
		file, err := openForFlush(cursor, flushedPath)
		group.Go(func() error {
			if file != nil {
				defer file.Close()
				err = flushFile(root, flushedPath, file, unix.Fsync)
			}
			if err != nil && !IsAbsent(err) { // a deletion is durable with its directory
				return fmt.Errorf("flush %q: %w", flushedPath, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// openForFlush returns nil for a symlink, which is durable with its directory.
func openForFlush(cursor *Cursor, path string) (*os.File, error) {
	directory, name, err := cursor.OpenParent(path)
	if err != nil {
		return nil, err
	}
	if info, err := directory.Lstat(name); err != nil || !info.IsDir() && !info.Mode().IsRegular() {
		return nil, err
	}
	return directory.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK, 0)
}

// flushFile flushes file, which is at path below root. Linux marks a page clean when its writeback
// fails, so the next fsync would succeed without writing it. A failure therefore dirties the pages again.
func flushFile(root *os.Root, path string, file *os.File, fsync func(descriptor int) error) error {
	err := os.NewSyscallError("fsync", fsync(int(file.Fd())))
	if err == nil || errors.Is(err, syscall.EINVAL) { // EINVAL is from a file system that cannot flush directories
		return nil
	}
	if dirtyErr := markPagesDirty(root, path); dirtyErr != nil && !errors.Is(dirtyErr, syscall.EISDIR) {
		return fmt.Errorf("%w; the content may be only in memory (%w), so replace the file with a copy of it", err, dirtyErr)
	}
	return err
}

// markPagesDirty adds 0 to a word of each page. Unlike a rewrite, that cannot undo another process's write.
func markPagesDirty(root *os.Root, path string) (err error) {
	file, err := root.OpenFile(path, os.O_RDWR|syscall.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	mapping, err := unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return os.NewSyscallError("mmap", err)
	}
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if fault := recover(); fault != nil { // after a truncation or an I/O error
			err = fmt.Errorf("write to the mapping: %v", fault)
		}
		err = errors.Join(err, unix.Munmap(mapping))
	}()
	for offset := 0; offset < len(mapping); offset += os.Getpagesize() {
		atomic.AddUint32((*uint32)(unsafe.Pointer(&mapping[offset])), 0)
	}
	return nil
}
