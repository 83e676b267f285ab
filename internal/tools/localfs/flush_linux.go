package localfs

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// maxSeparateFlushes is the path count above which one syncfs is faster, although it also waits for other programs' writes.
const maxSeparateFlushes = 2048

// FlushPaths makes the content of the files at paths, and their presence or absence, survive a power loss.
func FlushPaths(root *os.Root, paths []string) error {
	if len(paths) <= maxSeparateFlushes {
		return flushEachPath(root, paths)
	}
	directory, err := root.Open(".")
	if err != nil {
		return err
	}
	defer directory.Close()
	if err := unix.Syncfs(int(directory.Fd())); err != nil {
		// Only fsync tells which files have pages that must become dirty again.
		return errors.Join(os.NewSyscallError("syncfs", err), flushEachPath(root, paths))
	}
	return nil
}
