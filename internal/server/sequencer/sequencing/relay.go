package sequencing

import (
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// Within a Machine, the address of a relayed client has the relay's ID above the client's address at the relay.
const (
	relayShift        = 44
	clientAddressMask = 1<<relayShift - 1
)

// relaySender passes the messages for relayed clients to their relays.
type relaySender struct {
	direct protocol.Sender
	self   cluster.NodeID
}

func (s relaySender) Send(to protocol.Address, message protocol.Message) bool {
	if relay := to >> relayShift; relay != 0 {
		return s.direct.Send(relay, &protocol.RelayResponse{Sequencer: s.self, Response: message, Client: to & clientAddressMask})
	}
	return s.direct.Send(to, message)
}

// handleRelayRequest relies on the relay's check of the token, unless the relay has missed a revocation.
func (m *Machine) handleRelayRequest(relay cluster.NodeID, request *protocol.RelayRequest) {
	if relay != 0 && request.Request != nil && int(request.RevokedTokenCount) >= len(m.env.State.View.RevokedTokens) {
		m.routeToLeader(protocol.AddressOf(relay)<<relayShift|request.Client&clientAddressMask, request.Request)
	}
}
