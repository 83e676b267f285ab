package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// DialWithICMPCheck dials a TCP address, and returns ECONNREFUSED only after a reset, which is the response of a closed port.
// The kernel gives that error for a firewall's ICMP "port unreachable" too, but then also puts it into the socket's error queue.
func DialWithICMPCheck(ctx context.Context, address string, timeout time.Duration) (net.Conn, error) {
	var descriptors []int // duplicates, because the dialer closes a socket that fails
	defer func() {
		for _, descriptor := range descriptors {
			unix.Close(descriptor)
		}
	}()
	// A negative FallbackDelay makes the attempts sequential.
	dialer := net.Dialer{Timeout: timeout, FallbackDelay: -1, Control: func(network, _ string, socket syscall.RawConn) (err error) {
		level, option := unix.IPPROTO_IP, unix.IP_RECVERR
		if network == "tcp6" {
			level, option = unix.IPPROTO_IPV6, unix.IPV6_RECVERR
		}
		controlError := socket.Control(func(descriptor uintptr) {
			var duplicate int
			if duplicate, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0); err == nil {
				descriptors, err = append(descriptors, duplicate), unix.SetsockoptInt(duplicate, level, option, 1)
			}
		})
		return errors.Join(controlError, err)
	}}
	connection, err := dialer.DialContext(ctx, "tcp", address)
	if errors.Is(err, syscall.ECONNREFUSED) && slices.ContainsFunc(descriptors, hasQueuedError) {
		return nil, fmt.Errorf("dial tcp %s: rejected with an ICMP error", address)
	}
	return connection, err
}

func hasQueuedError(descriptor int) bool {
	_, _, err := unix.Recvfrom(descriptor, make([]byte, 1), unix.MSG_ERRQUEUE|unix.MSG_DONTWAIT)
	return err == nil
}
