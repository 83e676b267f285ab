package cli

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// writeOutputFile replaces the regular file at path only once writeContent has succeeded. A device, a pipe,
// and a file in a read-only directory cannot be replaced, so they are written directly.
func writeOutputFile(path string, writeContent func(io.Writer) error) error {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	previous, err := os.Lstat(path)
	if err != nil || previous.Mode().IsRegular() {
		file, err := os.OpenFile(filepath.Join(filepath.Dir(path), ".cutlog-"+rand.Text()), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
		if err == nil {
			defer os.Remove(file.Name())
			if previous != nil {
				err = file.Chmod(previous.Mode().Perm())
			}
			if err := cmp.Or(err, writeContent(file), file.Close()); err != nil {
				return err
			}
			return os.Rename(file.Name(), path)
		} else if !errors.Is(err, fs.ErrPermission) && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return cmp.Or(writeContent(file), file.Close())
}
