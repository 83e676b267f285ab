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
	err = exchangeEntries(int(left.Fd()), path.Base(filePath), int(right.Fd()), name)
	if errors.Is(err, syscall.EINVAL) {
		return errors.ErrUnsupported
	}
	return os.NewSyscallError("exchange", err)
}
