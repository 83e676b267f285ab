package logstore

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"

	"github.com/civet-labs/cutlog/internal/platform/disk"
)

// recoverFiles opens the index and scans the files that it does not cover.
func (s *Store) recoverFiles() error {
	if err := s.loadFileList(); err != nil {
		return err
	}
	indexedLengths, err := s.loadIndex()
	// Only damage justifies a rebuild, which reads the whole log.
	if errors.Is(err, ErrUnknownFormat) || disk.IsFullError(err) || errors.Is(err, syscall.EMFILE) {
		return err
	} else if err != nil {
		s.options.Logger.Warn("rebuilding the record index from the log files", "error", err)
		indexedLengths = nil
		if err := s.resetIndex(); err != nil {
			return err
		}
	}
	for _, file := range s.files {
		if length, indexed := indexedLengths[file.fileID]; indexed {
			file.length.Store(length)
			continue
		}
		table, err := s.recoverFile(file)
		if err != nil {
			return err
		}
		s.tables = append(slices.Clip(s.tables), table)
		s.queueCheckpoint(table)
		// A crash leaves each appender's file and one that was being indexed. More is a rebuild.
		if len(s.tables) > 3 {
			if err := s.writeCheckpoints(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Store) createLogDirectory() error {
	if s.hasLogDirectory.Load() {
		return nil
	}
	err := s.options.FS.MkdirAll(s.getLogDirectory(), 0o700)
	if err == nil {
		err = disk.SyncDirectory(s.options.FS, s.options.Directory)
	}
	s.hasLogDirectory.Store(err == nil)
	return err
}

func (s *Store) loadFileList() error {
	fs := s.options.FS
	if err := s.createLogDirectory(); err != nil {
		if _, statError := fs.Stat(s.getLogDirectory()); disk.IsFullError(err) && errors.Is(statError, os.ErrNotExist) {
			return nil // createFile tries again
		}
		return err
	}
	// A killed process may have created names that it did not flush.
	if err := disk.SyncDirectory(fs, s.getLogDirectory()); err != nil {
		return err
	}
	names, err := fs.List(s.getLogDirectory())
	slices.Sort(names)
	for _, name := range names {
		id, valid := parseFileName(name)
		if !valid {
			continue
		}
		if findFile(s.files, id.number) != nil {
			return fmt.Errorf("two log files have the number %d, so the directory mixes two copies of the store", id.number)
		}
		s.files = append(s.files, &logFile{fileID: id})
	}
	return err
}

// loadIndex opens the index, and checks that every file that it covers is still there.
func (s *Store) loadIndex() (map[fileID]int64, error) {
	if err := s.reopenIndex(); err != nil {
		return nil, err
	}
	lengths, err := s.index.listFiles()
	if err != nil {
		return nil, err
	}
	for id, length := range lengths {
		info, err := s.options.FS.Stat(s.getFilePath(id))
		if err != nil {
			return nil, err
		}
		if info.Size() < length {
			return nil, fmt.Errorf("log file %s has %d bytes, the index expects %d", id.getName(), info.Size(), length)
		}
	}
	return lengths, nil
}

// recoverFile scans a file that no appender is writing.
func (s *Store) recoverFile(file *logFile) (*fileTable, error) {
	input, err := s.options.FS.OpenReadWrite(s.getFilePath(file.fileID), "")
	if err != nil {
		return nil, err
	}
	defer input.Close()
	// After a process kill, the page cache may hold entries that were never flushed.
	if err := input.SyncData(); err != nil {
		return nil, fmt.Errorf("flush log file %s: %w", file.getName(), err)
	}
	// After a failed flush, it may hold clean pages that the disk lacks.
	dropCachedPages(input)
	info, err := input.Stat()
	if err != nil {
		return nil, err
	}
	result, err := scanFile(input, file.salt, info.Size())
	if err != nil {
		return nil, fmt.Errorf("scan log file %s: %w", file.getName(), err)
	}
	if result.dropTornTail(); len(result.gaps) > 0 {
		s.options.Logger.Warn("a log file is damaged; peers will supply its missing records",
			"file", file.getName(), "offset", result.gaps[0].offset)
	}
	table := newFileTable(file)
	table.addLocations(result.entries)
	return table, nil
}
