package cli

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

const movedChunkBytes = 1 << 20

// writeOutputFile changes a regular file at path only if writeContent succeeds.
// It writes into that file, because a rename would lose its owner, its links, a mount and the caller's descriptor.
func writeOutputFile(path string, writeContent func(io.Writer) error) error {
	_, statError := os.Lstat(path)
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o666) // with O_RDWR, a FIFO would not wait for its reader
	if err != nil {
		return err
	}
	previous, err := file.Stat()
	switch {
	case err != nil:
	case !previous.Mode().IsRegular():
		err = writeContent(file)
	case previous.Size() > 0:
		err = replaceContent(file, previous.Size(), writeContent)
	default:
		if err = writeContent(file); err != nil {
			err = errors.Join(err, file.Truncate(0))
		}
	}
	if err = cmp.Or(err, file.Close()); err != nil && errors.Is(statError, fs.ErrNotExist) {
		return errors.Join(err, os.Remove(path))
	}
	return err
}

// replaceContent spools the content, and then moves it to file from its end. The disk so holds it only once,
// and a disk that is full refuses it before a previous byte is overwritten.
func replaceContent(file *os.File, previousSize int64, writeContent func(io.Writer) error) error {
	spooled, err := createSpoolFile(file.Name())
	if err != nil {
		return err
	}
	defer spooled.Close()
	if err := cmp.Or(os.Remove(spooled.Name()), writeContent(spooled)); err != nil {
		return err
	}
	size, err := spooled.Seek(0, io.SeekEnd)
	for end := size; end > 0 && err == nil; {
		start, isGrowing := max(end-movedChunkBytes, 0), end > previousSize
		if isGrowing {
			start = max(start, previousSize)
		}
		_, err = io.Copy(io.NewOffsetWriter(file, start), io.NewSectionReader(spooled, start, end-start))
		if err = cmp.Or(err, spooled.Truncate(start)); err != nil && isGrowing {
			return errors.Join(err, file.Truncate(previousSize))
		}
		end = start
	}
	if err != nil {
		return err
	}
	return file.Truncate(size)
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
