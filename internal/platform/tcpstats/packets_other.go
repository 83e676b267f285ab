//go:build !linux

package tcpstats

import "net"

func readSocketCounts(*net.TCPConn) (counts socketCounts, isKnown bool) { return counts, false }
