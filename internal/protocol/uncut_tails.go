package protocol

import (
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// Calls with which a stopping host waits until every acknowledged save has a position.
var (
	// ListUncutTails is served by a log server.
	ListUncutTails = defineCall[Empty, UncutTails](216, "ListUncutTails", getControlProfile)
	// PollCuts waits until the cuts cover every record that was durable before the first poll and before each of the request's reports.
	PollCuts = defineCall[CutProgressRequest, Progress](217, "PollCuts", getControlProfile)
)

// UncutTails has a log server's flushed tails. It omits those that it knows to be cut.
type UncutTails struct {
	// Boot identifies the segments for which Tails is complete: those that name this boot of the server.
	Boot  BootID
	Node  cluster.NodeID
	Tails []SegmentTail
}

// Code implements codec.Value.
func (m *UncutTails) Code(c *codec.Coder) {
	codec.Uint(c, &m.Boot)
	codec.Uint(c, &m.Node)
	codec.Values(c, &m.Tails)
}

// CutProgressRequest has the responses to ListUncutTails so far.
type CutProgressRequest struct {
	// Goal is 0, or that of the last response.
	Goal uint64
	// The request concerns only the segments whose ID, masked with PartitionMask, is Partition.
	PartitionMask, Partition SegmentID
	Reports                  []UncutTails
}

// IncludesSegment reports whether id is in the request's partition.
func (m *CutProgressRequest) IncludesSegment(id SegmentID) bool {
	return id&m.PartitionMask == m.Partition
}

// Code implements codec.Value.
func (m *CutProgressRequest) Code(c *codec.Coder) {
	codec.Uint(c, &m.Goal)
	codec.Uint(c, &m.PartitionMask)
	codec.Uint(c, &m.Partition)
	codec.Values(c, &m.Reports)
}
