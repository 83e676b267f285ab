package transport

import (
	"bufio"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestEveryWriteDelaysTheAcknowledgementOfItsResponse(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	connection, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	upgraded, err := newStream(connection, bufio.NewReader(connection), new(http.Request))
	require.NoError(t, err)
	require.NoError(t, upgraded.socket.Control(func(descriptor uintptr) {
		for range 2 {
			// An expired delay has the same effect.
			require.NoError(t, unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1))
			_, err := upgraded.Write([]byte("request"))
			require.NoError(t, err)
			isQuick, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK)
			require.NoError(t, err)
			require.Zero(t, isQuick)
		}
	}))
}
