package cli

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// writeOutputFile changes a regular file at path only once writeContent has succeeded.
// It copies into that file, because a rename would lose its owner, its links, a mount and the caller's descriptor.
func writeOutputFile(path string, writeContent func(io.Writer) error) error {
	if previous, err := os.Stat(path); err == nil && previous.Mode().IsRegular() && previous.Size() > 0 {
		spooled, err := createSpoolFile(path)
		if err != nil {
			return err
		}
		defer spooled.Close()
		if err := cmp.Or(os.Remove(spooled.Name()), writeContent(spooled)); err != nil {
			return err
		}
		writeContent = func(output io.Writer) error {
			_, err := spooled.Seek(0, io.SeekStart)
			if err == nil {
				_, err = io.Copy(output, spooled)
			}
			return err
		}
	}
	_, statError := os.Lstat(path)
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	if err = cmp.Or(writeContent(file), file.Close()); err != nil && errors.Is(statError, fs.ErrNotExist) {
		return errors.Join(err, os.Remove(path))
	}
	return err
}

// createSpoolFile prefers the disk of outputPath, because the temporary directory may be small.
func createSpoolFile(outputPath string) (*os.File, error) {
	if target, err := filepath.EvalSymlinks(outputPath); err == nil {
		if file, err := os.CreateTemp(filepath.Dir(target), ".cutlog-"); err == nil {
			return file, nil
		}
	}
	return os.CreateTemp("", "cutlog-")
}
