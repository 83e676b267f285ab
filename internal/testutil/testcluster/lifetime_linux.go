package testcluster

import (
	"os/exec"
	"syscall"
)

// KillOnExit makes the kernel kill command when the test binary exits. No cleanup runs after a timeout or a SIGKILL.
func KillOnExit(command *exec.Cmd) {
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}
