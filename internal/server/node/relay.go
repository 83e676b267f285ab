package node

import (
	"sync"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// Relayed requests share the connection of the node's heartbeats. Above this rate, which is far below
// a sequencer's, the clients' connections wait in turn, so no client can fill that connection's queue.
const (
	relayedRequestsPerSecond = 20_000
	relayedRequestBurst      = 4096
)

// Relay passes messages between a node's clients and the sequencers. It keeps nothing about a client.
// It is safe for concurrent use, and does no I/O of its own, so the simulator runs it too.
type Relay struct {
	// disconnected is the set of the nodes whose connections have failed since their last response.
	disconnected sync.Map
}

// ForwardRequest takes the request of a client whose rights have been checked.
func (r *Relay) ForwardRequest(sender protocol.Sender, view *cluster.View, client protocol.Address, request *protocol.RelayRequest) {
	target, _ := view.FindNode(request.Sequencer)
	isSequencer := target.Role == cluster.Sequencer && !target.Removed
	if _, isDisconnected := r.disconnected.Load(target.ID); isDisconnected || !isSequencer {
		sender.Send(client, &protocol.RelayResponse{Sequencer: request.Sequencer})
	}
	if isSequencer {
		sender.Send(protocol.AddressOf(target.ID), &protocol.RelayRequest{
			Sequencer: target.ID, Request: request.Request, Client: client, RevokedTokenCount: uint32(len(view.RevokedTokens)),
		})
	}
}

// ForwardResponse takes the response of a sequencer.
func (r *Relay) ForwardResponse(sender protocol.Sender, response *protocol.RelayResponse) {
	if r.MarkConnected(response.Sequencer); response.Client >= protocol.FirstClientAddress {
		sender.Send(response.Client, response)
	}
}

// MarkConnected notes that a sequencer has responded.
func (r *Relay) MarkConnected(sequencer cluster.NodeID) { r.disconnected.Delete(sequencer) }

// HandleDisconnect notes that a connection to peer has failed.
func (r *Relay) HandleDisconnect(peer protocol.Address) {
	if id := peer.GetNode(); id != 0 {
		r.disconnected.Store(id, struct{}{})
	}
}
