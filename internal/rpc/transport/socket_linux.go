package transport

import (
	"errors"
	"net"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// configureSocket sets unacknowledgedTimeout. Accepted sockets inherit it.
func configureSocket(_, _ string, socket syscall.RawConn) error {
	return setUserTimeout(socket, unacknowledgedTimeout)
}

// AllowSlowReader replaces unacknowledgedTimeout on a TCP or TLS connection, which the kernel also applies to a peer that
// is reachable but does not read. It also bounds the unsent bytes: by default, each such peer holds 4 MiB of the kernel's memory.
func AllowSlowReader(connection net.Conn, timeout time.Duration) {
	const maxUnsentBytes = 128 << 10
	if socket, err := getSocket(connection).(syscall.Conn).SyscallConn(); err == nil {
		// Errors mean that the socket is closed.
		_ = setUserTimeout(socket, timeout)
		_ = socket.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
		})
	}
}

func setUserTimeout(socket syscall.RawConn, timeout time.Duration) error {
	var optionError error
	err := socket.Control(func(descriptor uintptr) {
		optionError = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
	return errors.Join(err, optionError)
}

// delayAcknowledgements makes Linux hold the ACK of the next small message for up to 40 ms, so that a later message can carry it.
// The kernel resets the option whenever such a delay expires. journal/packets.md has the measurements.
func delayAcknowledgements(socket syscall.RawConn) {
	// Errors mean that the socket is closed, which the next read or write reports.
	_ = socket.Control(func(descriptor uintptr) {
		var isQuick int32 // a raw call does not wake the runtime's monitor thread
		_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, descriptor, unix.IPPROTO_TCP, unix.TCP_QUICKACK,
			uintptr(unsafe.Pointer(&isQuick)), unsafe.Sizeof(isQuick), 0)
	})
}
