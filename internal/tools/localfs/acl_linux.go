package localfs

import (
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

const accessACLAttribute, defaultACLAttribute = "system.posix_acl_access", "system.posix_acl_default"

// readACL returns nil if the file at path has no such ACL, or cannot be read.
func readACL(root *os.Root, path, attribute string) []byte {
	file, err := root.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil
	}
	defer file.Close()
	length, err := unix.Fgetxattr(int(file.Fd()), attribute, nil)
	if err != nil || length == 0 {
		return nil
	}
	acl := make([]byte, length)
	if length, err = unix.Fgetxattr(int(file.Fd()), attribute, acl); err != nil {
		return nil
	}
	return acl[:length]
}

// updateRegularFile calls update only if path is a regular file, because opening a symlink would follow it.
func updateRegularFile(root *os.Root, path string, update func(*os.File, os.FileMode) error) error {
	info, err := root.Lstat(path)
	if err != nil || !info.Mode().IsRegular() {
		return err
	}
	file, err := root.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(update(file, info.Mode().Perm()), file.Close())
}

// CopyACL gives the file at stagedPath the POSIX ACL of the regular file at replacedPath, and keeps its permission bits.
// Like copyPermissions, it ignores errors.
func CopyACL(root *os.Root, replacedPath, stagedPath string) {
	acl := readACL(root, replacedPath, accessACLAttribute)
	_ = updateRegularFile(root, stagedPath, func(file *os.File, permissions os.FileMode) error {
		if acl == nil {
			return unix.Fremovexattr(int(file.Fd()), accessACLAttribute) // the staging directory may have a default ACL
		}
		if unix.Fsetxattr(int(file.Fd()), accessACLAttribute, acl, 0) != nil {
			permissions &= 0o700 // without the ACL, its mask would become the group's permissions
		}
		return file.Chmod(permissions)
	})
}

// inheritACL applies the default ACL of destination to the file at stagedPath, as a creation there would.
func inheritACL(root *os.Root, stagedPath string, destination *os.Root) {
	acl := readACL(destination, ".", defaultACLAttribute)
	if acl == nil {
		return
	}
	_ = updateRegularFile(root, stagedPath, func(file *os.File, permissions os.FileMode) error {
		setErr := unix.Fsetxattr(int(file.Fd()), accessACLAttribute, acl, 0)
		info, err := file.Stat()
		if err := errors.Join(setErr, err); err != nil {
			return err
		} else if permissions&0o100 == 0 {
			return file.Chmod(info.Mode() &^ 0o111)
		}
		return file.Chmod(info.Mode() | 0o100)
	})
}
