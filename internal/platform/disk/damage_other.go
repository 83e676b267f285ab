//go:build !linux

package disk

import "syscall"

var damageErrors = []error{syscall.EIO}
