package launcher

import (
	"os/exec"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// Whenever a Go process wakes, its monitor thread polls every 20 µs. Under a light load that took a third of a
	// cluster's CPU (journal/light-load.md). With timerSlack, the kernel ends each such sleep up to that much later.
	timerSlack = time.Millisecond
	// The same thread reassigns a processor that is blocked in a flush, which a node with few processors needs at once.
	minTimerSlackProcessorCount = 5
)

// startWithTimerSlack starts child. The slack belongs to a thread, so a process gets it on all threads only by inheritance.
func startWithTimerSlack(child *exec.Cmd) error {
	if runtime.GOMAXPROCS(0) >= minTimerSlackProcessorCount {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		setTimerSlack(timerSlack)
		defer setTimerSlack(0) // restores the default
	}
	return child.Start()
}

func setTimerSlack(slack time.Duration) {
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0) // a failure costs only CPU time
}
