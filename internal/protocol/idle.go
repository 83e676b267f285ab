package protocol

import "github.com/civet-labs/cutlog/internal/platform/codec"

// Messages that tell an idle writer from one that is gone.
func init() {
	register[RenewSegment](4)
	register[ReportAbandoned](5)
}

// RenewSegment tells a replica that the writer of an idle segment still runs.
// The response is RefuseAppend if the replica would refuse a record, and otherwise nothing.
type RenewSegment struct {
	Agent   string
	Segment SegmentID
}

// Code implements codec.Value.
func (m *RenewSegment) Code(c *codec.Coder) {
	c.String(&m.Agent)
	codec.Uint(c, &m.Segment)
}

// ReportAbandoned lists open segments that have long had neither a record nor a renewal at the sender.
// The leader recovers a segment that two replicas have reported. Other sequencers ignore the message.
type ReportAbandoned struct {
	Segments []SegmentID
	// Lost lists closed, uncut segments whose ends neither the sender nor any of its peers holds.
	Lost []SegmentID
}

// Code implements codec.Value.
func (m *ReportAbandoned) Code(c *codec.Coder) {
	codec.Slice(c, &m.Segments, codec.Uint)
	codec.Slice(c, &m.Lost, codec.Uint)
}
