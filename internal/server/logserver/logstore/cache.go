package logstore

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/civet-labs/cutlog/internal/platform/disk"
)

func dropCachedPages(file vfs.File) { disk.DropCachedRange(file, 0, 0) }

// limitPageCache counts a finished file as cached, and drops the oldest ones beyond Options.CachedBytes.
// Each is dropped once, so the pages that readers then load stay until the kernel evicts them.
func (s *Store) limitPageCache(finished *logFile) {
	s.cachedFiles, s.cachedBytes = append(s.cachedFiles, finished), s.cachedBytes+finished.length.Load()
	for ; s.cachedBytes > s.options.CachedBytes; s.cachedFiles = s.cachedFiles[1:] {
		oldest := s.cachedFiles[0]
		s.cachedBytes -= oldest.length.Load()
		// A reader or the scrub reports a file that does not open.
		if input, err := s.options.FS.Open(s.getFilePath(oldest.fileID)); err == nil {
			dropCachedPages(input)
			input.Close()
		}
	}
}
