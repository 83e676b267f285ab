//go:build !linux

package launcher

import "os/exec"

func startWithTimerSlack(child *exec.Cmd) error { return child.Start() }
