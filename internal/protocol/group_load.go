package protocol

import (
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// The members of a busy group exchange their loads, and pass them to clients in CallResponse.GroupLoad.

func init() { register[ReportLoad](187) }

// MemberLoad is the recent load of one indexer.
type MemberLoad struct {
	Node cluster.NodeID
	// UtilizationPercent is the part of the processor time that the node could have used which it did use.
	UtilizationPercent uint8
	// QueueDelay is the time for which a point read would wait, in order of arrival, for a processor and a permit.
	QueueDelay time.Duration
	// ShedPercent is the probability with which a client tries the other members first.
	ShedPercent uint8
}

// Code implements codec.Value.
func (m *MemberLoad) Code(c *codec.Coder) {
	codec.Uint(c, &m.Node)
	codec.Uint(c, &m.UtilizationPercent)
	codeMilliseconds(c, &m.QueueDelay)
	codec.Uint(c, &m.ShedPercent)
}

// ReportLoad goes from an indexer to the other members of its group.
type ReportLoad struct {
	Load MemberLoad
	// IsBusy asks the receiver to keep sending its own reports.
	IsBusy bool
	// HasReads means that the sender serves enough reads to be worth balancing.
	HasReads bool
}

// Code implements codec.Value.
func (m *ReportLoad) Code(c *codec.Coder) {
	m.Load.Code(c)
	c.Bool(&m.IsBusy)
	c.Bool(&m.HasReads)
}
