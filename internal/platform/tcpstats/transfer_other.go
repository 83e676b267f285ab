//go:build !linux || race

package tcpstats

import "net"

type transferState struct{}

func (*transferState) readSocket(connection *net.TCPConn, buffer []byte) (int, error) {
	return connection.Read(buffer)
}

func (*transferState) writeSocket(connection *net.TCPConn, data []byte) (int, error) {
	return connection.Write(data)
}
