package tcpstats

import (
	"net"

	"golang.org/x/sys/unix"
)

// readPacketCount returns isKnown false for a closed connection.
func readPacketCount(connection *net.TCPConn) (count uint32, isKnown bool) {
	if socket, err := connection.SyscallConn(); err == nil {
		_ = socket.Control(func(descriptor uintptr) {
			if information, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				count, isKnown = information.Segs_in+information.Segs_out, true
			}
		})
	}
	return count, isKnown
}
