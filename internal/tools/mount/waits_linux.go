package mount

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strconv"
	"syscall"
	"time"

	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// killPollInterval is how often a waiting request checks for a kill. The kernel's interrupts do not tell a fatal signal from another.
const killPollInterval = 100 * time.Millisecond

// readThreadStatus returns a numeric field of /proc/THREAD/status, or 0 if the thread is not visible.
func readThreadStatus(threadID uint32, field string, base int) uint64 {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", threadID))
	_, rest, _ := bytes.Cut(status, []byte("\n"+field+":\t"))
	text, _, _ := bytes.Cut(rest, []byte("\n"))
	value, _ := strconv.ParseUint(string(text), base, 64)
	return value
}

// getProcessID returns 0 if the thread has ended.
func getProcessID(threadID uint32) uint32 { return uint32(readThreadStatus(threadID, "Tgid", 10)) }

// isKilled detects every fatal signal, because the kernel turns it into a pending SIGKILL of each thread.
func isKilled(threadID uint32) bool {
	return readThreadStatus(threadID, "SigPnd", 16)&(1<<(syscall.SIGKILL-1)) != 0
}

// waitForChannel receives from received or sends to sent. One of them is nil.
func waitForChannel(received <-chan struct{}, sent chan<- struct{}, threadID uint32, timeout time.Duration) error {
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); {
		select {
		case <-received:
			return nil
		case sent <- struct{}{}:
			return nil
		case <-time.After(killPollInterval):
			if isKilled(threadID) {
				return syscall.EINTR
			}
		}
	}
	return syscall.EBUSY
}

func acquireLock(lock chan<- struct{}, threadID uint32, timeout time.Duration) error {
	return waitForChannel(nil, lock, threadID, timeout)
}

// waitUnlessKilled leaves read running in the background if the thread is killed.
func waitUnlessKilled(threadID uint32, read func() error) error {
	isDone, result := make(chan struct{}), new(error)
	go func() { defer close(isDone); *result = read() }()
	if err := waitForChannel(isDone, nil, threadID, cacheTimeout); err != nil {
		return err
	}
	return *result
}

// stepError asks the caller to wait for the end of a step, and to try again.
type stepError struct{ step *treeStep }

func (stepError) Error() string { return "a command is changing the tree" }

// noteDelay returns the step for which the thread has to wait, or nil. The command itself may use the mount, for its content cache.
func (f *fileSystem) noteDelay(threadID uint32) *treeStep {
	if f.step == nil {
		return nil
	}
	processID := getProcessID(threadID)
	if processID == f.step.command.processID {
		return nil
	}
	f.step.delayedProcesses[processID] = true
	return f.step
}

// checkStep keeps a request from reading path while a command is changing the tree.
func (f *fileSystem) checkStep(threadID uint32, path string) error {
	if path == localfs.StateDirectory || isStatePath(path) {
		return nil
	} else if step := f.noteDelay(threadID); step != nil {
		return stepError{step}
	}
	return nil
}

// runRequest calls operation with the mutex held, and again after each wait that operation asks for. It must not hold namespaceLock.
func (f *fileSystem) runRequest(threadID uint32, operation func() error) error {
	for hasReloaded := false; ; {
		f.mutex.Lock()
		err := operation()
		f.mutex.Unlock()
		if missing, isMissing := errors.AsType[*missingListingError](err); isMissing {
			err = waitUnlessKilled(threadID, func() error { return missing.loadListing(f.ctx) })
		} else if delayed, isDelayed := errors.AsType[stepError](err); isDelayed {
			err = waitForChannel(delayed.step.isOver, nil, threadID, namespaceTimeout)
		} else if _, isUnloaded := errors.AsType[overlayError](err); isUnloaded && !hasReloaded {
			hasReloaded, err = true, f.changeNamespace(threadID, func(*namespaceChange) error { return nil })
		} else {
			return err
		}
		if err != nil {
			return err
		}
	}
}
