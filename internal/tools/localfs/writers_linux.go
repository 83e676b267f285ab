package localfs

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// hasWriter takes a read lease, which the kernel refuses while the file has a writer.
func hasWriter(descriptor int) (bool, error) {
	var status unix.Statfs_t
	if err := unix.Fstatfs(descriptor, &status); err != nil {
		return false, err
	}
	switch uint32(status.Type) {
	case unix.NFS_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC, unix.FUSE_SUPER_MAGIC:
		// NFS and SMB refuse a lease that the server has not delegated, and FUSE misses a writer of another hard link.
		return false, errors.ErrUnsupported
	}
	_, err := unix.FcntlInt(uintptr(descriptor), unix.F_SETLEASE, unix.F_RDLCK)
	if err == nil {
		_, err = unix.FcntlInt(uintptr(descriptor), unix.F_SETLEASE, unix.F_UNLCK)
	}
	switch {
	case errors.Is(err, unix.EAGAIN):
		return true, nil
	case err == nil && status.Type != unix.OVERLAYFS_SUPER_MAGIC: // overlayfs misses a mapping whose descriptor is closed
		return false, nil
	case errors.Is(err, unix.EACCES):
		return false, ErrOtherOwner
	}
	return false, errors.ErrUnsupported
}

// ListOpenInodes returns the inodes in state directories that the user's processes have open for writing, or mapped in any mode.
func ListOpenInodes() (map[uint64]bool, error) {
	descriptors, err := filepath.Glob("/proc/[0-9]*/fd/*")
	if len(descriptors) == 0 {
		return nil, errors.Join(errors.New("/proc lists no file descriptor"), err)
	}
	inodes := map[uint64]bool{}
	for _, descriptor := range descriptors {
		// The link is read first, because the status of an unrelated file can block on a dead mount.
		if target, err := os.Readlink(descriptor); err != nil || !strings.Contains(target, "/"+StateDirectory+"/") {
			continue
		}
		// The link's permissions are the descriptor's access mode.
		if link, err := os.Lstat(descriptor); err != nil || link.Mode()&0o200 == 0 {
			continue
		}
		if info, err := os.Stat(descriptor); err == nil {
			inodes[GetInode(info)] = true
		}
	}
	// Mappings come second, because a process maps a file before it closes the descriptor.
	return inodes, addMappedInodes(inodes)
}

func addMappedInodes(inodes map[uint64]bool) error {
	mapFiles, err := filepath.Glob("/proc/[0-9]*/maps")
	for _, mapFile := range mapFiles {
		mappings, _ := os.ReadFile(mapFile) // this fails if the process has exited or is another user's
		for line := range strings.Lines(string(mappings)) {
			if !strings.Contains(line, "/"+StateDirectory+"/") {
				continue
			}
			// The fields are the address, permissions, offset, device, inode and path.
			if inode, err := strconv.ParseUint(strings.Fields(line)[4], 10, 64); err == nil {
				inodes[inode] = true
			}
		}
	}
	return err
}
