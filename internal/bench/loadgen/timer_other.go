//go:build !linux

package loadgen

import "time"

// preciseTimer uses Go's timers. The report's send delay shows their error.
type preciseTimer struct{}

func newPreciseTimer() (*preciseTimer, error) { return &preciseTimer{}, nil }

func (t *preciseTimer) sleep(duration time.Duration) error {
	time.Sleep(duration)
	return nil
}

func (t *preciseTimer) close() {}
