package localfs

import (
	"errors"
	"fmt"
	"os"
	"path"
	"syscall"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// flushParallelism lets a journaling file system put many files in one commit.
const flushParallelism = 64

// flushEachPath flushes the files at paths, and every directory above them.
func flushEachPath(root *os.Root, paths []string) error {
	var group errgroup.Group
	group.SetLimit(flushParallelism)
	isStarted := map[string]bool{}
	for _, current := range paths {
		for ; !isStarted[current]; current = path.Dir(current) {
			isStarted[current] = true
			flushedPath := current
			group.Go(func() error {
				// A deletion is durable with its directory. EINVAL is from a file system that cannot flush directories.
				if err := flushPath(root, flushedPath); err != nil && !IsAbsent(err) && !errors.Is(err, syscall.EINVAL) {
					return fmt.Errorf("flush %q: %w", flushedPath, err)
				}
				return nil
			})
		}
	}
	return group.Wait()
}

// flushPath skips a symlink, which is durable with its directory.
func flushPath(root *os.Root, path string) error {
	cursor := NewCursor(root)
	defer cursor.Close()
	directory, name, err := cursor.OpenParent(path)
	if err != nil {
		return err
	}
	if info, err := directory.Lstat(name); err != nil || !info.IsDir() && !info.Mode().IsRegular() {
		return err
	}
	file, err := directory.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	return os.NewSyscallError("fsync", unix.Fsync(int(file.Fd())))
}
