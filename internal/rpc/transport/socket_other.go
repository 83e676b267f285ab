//go:build !linux

package transport

import (
	"net"
	"syscall"
	"time"
)

// configureSocket is nil: only Linux has TCP_USER_TIMEOUT.
var configureSocket func(network, address string, socket syscall.RawConn) error

// SetSendTimeout does nothing: only Linux has TCP_USER_TIMEOUT.
func SetSendTimeout(net.Conn, time.Duration) {}

// delayAcknowledgements does nothing: only Linux has TCP_QUICKACK.
func delayAcknowledgements(net.Conn) {}
