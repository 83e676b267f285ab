//go:build !linux

package tcpstats

import "net"

func readPacketCount(*net.TCPConn) (count uint32, isKnown bool) { return 0, false }
