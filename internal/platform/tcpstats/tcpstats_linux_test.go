package tcpstats

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPacketsOfOpenAndClosedConnectionsAreCountedOnce(t *testing.T) {
	const messageCount = 100
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	initial := ReadTotals()
	sender, err := new(Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	receiver, err := Listener{listener}.Accept()
	require.NoError(t, err)
	require.Equal(t, initial.ConnectionCount+2, ReadTotals().ConnectionCount)
	exchangeMessages := func() {
		for range messageCount {
			_, err := sender.Write([]byte{1})
			require.NoError(t, err)
			_, err = receiver.Read(make([]byte, 1))
			require.NoError(t, err)
			sender, receiver = receiver, sender
		}
	}

	// Each message is counted at both ends. The tolerance is for the handshake and for acknowledgements.
	exchangeMessages()
	require.InDelta(t, 2.5*messageCount, ReadTotals().PacketCount-initial.PacketCount, 0.5*messageCount)
	exchangeMessages()
	require.NoError(t, sender.Close())
	require.NoError(t, receiver.Close())
	require.Error(t, receiver.Close())
	require.InDelta(t, 4.5*messageCount, ReadTotals().PacketCount-initial.PacketCount, 0.5*messageCount)
	require.EqualValues(t, 2*messageCount, ReadTotals().WriteCount-initial.WriteCount)
	require.InDelta(t, 2*messageCount, ReadTotals().ReceivedBytes-initial.ReceivedBytes, 2)
	require.InDelta(t, 2*messageCount, ReadTotals().SentBytes-initial.SentBytes, 2)
}
