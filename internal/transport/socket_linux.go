package transport

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// configureSocket sets unacknowledgedTimeout. Accepted sockets inherit it.
func configureSocket(_, _ string, socket syscall.RawConn) error {
	var optionError error
	err := socket.Control(func(descriptor uintptr) {
		optionError = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(unacknowledgedTimeout.Milliseconds()))
	})
	return errors.Join(err, optionError)
}
