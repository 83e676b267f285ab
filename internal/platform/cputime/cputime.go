// Package cputime measures the process's use of the processors.
package cputime

import (
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// ProcessorLimit is GOMAXPROCS at the start of the process. A node lowers GOMAXPROCS while it needs fewer processors.
var ProcessorLimit = runtime.GOMAXPROCS(0)

// GetProcessTime returns the user and system time of all threads so far.
func GetProcessTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for invalid arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// GetThreadTime returns the processor time of the calling thread so far. The goroutine must be locked to its thread.
func GetThreadTime() time.Duration {
	var elapsed unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &elapsed) // fails only for invalid arguments
	return time.Duration(elapsed.Nano())
}
