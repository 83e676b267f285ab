// Package cputime measures the process's use of the processors.
package cputime

import (
	"runtime"
	"syscall"
	"time"
)

// ProcessorLimit is GOMAXPROCS at the start of the process. A node lowers GOMAXPROCS while it needs fewer processors.
var ProcessorLimit = runtime.GOMAXPROCS(0)

// GetProcessTime returns the user and system time of all threads so far.
func GetProcessTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for invalid arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
