package logstore

import (
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

const pageBytes = 4096

// minDirectBytes is the least write that bypasses the page cache. 0 turns that off.
var minDirectBytes, _ = strconv.Atoi(os.Getenv("CUTLOG_DIRECT_BYTES"))

// writeDirectly writes the whole pages of data with O_DIRECT, and the partial pages at both ends through the cache.
func (a *appender) writeDirectly(data []byte) error {
	descriptor := a.output.Fd()
	offset, err := unix.Seek(int(descriptor), 0, unix.SEEK_CUR)
	if err != nil {
		return err
	}
	if a.aligned == nil {
		if a.aligned, err = unix.Mmap(-1, 0, 2*writeChunkBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON); err != nil {
			return err
		}
	}
	headBytes := int(-offset & (pageBytes - 1))
	middleBytes := copy(a.aligned, data[headBytes:]) &^ (pageBytes - 1)
	if _, err := a.output.Write(data[:headBytes]); err != nil {
		return err
	}
	if _, err := unix.FcntlInt(descriptor, unix.F_SETFL, unix.O_DIRECT); err != nil {
		return err
	}
	if _, err := a.output.Write(a.aligned[:middleBytes]); err != nil {
		return err
	}
	if _, err := unix.FcntlInt(descriptor, unix.F_SETFL, 0); err != nil {
		return err
	}
	_, err = a.output.Write(data[headBytes+middleBytes:])
	return err
}
