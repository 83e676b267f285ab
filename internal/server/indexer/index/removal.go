package index

import (
	"context"
	"path/filepath"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Where the file system discards freed blocks at once, removing a table stalls the whole disk for milliseconds,
// and a compaction removes a dozen in a row. So pauses separate them (journal/isolation.md).
// Pebble's TargetByteDeletionRate would also delay Close, by seconds.
const (
	removalPauseFactor = 20
	maxRemovalPause    = 100 * time.Millisecond
	// After maxPacedDuration of consecutive removals the pauses end, so that obsolete files cannot accumulate.
	maxPacedDuration = 5 * time.Second
)

// removalPacer computes the pauses in a sequence of removals.
type removalPacer struct {
	sequenceStart, resumeTime time.Time
}

// recordRemoval sets resumeTime after a removal from start to end.
func (p *removalPacer) recordRemoval(start, end time.Time) {
	if start.Sub(p.resumeTime) > maxRemovalPause {
		p.sequenceStart = start
	}
	if p.resumeTime = end; end.Sub(p.sequenceStart) < maxPacedDuration {
		p.resumeTime = end.Add(min(removalPauseFactor*end.Sub(start), maxRemovalPause))
	}
}

// pacedRemovalFS paces the removal of tables until lifetime ends. Pebble removes them on a goroutine of its own.
type pacedRemovalFS struct {
	vfs.FS
	lifetime context.Context

	mutex sync.Mutex
	pacer removalPacer
}

// Remove implements vfs.FS.
func (fs *pacedRemovalFS) Remove(name string) error {
	if filepath.Ext(name) != ".sst" {
		return fs.FS.Remove(name)
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	select {
	case <-time.After(time.Until(fs.pacer.resumeTime)):
	case <-fs.lifetime.Done():
	}
	start := time.Now()
	err := fs.FS.Remove(name)
	fs.pacer.recordRemoval(start, time.Now())
	return err
}

// Unwrap implements vfs.FS.
func (fs *pacedRemovalFS) Unwrap() vfs.FS { return fs.FS }
