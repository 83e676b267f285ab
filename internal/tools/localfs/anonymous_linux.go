package localfs

import (
	"os"

	"golang.org/x/sys/unix"
)

// CreateAnonymousFile returns an empty file without a name. It needs no writable directory.
func CreateAnonymousFile() (*os.File, error) {
	descriptor, err := unix.MemfdCreate("cutlog", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	return os.NewFile(uintptr(descriptor), "anonymous file"), nil
}
