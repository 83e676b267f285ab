package cli

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

const (
	movedChunkBytes = 1 << 20
	tarBlockBytes   = 512
)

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
	if err != nil {
		return err
	}
	return moveContent(file, previousSize, spooled, size)
}

// truncatableWriter is the part of *os.File that moveContent modifies.
type truncatableWriter interface {
	io.WriterAt
	Truncate(size int64) error
}

// moveContent keeps the first block of file invalid while file mixes two contents, so that tar rejects it after a kill.
func moveContent(file truncatableWriter, previousSize int64, spooled *os.File, size int64) error {
	moveRange := func(start, end int64) error {
		for end > start {
			offset := max(end-movedChunkBytes, start)
			_, err := io.Copy(io.NewOffsetWriter(file, offset), io.NewSectionReader(spooled, offset, end-offset))
			if err = cmp.Or(err, spooled.Truncate(offset)); err != nil {
				return err
			}
			end = offset
		}
		return nil
	}
	if err := moveRange(previousSize, size); err != nil {
		return errors.Join(err, file.Truncate(previousSize))
	}
	overlap := min(previousSize, size)
	firstBlockBytes := min(overlap, tarBlockBytes)
	if _, err := file.WriteAt(bytes.Repeat([]byte{0xff}, int(firstBlockBytes)), 0); err != nil {
		return err
	}
	if err := cmp.Or(moveRange(firstBlockBytes, overlap), file.Truncate(size)); err != nil {
		return err
	}
	return moveRange(0, firstBlockBytes)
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
