package localfs

import (
	"os"
	"syscall"
)

// GetBirthTime returns the creation time of the child name of directory in nanoseconds, or 0 if it is unknown.
func GetBirthTime(directory *os.Root, name string) uint64 {
	info, err := directory.Lstat(name)
	if err != nil {
		return 0
	}
	return uint64(max(info.Sys().(*syscall.Stat_t).Birthtimespec.Nano(), 0))
}

// TracksMappedWrites reports whether the file system of root updates timestamps for writes through a mapping.
func TracksMappedWrites(*os.Root, string) (bool, error) { return true, nil }
