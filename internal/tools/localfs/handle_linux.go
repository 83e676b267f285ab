package localfs

import "golang.org/x/sys/unix"

// GetFileHandle returns bytes that differ between two files that have had one inode number, or nil if the file system has none.
func GetFileHandle(path string) []byte {
	handle, _, err := unix.NameToHandleAt(unix.AT_FDCWD, path, 0)
	if err != nil {
		return nil
	}
	return handle.Bytes()
}
