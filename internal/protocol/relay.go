package protocol

import (
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// A client reaches the sequencers through a relay: a node to which it is connected anyway. So it costs them no handshake.

func init() {
	register[RelayRequest](17)
	register[RelayResponse](18)
}

// maxRelayedBytes exceeds every valid request. With the relay's rate limit, it bounds the relayed bytes.
const maxRelayedBytes = 4 << 10

// RelayRequest carries a request from a client to the relay, which checks the client's rights, and from there to Sequencer.
type RelayRequest struct {
	Sequencer cluster.NodeID
	// Request is an AcquireLog, OpenSegment, ReleaseSegment, ProbeRoll or QueryLog. Nil has no effect.
	Request Message

	// The relay sets the remaining fields.

	Client Address
	// RevokedTokenCount is that of the relay's view. A sequencer that knows more revocations drops the request.
	RevokedTokenCount uint32
}

// Code implements codec.Value.
func (m *RelayRequest) Code(c *codec.Coder) {
	codec.Uint(c, &m.Sequencer)
	codeRelayed(c, &m.Request, isRelayableRequest)
	codec.Uint(c, &m.Client)
	codec.Uint(c, &m.RevokedTokenCount)
}

// RelayResponse takes the way of a RelayRequest in reverse.
type RelayResponse struct {
	Sequencer cluster.NodeID
	// Response is nil if the relay's connection to Sequencer has failed.
	Response Message
	Client   Address
}

// Code implements codec.Value.
func (m *RelayResponse) Code(c *codec.Coder) {
	codec.Uint(c, &m.Sequencer)
	codeRelayed(c, &m.Response, isRelayableResponse)
	codec.Uint(c, &m.Client)
}

func isRelayableRequest(message Message) bool {
	switch message.(type) {
	case *AcquireLog, *OpenSegment, *ReleaseSegment, *ProbeRoll, *QueryLog:
		return true
	}
	return false
}

func isRelayableResponse(message Message) bool {
	switch message.(type) {
	case *LogState, *AdviseRoll, *Redirect, *LogDescription:
		return true
	}
	return false
}

// codeRelayed codes a message as a byte string, which is empty for nil. It checks the type first, so envelopes cannot nest.
func codeRelayed(c *codec.Coder, field *Message, isAllowed func(Message) bool) {
	var encoded []byte
	if !c.IsDecoding() && *field != nil {
		encoded = AppendMessage(nil, *field)
	}
	if c.Bytes(&encoded); !c.IsDecoding() || len(encoded) == 0 {
		return
	}
	message := NewMessage(encoded[0])
	if !isAllowed(message) || isRelayableRequest(message) && len(encoded) > maxRelayedBytes {
		c.Fail("a message with tag %d and %d bytes cannot be relayed", encoded[0], len(encoded))
	} else if err := codec.Decode(encoded[1:], message); err != nil {
		c.Fail("the relayed %T: %v", message, err)
	}
	*field = message
}
