package localfs

import (
	"io/fs"
	"syscall"
)

// GetChangeTime returns the ctime in nanoseconds.
func GetChangeTime(info fs.FileInfo) uint64 { return uint64(info.Sys().(*syscall.Stat_t).Ctim.Nano()) }
