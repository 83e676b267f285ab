//go:build !linux

package transport

import "syscall"

// configureSocket is nil: only Linux has TCP_USER_TIMEOUT.
var configureSocket func(network, address string, socket syscall.RawConn) error
