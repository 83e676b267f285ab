package disk

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// DropCachedRange makes the next reads of flushed bytes come from the disk. A length of 0 reaches to the end.
func DropCachedRange(file vfs.File, offset, length int64) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		_ = unix.Fadvise(int(descriptor), offset, length, unix.FADV_DONTNEED) // only advice
	}
}
