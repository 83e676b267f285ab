// Package localfs accesses the files below a directory without following symlinks.
//
// os.Root confines access to the directory, but follows the symlinks that stay
// inside it. This package therefore passes it one verified component at a time.
package localfs

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path"
	"path/filepath"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/civet-labs/cutlog/internal/model/change"
)

// StateDirectory holds a checkout's own state.
const StateDirectory = ".cutlog"

// NotDirectoryError reports a file or a symlink where a directory is needed.
type NotDirectoryError struct {
	Name string
}

func (e *NotDirectoryError) Error() string {
	return fmt.Sprintf("its parent %q is not a directory", e.Name)
}

// IsAbsent reports whether err means that no file exists at the path.
func IsAbsent(err error) bool {
	_, isObstructed := errors.AsType[*NotDirectoryError](err)
	return isObstructed || errors.Is(err, fs.ErrNotExist)
}

// JoinPath returns the path of name in directory, which is "" for the root.
func JoinPath(directory, name string) string {
	if directory == "" {
		return name
	}
	return directory + "/" + name
}

// GetParentPath returns "" for a child of the root.
func GetParentPath(path string) string { return path[:max(strings.LastIndexByte(path, '/'), 0)] }

// ResolveDirectory returns the absolute path of directory, without symlinks.
func ResolveDirectory(directory string) (string, error) {
	absolute, err := filepath.Abs(directory)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(absolute)
}

const descriptorDirectory = "/proc/self/fd/"

// GetDescriptorPath returns a path by which this process reaches file on Linux, also if it is deleted or is hidden by a mount.
func GetDescriptorPath(file *os.File) string { return fmt.Sprint(descriptorDirectory, file.Fd()) }

// ResolveRootName is ResolveDirectory for the name of root. It does not walk the
// target of a GetDescriptorPath, which would deadlock the process that serves a mount on the way.
func ResolveRootName(root *os.Root) (string, error) {
	if strings.HasPrefix(root.Name(), descriptorDirectory) {
		return os.Readlink(root.Name())
	}
	return ResolveDirectory(root.Name())
}

// HasPath does not follow a symlink at path.
func HasPath(root *os.Root, path string) bool {
	_, err := root.Lstat(path)
	return err == nil
}

// IsDirectory does not follow a symlink at path.
func IsDirectory(root *os.Root, path string) bool {
	info, err := root.Lstat(path)
	return err == nil && info.IsDir()
}

// AddAncestors returns the set of paths and of the directories above them, up to ".".
func AddAncestors(paths iter.Seq[string]) map[string]bool {
	isListed := map[string]bool{}
	for current := range paths {
		for ; !isListed[current]; current = path.Dir(current) {
			isListed[current] = true
		}
	}
	return isListed
}

// GetMode returns the mode of a regular file or a symlink, and 0 for anything else.
func GetMode(info fs.FileInfo) change.Mode {
	switch mode := info.Mode(); {
	case mode&fs.ModeSymlink != 0:
		return change.ModeSymlink
	case !mode.IsRegular():
		return 0
	case mode&0o100 != 0:
		return change.ModeExecutable
	default:
		return change.ModeFile
	}
}

func checkSameFile(name string, expected fs.FileInfo, opened fs.FileInfo, err error) error {
	if err == nil && !os.SameFile(expected, opened) {
		return fmt.Errorf("%q was replaced while it was being opened; run the command again", name)
	}
	return err
}

// OpenDirectory opens the direct child name of parent.
func OpenDirectory(parent *os.Root, name string) (*os.Root, error) {
	info, err := parent.Lstat(name)
	if err != nil {
		return nil, err
	}
	if !info.IsDir() {
		return nil, &NotDirectoryError{name}
	}
	directory, err := parent.OpenRoot(name)
	if err != nil {
		return nil, err
	}
	opened, err := directory.Lstat(".")
	if err := checkSameFile(name, info, opened, err); err != nil {
		directory.Close()
		return nil, err
	}
	return directory, nil
}

// ListNames returns the names in directory, in no particular order.
func ListNames(directory *os.Root) ([]string, error) {
	file, err := directory.Open(".")
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return file.Readdirnames(-1)
}

// ReadContent returns the content of the regular file, or the target of the
// symlink, that directory.Lstat(name) described as info.
func ReadContent(directory *os.Root, name string, info fs.FileInfo) ([]byte, error) {
	if GetMode(info) == change.ModeSymlink {
		target, err := directory.Readlink(name)
		return []byte(target), err
	}
	if err := change.CheckLimit("file size in bytes", info.Size(), change.MaxFileBytes); err != nil {
		return nil, err
	}
	file, err := directory.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	opened, err := file.Stat()
	if err := checkSameFile(name, info, opened, err); err != nil {
		return nil, err
	}
	waitForWrite(file)
	content := bytes.NewBuffer(make([]byte, 0, info.Size()+bytes.MinRead))
	_, err = content.ReadFrom(io.NewSectionReader(file, 0, change.MaxFileBytes+1))
	return content.Bytes(), err
}

