package raftstore

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/civet-labs/cutlog/internal/platform/disk"
)

// diskLog appends frames to the log files. One goroutine uses it.
type diskLog struct {
	directory directory
	// files lists the files in use; the last is open as file.
	files        []logFile
	file         vfs.File
	offset       int64
	lastSequence uint64
	buffer       []byte
	// next delivers the following file, which is created in the background.
	next chan createdFile
}

type createdFile struct {
	file vfs.File
	err  error
}

// openDiskLog continues recovered in a new file, so that a torn frame is never overwritten.
func openDiskLog(d directory, recovered *recoveredLog) (*diskLog, error) {
	l := &diskLog{directory: d, files: recovered.files[:recovered.usedFileCount], lastSequence: recovered.lastSequence}
	for _, unused := range recovered.files[recovered.usedFileCount:] {
		if err := d.fs.Remove(d.getPath(logFilePrefix, unused.number)); err != nil {
			return nil, err
		}
	}
	if len(l.files) > 0 {
		// The last frame may be only in the page cache. A flush does not suffice: after a failed one, Linux marks the pages clean.
		if err := disk.ReplaceFile(d.fs, d.getPath(logFilePrefix, l.getLastNumber()), recovered.lastFileData); err != nil {
			return nil, err
		}
	}
	l.prepareNextFile()
	return l, l.switchFile()
}

func (l *diskLog) getLastNumber() uint64 {
	if len(l.files) == 0 {
		return 0
	}
	return l.files[len(l.files)-1].number
}

func (l *diskLog) prepareNextFile() {
	next, number := make(chan createdFile, 1), l.getLastNumber()+1
	l.next = next
	go func() {
		file, err := l.directory.createLogFile(number, logFileBytes)
		next <- createdFile{file, err}
	}()
}

func (l *diskLog) switchFile() error {
	created := <-l.next
	l.next = nil
	if created.err != nil {
		return fmt.Errorf("create a Raft log file: %w", created.err)
	}
	previous := l.file
	l.files = append(l.files, logFile{number: l.getLastNumber() + 1})
	l.file, l.offset = created.file, 0
	if previous == nil {
		return nil
	}
	return previous.Close()
}

// writeFrame writes and flushes records. The last frame of a file may extend it.
func (l *diskLog) writeFrame(records []queuedRecord) error {
	if l.offset >= logFileBytes {
		if err := l.switchFile(); err != nil {
			return err
		}
	}
	l.lastSequence++
	l.buffer = encodeFrame(l.buffer, l.lastSequence, records)
	current := &l.files[len(l.files)-1]
	for _, queued := range records {
		current.highestIndex = max(current.highestIndex, queued.record.GetLastEntry().Index)
	}
	if _, err := l.file.WriteAt(l.buffer, l.offset); err != nil {
		return fmt.Errorf("write the Raft log: %w", err)
	}
	if err := l.file.SyncData(); err != nil {
		return fmt.Errorf("flush the Raft log: %w", err)
	}
	previous := *current
	current.lastHeader, current.lastOffset = [frameHeaderBytes]byte(l.buffer), l.offset
	// An older copy that was written over the file has the same inode, but lacks the previous frame.
	if err := cmp.Or(l.checkCurrentFile(), previous.checkLastFrame(l.file)); err != nil {
		return err
	}
	l.offset += int64(len(l.buffer))
	if l.offset >= logFileBytes/2 && l.next == nil {
		l.prepareNextFile()
	}
	return nil
}

// detachFiles forgets and returns the oldest files that hold only entries before index.
func (l *diskLog) detachFiles(index uint64) []logFile {
	count := 0
	for count < len(l.files)-1 && l.files[count].highestIndex < index {
		count++
	}
	detached := l.files[:count]
	l.files = l.files[count:]
	return detached
}

func (l *diskLog) close() error {
	err := l.file.Close()
	if l.next != nil {
		if created := <-l.next; created.err == nil {
			err = errors.Join(err, created.file.Close())
		}
	}
	return err
}
