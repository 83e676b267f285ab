package protocol

import "github.com/civet-labs/cutlog/internal/platform/codec"

// The message from a Go client's writer to gateways.

func init() {
	register[AnnounceDurable](110)
}

// AnnounceDurable says that an agent's changes through Sequence are
// acknowledged. A writer repeats it while their outcomes are overdue, so that
// gateways can respond to queries about them. It has no response.
type AnnounceDurable struct {
	Agent    string
	Sequence uint64
}

// Code implements codec.Value.
func (m *AnnounceDurable) Code(c *codec.Coder) {
	c.String(&m.Agent)
	codec.Uint(c, &m.Sequence)
}
