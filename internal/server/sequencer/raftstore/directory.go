package raftstore

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/civet-labs/cutlog/internal/platform/disk"
)

// Directory is the directory of a DiskStorage.
type directory struct {
	fs   vfs.FS
	path string
}

func (d directory) getPath(prefix string, number uint64) string {
	return d.fs.PathJoin(d.path, fmt.Sprintf("%s%08d", prefix, number))
}

// listNumbers returns, in ascending order, the numbers of the names that start with prefix.
func (d directory) listNumbers(prefix string) (numbers []uint64, err error) {
	names, err := d.fs.List(d.path)
	for _, name := range names {
		digits, hasPrefix := strings.CutPrefix(name, prefix)
		if number, err := strconv.ParseUint(digits, 10, 64); hasPrefix && err == nil {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

func (d directory) getParent() directory { return directory{d.fs, d.fs.PathDir(d.path)} }

func (d directory) sync() error { return disk.SyncDirectory(d.fs, d.path) }

func (d directory) readLog() (*recoveredLog, error) {
	numbers, err := d.listNumbers(logFilePrefix)
	if err != nil {
		return nil, err
	}
	recovered := new(recoveredLog)
	for _, number := range numbers {
		path := d.getPath(logFilePrefix, number)
		data, err := d.readFile(path)
		if err == nil {
			err = recovered.replayFile(number, data)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return recovered, nil
}

func (d directory) readFile(path string) ([]byte, error) {
	file, err := d.fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data := make([]byte, info.Size())
	_, err = io.ReadFull(file, data)
	return data, err
}

// createLogFile returns a flushed file of size zeros.
func (d directory) createLogFile(number uint64, size int) (vfs.File, error) {
	file, err := d.fs.Create(d.getPath(logFilePrefix, number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	// After one large write, each later flush costs about 20 µs more CPU.
	zeros := make([]byte, 4096)
	for offset := 0; offset < size && err == nil; offset += len(zeros) {
		_, err = file.WriteAt(zeros, int64(offset))
	}
	if err = errors.Join(err, file.Sync(), d.sync()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// deleteLogFiles flushes each deletion before the next, so that a crash leaves no gap in the sequences.
func (d directory) deleteLogFiles(files []logFile) error {
	for _, file := range files {
		if err := errors.Join(d.fs.Remove(d.getPath(logFilePrefix, file.number)), d.sync()); err != nil {
			return err
		}
	}
	return nil
}
