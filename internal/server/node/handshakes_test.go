package node

import (
	"context"
	"crypto/tls"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

func TestOperatorHandshakePassesTheQueuedOnes(t *testing.T) {
	turnCount := 0
	config := limitHandshakes(&tls.Config{}, &Environment{WaitForHandshakeTurn: func(context.Context) { turnCount++ }})
	startHandshake := func(protocols ...string) (slots chan struct{}) {
		connection := new(limitedConnection)
		_, err := config.GetConfigForClient(&tls.ClientHelloInfo{Conn: connection, SupportedProtos: protocols})
		require.NoError(t, err)
		return *connection.handshakeSlots.Load()
	}
	slots := startHandshake()
	for len(slots) < cap(slots) {
		startHandshake()
	}
	require.Len(t, startHandshake("http/1.1", transport.OperatorProtocol), 1)
	require.Equal(t, cap(slots), turnCount)
}
