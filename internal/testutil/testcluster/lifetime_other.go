//go:build !linux

package testcluster

import "os/exec"

// KillOnExit does nothing: only Linux has a parent-death signal.
func KillOnExit(*exec.Cmd) {}
