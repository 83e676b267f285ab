//go:build !linux

package transport

import (
	"context"
	"net"
	"time"
)

// DialWithICMPCheck dials a TCP address. Only Linux distinguishes a firewall's ICMP error from a closed port.
func DialWithICMPCheck(ctx context.Context, address string, timeout time.Duration) (net.Conn, error) {
	return (&net.Dialer{Timeout: timeout}).DialContext(ctx, "tcp", address)
}
