package localfs

import (
	"errors"
	"os"
	"path"
	"syscall"
)

// ExchangeFiles atomically swaps the file at filePath below root with the child name of
// directory. The error matches errors.ErrUnsupported if the file system cannot do that.
func ExchangeFiles(root *os.Root, filePath string, directory *os.Root, name string) error {
	return renameWithFlags(root, filePath, directory, name, renameExchange)
}

// RenameExclusive is like ExchangeFiles, but moves the file, and fails with fs.ErrExist if name exists.
func RenameExclusive(root *os.Root, filePath string, directory *os.Root, name string) error {
	return renameWithFlags(root, filePath, directory, name, renameNoReplace)
}

func renameWithFlags(root *os.Root, filePath string, directory *os.Root, name string, flags uint32) error {
	left, err := root.Open(path.Dir(filePath))
	if err != nil {
		return err
	}
	defer left.Close()
	right, err := directory.Open(".")
	if err != nil {
		return err
	}
	defer right.Close()
	err = renameEntry(int(left.Fd()), path.Base(filePath), int(right.Fd()), name, flags)
	if errors.Is(err, syscall.EINVAL) {
		return errors.ErrUnsupported
	}
	return os.NewSyscallError("rename", err)
}
