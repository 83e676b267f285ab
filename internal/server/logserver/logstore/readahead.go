package logstore

import (
	"time"

	"github.com/civet-labs/cutlog/internal/model/change"
)

const (
	// minColdReadCount reads in a row that take coldReadDuration have missed the page cache. One may have been preempted.
	minColdReadCount = 2
	coldReadDuration = 40 * time.Microsecond
	// maxPrefetchCount bodies are requested from the disk at a time, each up to maxPrefetchBytes.
	maxPrefetchCount = 256
	maxPrefetchBytes = 256 << 10
)

// PrefetchIfCold starts the disk reads for the first locators, if the last records were not in the
// page cache, so that they run in parallel. It returns how many locators it has covered.
func (r *Reader) PrefetchIfCold(locators []change.Locator) int {
	if r.slowReadCount < minColdReadCount {
		return 0
	}
	r.slowReadCount, locators = 0, locators[:min(len(locators), maxPrefetchCount)]
	for index := range locators {
		r.prefetchBody(&locators[index])
	}
	return len(locators)
}

// prefetchBody leaves errors to the read that follows.
func (r *Reader) prefetchBody(locator *change.Locator) {
	found, err := r.locateThroughCache(recordID{locator.Segment, locator.Sequence})
	if err != nil || found.length > maxPrefetchBytes {
		return
	}
	if input, err := r.openFile(found.file); err == nil {
		_ = input.Prefetch(int64(found.offset), int64(found.length))
		input.release()
	}
}
