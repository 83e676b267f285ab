//go:build !linux || race

package tcpstats

import "net"

func readSocket(connection *net.TCPConn, buffer []byte) (int, error) { return connection.Read(buffer) }

func writeSocket(connection *net.TCPConn, data []byte) (int, error) { return connection.Write(data) }
