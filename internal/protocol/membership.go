package protocol

import (
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// Messages between every node and every sequencer.

func init() {
	register[Heartbeat](50)
	register[UpdateView](51)
	register[AcknowledgeHeartbeat](55)
	register[ReportReach](56)
}

const (
	// HeartbeatsPerAcknowledgement is the Heartbeat.UnacknowledgedCount from which a sequencer responds with AcknowledgeHeartbeat.
	HeartbeatsPerAcknowledgement = 5
	// At MaxUnacknowledgedCount, the sequencer's messages count as not reaching the node.
	MaxUnacknowledgedCount = 2 * HeartbeatsPerAcknowledgement
)

// Heartbeat reports a node's liveness. A sequencer with a newer view responds with UpdateView.
type Heartbeat struct {
	Boot        BootID
	ViewVersion uint64
	Health      cluster.Health
	// UnacknowledgedCount counts the heartbeats to this sequencer since its last AcknowledgeHeartbeat.
	UnacknowledgedCount uint32
	Witness             WitnessReport
	// RecordedRevocations are the token IDs that the node's host records as revoked, and that its view lacks.
	RecordedRevocations []string
}

// Code implements codec.Value.
func (m *Heartbeat) Code(c *codec.Coder) {
	codec.Uint(c, &m.Boot)
	codec.Uint(c, &m.ViewVersion)
	m.Health.Code(c)
	codec.Uint(c, &m.UnacknowledgedCount)
	m.Witness.Code(c)
	codec.Slice(c, &m.RecordedRevocations, (*codec.Coder).String)
}

// AcknowledgeHeartbeat shows a node that a sequencer's messages reach it.
type AcknowledgeHeartbeat struct{}

// Code implements codec.Value.
func (*AcknowledgeHeartbeat) Code(*codec.Coder) {}

// ReportReach tells the leader how much of the cluster a follower exchanges messages with.
type ReportReach struct {
	// Counts are in order of importance, and compare lexicographically.
	Counts []uint32
}

// Code implements codec.Value.
func (m *ReportReach) Code(c *codec.Coder) {
	codec.Slice(c, &m.Counts, codec.Uint)
}

// UpdateView carries a committed view.
type UpdateView struct {
	View cluster.View
}

// Code implements codec.Value.
func (m *UpdateView) Code(c *codec.Coder) {
	m.View.Code(c)
}