// ReadRegularFile returns nil if the child name of directory is absent or is not a regular file.
func ReadRegularFile(directory *os.Root, name string) ([]byte, error) {
	info, err := directory.Lstat(name)
	if IsAbsent(err) || err == nil && !info.Mode().IsRegular() {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return ReadContent(directory, name, info)
}

// CreateFile creates a regular file, a symlink, or a submodule's empty directory.
// It fails with fs.ErrExist if name exists, even as a dangling symlink.
func CreateFile(directory *os.Root, name string, mode change.Mode, content []byte) error {
	return CreateReplacement(directory, name, mode, content, nil)
}

// CreateReplacement is CreateFile, but keeps the permissions and the owner of replaced if both files are regular. replaced may be nil.
func CreateReplacement(directory *os.Root, name string, mode change.Mode, content []byte, replaced fs.FileInfo) error {
	permissions := fs.FileMode(0o666)
	switch mode {
	case change.ModeSymlink:
		return inheritOwner(directory, name, directory.Symlink(string(content), name))
	case change.ModeSubmodule:
		return inheritOwner(directory, name, directory.Mkdir(name, 0o777))
	case change.ModeExecutable:
		permissions = 0o777
	}
	keepsPermissions := replaced != nil && replaced.Mode().IsRegular()
	if keepsPermissions {
		permissions &= 0o700
	}
	// O_NONBLOCK has no effect on a regular file, and saves the runtime four fcntl calls.
	file, err := directory.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL|syscall.O_NONBLOCK, permissions)
	if err := inheritOwner(directory, name, err); err != nil {
		return err
	}
	if keepsPermissions {
		copyPermissions(file, mode, replaced)
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Close())
}

// CreateDirectories creates the directory at path below root, and its missing parents.
func CreateDirectories(root *os.Root, path string) error {
	cursor := NewCursor(root)
	defer cursor.Close()
	_, _, err := cursor.CreateParent(path + "/.")
	return err
}

// RemoveDirectory removes an empty directory below root. Unlike root.Remove, it never removes a file.
func RemoveDirectory(root *os.Root, directoryPath string) error {
	parent, err := root.Open(path.Dir(directoryPath))
	if err != nil {
		return err
	}
	defer parent.Close()
	return os.NewSyscallError("rmdir", unix.Unlinkat(int(parent.Fd()), path.Base(directoryPath), unix.AT_REMOVEDIR))
}

// maxOpenDirectories bounds the descriptors of a Cursor. A path can have 2,048 components.
const maxOpenDirectories = 16

// Cursor keeps the parents of the last path open, so that sorted paths cost few
// system calls. It is not safe for concurrent use.
type Cursor struct {
	// directories[0] is the root, and directories[index+1] is its descendant names[:index+1], or nil if that has been closed.
	directories []*os.Root
	names       []string
}

// NewCursor returns a Cursor below root, which it does not close.
func NewCursor(root *os.Root) *Cursor { return &Cursor{directories: []*os.Root{root}} }

// Close closes the directories that c opened.
func (c *Cursor) Close() { c.closeBelow(0) }

func (c *Cursor) closeBelow(depth int) {
	for _, directory := range c.directories[depth+1:] {
		if directory != nil {
			directory.Close()
		}
	}
	c.directories, c.names = c.directories[:depth+1], c.names[:depth]
}

// OpenParent returns the directory that holds path, valid until the next call, and the last component of path.
func (c *Cursor) OpenParent(path string) (*os.Root, string, error) {
	return c.walkToParent(path, OpenDirectory)
}

// CreateParent is OpenParent, but creates missing directories.
func (c *Cursor) CreateParent(path string) (*os.Root, string, error) {
	return c.walkToParent(path, func(parent *os.Root, name string) (*os.Root, error) {
		directory, err := OpenDirectory(parent, name)
		if !errors.Is(err, fs.ErrNotExist) {
			return directory, err
		}
		if err := inheritOwner(parent, name, parent.Mkdir(name, 0o777)); err != nil && !errors.Is(err, fs.ErrExist) {
			return nil, err
		}
		return OpenDirectory(parent, name)
	})
}

func (c *Cursor) walkToParent(path string, openDirectory func(*os.Root, string) (*os.Root, error)) (*os.Root, string, error) {
	components := strings.Split(path, "/")
	parentDepth, depth := len(components)-1, 0
	for depth < min(parentDepth, len(c.names)) && c.names[depth] == components[depth] {
		depth++
	}
	if c.directories[depth] == nil {
		depth = 0
	}
	for ; depth < parentDepth; depth++ {
		c.closeBelow(depth)
		directory, err := openDirectory(c.directories[depth], components[depth])
		if err != nil {
			return nil, "", err
		}
		c.directories, c.names = append(c.directories, directory), append(c.names, components[depth])
		if index := depth + 1 - maxOpenDirectories; index > 0 && c.directories[index] != nil {
			c.directories[index].Close()
			c.directories[index] = nil
		}
	}
	return c.directories[parentDepth], components[parentDepth], nil
}

// OpenDirectory returns the directory at path, which is "" for the root. It is valid until the next call.
func (c *Cursor) OpenDirectory(path string) (*os.Root, error) {
	directory, _, err := c.OpenParent(JoinPath(path, "."))
	return directory, err
}

// ReadRegularFile returns nil if path is absent or is not a regular file.
func (c *Cursor) ReadRegularFile(path string) ([]byte, error) {
	directory, name, err := c.OpenParent(path)
	if IsAbsent(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return ReadRegularFile(directory, name)
}

// ReadFile returns the metadata and the content of the regular file or symlink at path.
func (c *Cursor) ReadFile(path string) (fs.FileInfo, []byte, error) {
	directory, name, err := c.OpenParent(path)
	if err != nil {
		return nil, nil, err
	}
	info, err := directory.Lstat(name)
	if err != nil {
		return nil, nil, err
	}
	if GetMode(info) == 0 {
		return nil, nil, fmt.Errorf("%q is not a regular file or a symlink", name)
	}
	content, err := ReadContent(directory, name, info)
	return info, content, err
}
