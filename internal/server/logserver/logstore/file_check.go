package logstore

import (
	"context"
	"time"

	"github.com/civet-labs/cutlog/internal/platform/disk"
)

// runFileChecks finds deleted and truncated files long before the scrub reaches them.
func (s *Store) runFileChecks(ctx context.Context) error {
	// reportedSizes has the size at which each lost file was reported.
	reportedSizes := map[*logFile]int64{}
	for {
		select {
		case <-time.After(disk.FileCheckInterval):
		case <-ctx.Done():
			return nil
		}
		s.checkLogFiles(reportedSizes)
		s.checkIndexFiles()
	}
}

func (s *Store) checkLogFiles(reportedSizes map[*logFile]int64) {
	gaps := map[uint32][]extent{}
	files, _ := s.listFiles()
	for _, file := range files {
		length, size := file.length.Load(), int64(0)
		if info, err := s.options.FS.Stat(s.getFilePath(file.fileID)); err == nil {
			size = info.Size()
		} else if !disk.IsLossError(err) {
			continue
		}
		if file.isTrimmed.Load() {
			continue
		}
		if reportedSize, isReported := reportedSizes[file]; size < length && (!isReported || size < reportedSize) {
			s.options.Logger.Error("a log file was deleted or truncated", "file", file.getName(), "size", size, "expected_size", length)
			s.descriptors.dropFile(file.fileID)
			reportedSizes[file], gaps[file.number] = size, []extent{{uint32(size), uint32(length - size)}}
		}
	}
	if len(gaps) > 0 {
		s.verifyRecords(gaps)
	}
}

func (s *Store) checkIndexFiles() {
	s.indexMutex.RLock()
	defer s.indexMutex.RUnlock()
	if s.index != nil && !s.index.isReadOnly {
		s.reportIndexError(s.index.files.CheckFiles(s.index.db))
	}
}
