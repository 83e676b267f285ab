package logstore

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/civet-labs/cutlog/internal/platform/disk"
	"github.com/civet-labs/cutlog/internal/protocol"
)

const rewriteFileName = "rewrite.tmp"

// purgeRecords removes every covered record from the disk. The appenders write no further ones.
func (s *Store) purgeRecords(ctx context.Context) error {
	fs, floors := s.options.FS, s.GetFloors()
	temporaryPath := fs.PathJoin(s.getLogDirectory(), rewriteFileName)
	// A crash may have left the temporary file.
	if err := errors.Join(s.small.awaitFinishedFile(ctx), s.large.awaitFinishedFile(ctx), fs.RemoveAll(temporaryPath)); err != nil {
		return err
	}
	if err := s.trimFiles(ctx, func() bool { return true }); err != nil {
		return err
	}
	// Even a file without a covered record may have the bytes of one in a torn tail.
	for _, file := range s.listFinishedFiles() {
		if err := errors.Join(s.rewriteFile(file, temporaryPath), ctx.Err()); err != nil {
			return errors.Join(err, fs.RemoveAll(temporaryPath))
		}
	}
	if err := disk.SyncDirectory(fs, s.getLogDirectory()); err != nil {
		return err
	}
	return s.writeFloors(&floorsFile{*floors, floors.CollectedGeneration})
}

// rewriteFile replaces file with its uncovered records. It keeps the file's number, so a concurrent replacement of a record still wins.
func (s *Store) rewriteFile(file *logFile, temporaryPath string) error {
	table, err := s.copyUncoveredRecords(file, temporaryPath)
	if err != nil {
		return err
	} else if !s.canWriteIndex() {
		return syscall.ENOSPC
	}
	// Without this row, a start scans whichever version of the file it finds.
	if err := errors.Join(s.index.db.Delete(makeFileKey(fileRowTag, file.number), pebble.NoSync), s.awaitIndexFlush()); err != nil {
		return err
	}
	s.indexMutex.Lock()
	file.isTrimmed.Store(true)
	if err = s.options.FS.Rename(temporaryPath, s.getFilePath(file.fileID)); err == nil {
		s.replaceFile(file, table)
		s.descriptors.dropFile(file.fileID)
	}
	file.isTrimmed.Store(err == nil)
	s.indexMutex.Unlock()
	if err = errors.Join(err, disk.SyncDirectory(s.options.FS, s.getLogDirectory())); err == nil {
		s.queueCheckpoint(table) // only now, or the index could describe a version that a crash loses
	}
	return err
}

func (s *Store) copyUncoveredRecords(file *logFile, path string) (*fileTable, error) {
	summary, isIncomplete, err := s.loadSummary(file)
	if err != nil {
		return nil, err
	} else if isIncomplete {
		return nil, fmt.Errorf("log file %s has unreadable blocks; it stays until a checkpoint covers every segment from before "+
			"the first start of this server after the file was written", file.getName())
	}
	output, err := s.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	defer output.Close()
	writer := &appender{store: s, large: true, output: output, table: newFileTable(&logFile{fileID: file.fileID})}
	writer.writeFileHeader()
	for _, held := range summary {
		coveredLast := min(s.GetFloors().FindFloor(held.segment).Last, held.Last)
		for sequence := max(held.First, coveredLast+1); sequence <= held.Last; sequence++ {
			record, err := s.readFromFile(file, held.segment, sequence)
			if err == nil {
				// Each entry is a batch of its own, because the file has no torn tail.
				err = writer.writeEntry(&Entry{Segment: held.segment, Record: record}, writer.offset)
			}
			// A damaged record delays the purge until it is repaired or covered.
			if err != nil && !errors.Is(err, ErrNotHeld) {
				return nil, err
			}
		}
	}
	writer.table.addLocations(writer.locations)
	return writer.table, errors.Join(writer.writeBuffer(), output.Sync())
}

// readFromFile returns ErrNotHeld unless file has the record's newest copy.
func (s *Store) readFromFile(file *logFile, segment protocol.SegmentID, sequence uint64) (protocol.Record, error) {
	reader := s.NewReader()
	defer reader.Close()
	if found, err := reader.locateRecord(recordID{segment, sequence}); err == nil && found.file != file {
		return protocol.Record{}, ErrNotHeld
	}
	return reader.ReadRecord(segment, sequence)
}
