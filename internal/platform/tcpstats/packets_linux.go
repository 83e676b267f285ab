package tcpstats

import (
	"net"

	"golang.org/x/sys/unix"
)

// readSocketCounts returns isKnown false for a closed connection.
func readSocketCounts(connection *net.TCPConn) (counts socketCounts, isKnown bool) {
	if socket, err := connection.SyscallConn(); err == nil {
		_ = socket.Control(func(descriptor uintptr) {
			if information, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				counts, isKnown = socketCounts{information.Segs_in + information.Segs_out, information.Bytes_acked, information.Bytes_received}, true
			}
		})
	}
	return counts, isKnown
}
