package disk

import (
	"time"

	"golang.org/x/sys/unix"
)

// SleepUntil blocks the thread until deadline. time.Sleep can return up to a
// millisecond late, because an idle Go runtime waits in whole milliseconds.
func SleepUntil(deadline time.Time) {
	for remaining := time.Until(deadline); remaining > 0; remaining = time.Until(deadline) {
		duration := unix.NsecToTimespec(int64(remaining))
		_ = unix.Nanosleep(&duration, nil) // fails only with EINTR, which the loop handles
	}
}
