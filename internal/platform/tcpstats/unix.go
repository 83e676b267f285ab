package tcpstats

import (
	"net"
	"syscall"
)

// systemSocket is a TCP or Unix connection of package net.
type systemSocket interface {
	net.Conn
	syscall.Conn
}

// UnixConnection has the system calls of a counted connection, which do not wake the runtime's monitor thread. It counts nothing.
type UnixConnection struct {
	*net.UnixConn
	input, output transferState
}

// Write implements net.Conn.
func (c *UnixConnection) Write(data []byte) (int, error) {
	return c.output.writeSocket(c.UnixConn, data)
}

// Read implements net.Conn.
func (c *UnixConnection) Read(buffer []byte) (int, error) {
	return c.input.readSocket(c.UnixConn, buffer)
}
