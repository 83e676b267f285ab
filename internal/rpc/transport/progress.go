package transport

import "time"

// progressInterval is the least time between two reports of a progressTracker.
const progressInterval = 50 * time.Millisecond

// progressTracker reports a frame that takes long to arrive, for as long as its bytes keep coming.
type progressTracker struct {
	report func()
	// readCount counts the reads since the last complete frame.
	readCount  int
	reportedAt time.Time
}

// recordRead reads no clock for a frame that arrives in one read.
func (t *progressTracker) recordRead() {
	switch t.readCount++; {
	case t.report == nil || t.readCount == 1:
	case t.readCount == 2:
		t.reportedAt = time.Now()
	case time.Since(t.reportedAt) >= progressInterval:
		t.reportedAt = time.Now()
		t.report()
	}
}
