package localfs

import (
	"encoding/binary"
	"errors"
	"os"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

const accessACLAttribute, defaultACLAttribute = "system.posix_acl_access", "system.posix_acl_default"

// An ACL attribute is a header followed by entries: a 16-bit tag, 16-bit permissions and a 32-bit ID, all little-endian.
const (
	aclHeaderBytes, aclEntryBytes, aclPermissionsOffset  = 4, 8, 2
	aclTagNamedUser, aclTagOwningGroup, aclTagNamedGroup = 0x02, 0x04, 0x08
)

// restrictOwningGroup limits the owning group's entry in acl to allowedBits.
func restrictOwningGroup(acl []byte, allowedBits byte) {
	for entry := range slices.Chunk(acl[aclHeaderBytes:], aclEntryBytes) {
		if binary.LittleEndian.Uint16(entry) == aclTagOwningGroup {
			entry[aclPermissionsOffset] &= allowedBits
		}
	}
}

// flattenACL reduces permissions, whose group bits are the mask, so that no user gains access when acl is dropped.
func flattenACL(acl []byte, permissions os.FileMode) os.FileMode {
	mask := permissions >> 3 & 0o7
	for entry := range slices.Chunk(acl[aclHeaderBytes:], aclEntryBytes) {
		switch granted := os.FileMode(entry[aclPermissionsOffset]) & mask; binary.LittleEndian.Uint16(entry) {
		case aclTagNamedUser:
			permissions &= 0o700 | granted<<3 | granted
		case aclTagOwningGroup:
			permissions &= 0o707 | granted<<3
		case aclTagNamedGroup:
			permissions &= 0o770 | granted
		}
	}
	return permissions
}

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

func readDefaultACL(root *os.Root, path string) []byte {
	return readACL(root, path, defaultACLAttribute)
}

// updateRegularFile calls update only if path is a regular file, because opening a symlink would follow it.
func updateRegularFile(root *os.Root, path string, update func(*os.File, os.FileInfo) error) error {
	info, err := root.Lstat(path)
	if err != nil || !info.Mode().IsRegular() {
		return err
	}
	file, err := root.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(update(file, info), file.Close())
}

// CopyACL gives the file at stagedPath the POSIX ACL of the regular file at replacedPath, and keeps its owner's execute bit.
// Like copyPermissions, it ignores errors.
func CopyACL(root *os.Root, replacedPath, stagedPath string) {
	acl := readACL(root, replacedPath, accessACLAttribute)
	_ = updateRegularFile(root, stagedPath, func(file *os.File, staged os.FileInfo) error {
		if acl == nil {
			return unix.Fremovexattr(int(file.Fd()), accessACLAttribute) // the staging directory may have a default ACL
		}
		replaced, err := root.Lstat(replacedPath)
		if err != nil || !replaced.Mode().IsRegular() {
			return err
		}
		permissions := derivePermissions(replaced, GetMode(staged))
		if staged.Sys().(*syscall.Stat_t).Gid != replaced.Sys().(*syscall.Stat_t).Gid {
			restrictOwningGroup(acl, byte(permissions&0o007)) // another group gets no more access than everybody
		}
		// The call fails if acl names an ID that the user namespace does not map.
		if unix.Fsetxattr(int(file.Fd()), accessACLAttribute, acl, 0) != nil {
			_ = unix.Fremovexattr(int(file.Fd()), accessACLAttribute)
			permissions = flattenACL(acl, permissions)
		}
		return file.Chmod(permissions)
	})
}

// inheritACL applies the default ACL of destination to the file at stagedPath, as a creation there would.
func inheritACL(root *os.Root, stagedPath string, destination *os.Root) {
	acl := readDefaultACL(destination, ".")
	if acl == nil {
		return
	}
	_ = updateRegularFile(root, stagedPath, func(file *os.File, staged os.FileInfo) error {
		setErr := unix.Fsetxattr(int(file.Fd()), accessACLAttribute, acl, 0)
		info, err := file.Stat()
		if err := errors.Join(setErr, err); err != nil {
			return err
		} else if staged.Mode()&0o100 == 0 {
			return file.Chmod(info.Mode() &^ 0o111)
		}
		return file.Chmod(info.Mode() | 0o100)
	})
}
