package localfs

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"
)

// ReferenceProbe finds out whether any process, in any PID namespace, has a file on overlayfs open or mapped.
// A reference to a file pins its directory, and inotify reports a directory's deletion only when
// nothing pins it. The zero value is ready, and is safe for concurrent use.
type ReferenceProbe struct {
	mutex sync.Mutex
	// descriptor is the inotify instance, if isOpen. It is shared, because closing one takes milliseconds.
	descriptor int
	isOpen     bool
}

// Close releases the inotify instance.
func (p *ReferenceProbe) Close() {
	if p.isOpen {
		unix.Close(p.descriptor)
		p.isOpen = false
	}
}

// SupportsReferenceProbe reports whether root is on overlayfs.
func SupportsReferenceProbe(root *os.Root) (bool, error) {
	fileSystemType, err := getFileSystemType(root)
	return fileSystemType == unix.OVERLAYFS_SUPER_MAGIC, err
}

// IsReferenced fails with errors.ErrUnsupported on other file systems. It moves the file at filePath through the new
// directory scratchPath to a new link at targetPath. A reference stays with the old link, so it is reported only once.
func (p *ReferenceProbe) IsReferenced(root *os.Root, filePath, scratchPath, targetPath string) (bool, error) {
	if isSupported, err := SupportsReferenceProbe(root); err != nil || !isSupported {
		return false, cmp.Or(err, errors.ErrUnsupported)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err := root.Mkdir(scratchPath, 0o777); err != nil {
		return false, err
	}
	watch, err := p.watchDeletion(root, scratchPath)
	movedPath := scratchPath + "/" + path.Base(filePath)
	if err == nil {
		err = root.Rename(filePath, movedPath)
	}
	if err == nil {
		err = root.Link(movedPath, targetPath)
	}
	if err == nil {
		err = root.Remove(movedPath)
	}
	if err := cmp.Or(err, RemoveDirectory(root, scratchPath)); err != nil {
		return false, err
	}
	// The kernel removes the watch when it reports the deletion.
	if _, err = unix.InotifyRmWatch(p.descriptor, uint32(watch)); errors.Is(err, unix.EINVAL) {
		return false, nil
	}
	return true, os.NewSyscallError("inotify_rm_watch", err)
}

func (p *ReferenceProbe) watchDeletion(root *os.Root, directoryPath string) (watch int, err error) {
	if !p.isOpen {
		if p.descriptor, err = unix.InotifyInit1(unix.IN_CLOEXEC); err != nil {
			return 0, fmt.Errorf("%w: inotify_init1: %w", ErrProbeUnavailable, err)
		}
		p.isOpen = true
	}
	if watch, err = unix.InotifyAddWatch(p.descriptor, filepath.Join(root.Name(), directoryPath), unix.IN_DELETE_SELF); err != nil {
		return 0, fmt.Errorf("%w: inotify_add_watch: %w", ErrProbeUnavailable, err)
	}
	return watch, nil
}
