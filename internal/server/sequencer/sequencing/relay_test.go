package sequencing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
)

func TestARelayThatMissedARevocationIsIgnored(t *testing.T) {
	h, relay := newHarness(t, 1), protocol.AddressOf(indexerID)
	require.NoError(t, h.submit((*Machine).RevokeToken, protocol.ControlRequest{Name: "0123456789abcdef"}))
	request := &protocol.RelayRequest{Request: &protocol.AcquireLog{Agent: "a", Writer: 1}, Client: clientAddress + 7}
	h.sendToLeader(relay, request)
	require.Empty(t, takeMessages[*protocol.RelayResponse](h, relay))

	request.RevokedTokenCount = 1
	h.sendToLeader(relay, request)
	response := takeOneMessage[*protocol.RelayResponse](h, relay)
	require.Equal(t, request.Client, response.Client)
	require.True(t, response.Response.(*protocol.LogState).Owned)
}
