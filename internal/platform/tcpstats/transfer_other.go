//go:build !linux || race

package tcpstats

type transferState struct{}

func (*transferState) readSocket(connection systemSocket, buffer []byte) (int, error) {
	return connection.Read(buffer)
}

func (*transferState) writeSocket(connection systemSocket, data []byte) (int, error) {
	return connection.Write(data)
}
