//go:build !linux

package disk

import "time"

// SleepUntil blocks until deadline.
func SleepUntil(deadline time.Time) { time.Sleep(time.Until(deadline)) }
