package protocol

import (
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// Messages between every node and every sequencer.

func init() {
	register[Heartbeat](50)
	register[UpdateView](51)
}

// Heartbeat reports a node's liveness. A sequencer with a newer view answers UpdateView.
type Heartbeat struct {
	Boot        BootID
	ViewVersion uint64
	Health      cluster.Health
}

// Code implements codec.Value.
func (m *Heartbeat) Code(c *codec.Coder) {
	codec.Uint(c, &m.Boot)
	codec.Uint(c, &m.ViewVersion)
	m.Health.Code(c)
}

// UpdateView carries a committed view.
type UpdateView struct {
	View cluster.View
}

// Code implements codec.Value.
func (m *UpdateView) Code(c *codec.Coder) {
	m.View.Code(c)
}
