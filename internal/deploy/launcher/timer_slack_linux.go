package launcher

import (
	"os/exec"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// Whenever a Go process wakes, its monitor thread polls every 20 µs. Under a light load that took a third of a
// cluster's CPU (journal/light-load.md). With timerSlack, the kernel ends each such sleep up to that much later.
const timerSlack = time.Millisecond

// startWithTimerSlack starts child. The slack belongs to a thread, so a process gets it on all threads only by inheritance.
func startWithTimerSlack(child *exec.Cmd) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	setTimerSlack(timerSlack)
	defer setTimerSlack(0) // restores the default
	return child.Start()
}

func setTimerSlack(slack time.Duration) {
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0) // a failure costs only CPU time
}
