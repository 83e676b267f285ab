package localfs

import (
	"bytes"
	"io/fs"
	"os"
	"syscall"

	"github.com/civet-labs/cutlog/internal/model/change"
)

// inheritOwner returns creationErr. If root has created name, it first gives it the owner of directory, who could not replace it otherwise.
func inheritOwner(directory *os.Root, name string, creationErr error) error {
	if creationErr != nil || os.Geteuid() != 0 {
		return creationErr
	}
	if info, err := directory.Lstat("."); err == nil {
		if status := info.Sys().(*syscall.Stat_t); status.Uid != 0 {
			_ = directory.Lchown(name, int(status.Uid), int(status.Gid)) // a file system that maps owners refuses
		}
	}
	return nil
}

// InheritPermissions gives the file at stagedPath the default ACL of destination, and its group if it is setgid. A rename does neither.
func InheritPermissions(root *os.Root, stagedPath string, destination *os.Root) {
	inheritACL(root, stagedPath, destination)
	if info, err := destination.Lstat("."); err == nil && info.Mode()&fs.ModeSetgid != 0 {
		_ = root.Lchown(stagedPath, -1, int(info.Sys().(*syscall.Stat_t).Gid)) // fails for a user outside that group
	}
}

// HasEqualInheritance reports whether a directory that was created in destination would have the owner, the group,
// the setgid bit and the default ACL of the one at stagedPath. It may be false although that holds.
func HasEqualInheritance(root *os.Root, stagedPath string, destination *os.Root) bool {
	staged, stagedErr := root.Lstat(stagedPath)
	parent, parentErr := destination.Lstat(".")
	if stagedErr != nil || parentErr != nil || (staged.Mode()^parent.Mode())&fs.ModeSetgid != 0 {
		return false
	}
	stagedStatus, parentStatus := staged.Sys().(*syscall.Stat_t), parent.Sys().(*syscall.Stat_t)
	return stagedStatus.Uid == parentStatus.Uid && stagedStatus.Gid == parentStatus.Gid &&
		bytes.Equal(readDefaultACL(root, stagedPath), readDefaultACL(destination, "."))
}

// copyPermissions gives file the owner and the permissions of replaced, with the execute bits of mode.
// It ignores errors, because some file systems store neither, and file then stays private.
func copyPermissions(file *os.File, mode change.Mode, replaced fs.FileInfo) {
	permissions, status := derivePermissions(replaced, mode), replaced.Sys().(*syscall.Stat_t)
	if file.Chown(int(status.Uid), int(status.Gid)) != nil && file.Chown(-1, int(status.Gid)) != nil {
		permissions &= 0o707 | permissions&0o007<<3 // another group gets no more access than everybody
	}
	_ = file.Chmod(permissions)
}

// derivePermissions returns the permissions of replaced, with the execute bits of mode.
func derivePermissions(replaced fs.FileInfo, mode change.Mode) fs.FileMode {
	permissions := replaced.Mode().Perm()
	if mode != GetMode(replaced) {
		if permissions &^= 0o111; mode == change.ModeExecutable {
			permissions |= 0o100 | permissions&0o044>>2
		}
	}
	return permissions
}
