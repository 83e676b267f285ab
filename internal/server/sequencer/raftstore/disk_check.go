package raftstore

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/civet-labs/cutlog/internal/platform/disk"
)

// checkLastFrame returns errDamaged unless source has the last frame that was written to f.
func (f *logFile) checkLastFrame(source io.ReaderAt) error {
	var header [frameHeaderBytes]byte
	if f.lastHeader == header {
		return nil
	}
	if _, err := source.ReadAt(header[:], f.lastOffset); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if header != f.lastHeader {
		return fmt.Errorf("%w: Raft log file %d lacks its frame at offset %d: %w", errDamaged, f.number, f.lastOffset, disk.ErrFileLost)
	}
	return nil
}

// checkLogFile is checkLastFrame for the file that a restart would read.
func (d directory) checkLogFile(expected logFile) error {
	file, err := d.fs.Open(d.getPath(logFilePrefix, expected.number))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return expected.checkLastFrame(bytes.NewReader(nil))
	case disk.IsProcessLimitError(err):
		return nil
	case err != nil:
		return err
	}
	defer file.Close()
	return expected.checkLastFrame(file)
}

// checkCurrentFile fails if the open file is not in the directory. That is damage only if frames are lost.
func (l *diskLog) checkCurrentFile() error {
	opened, err := l.file.Stat()
	if err != nil {
		return err
	}
	if err := disk.CheckOpenFile(l.directory.fs, l.directory.getPath(logFilePrefix, l.getLastNumber()), opened, 0); err != nil {
		return cmp.Or(l.directory.checkLogFile(l.files[len(l.files)-1]), err)
	}
	return nil
}

// startFileCheck verifies that a restart would find the state that this node votes with.
// The goroutine that writes records calls it.
func (s *DiskStorage) startFileCheck() error {
	// As a task, the check is ordered with the deletions of detached files.
	files := slices.Clone(s.log.files)
	s.RunTask(func() error {
		return errors.Join(s.directory.checkLogFiles(files),
			s.readStore(func(current *diskStore) error { return current.files.CheckFiles(current.database) }))
	}, nil)
	return s.log.checkCurrentFile()
}

func (d directory) checkLogFiles(files []logFile) error {
	for _, file := range files {
		if err := d.checkLogFile(file); err != nil {
			return err
		}
	}
	numbers, err := d.listNumbers(logFilePrefix)
	if disk.IsProcessLimitError(err) {
		return nil
	}
	// The file after the last is created ahead of its use.
	first, last := files[0].number, files[len(files)-1].number+1
	if len(numbers) > 0 && (numbers[0] < first || slices.Max(numbers) > last) {
		return fmt.Errorf("%s has the Raft log files %v, expected at most %d to %d: another process added files", d.path, numbers, first, last)
	}
	return err
}
