//go:build !linux

package transport

import (
	"net"
	"syscall"
	"time"
)

// configureSocket is nil: only Linux has TCP_USER_TIMEOUT.
var configureSocket func(network, address string, socket syscall.RawConn) error

// AllowSlowReader does nothing: only Linux has TCP_USER_TIMEOUT.
func AllowSlowReader(net.Conn, time.Duration) {}

// delayAcknowledgements does nothing: only Linux has TCP_QUICKACK.
func delayAcknowledgements(syscall.RawConn) {}
