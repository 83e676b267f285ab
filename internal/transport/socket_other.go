//go:build !linux

package transport

import (
	"net"
	"syscall"
)

// configureSocket is nil: only Linux has TCP_USER_TIMEOUT.
var configureSocket func(network, address string, socket syscall.RawConn) error

// delayAcknowledgements does nothing: only Linux has TCP_QUICKACK.
func delayAcknowledgements(net.Conn) {}
