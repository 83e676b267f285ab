package protocol

import "github.com/civet-labs/cutlog/internal/platform/codec"

// Messages by which the nodes and the sequencer leader check that they have the same history.

func init() {
	register[HistoryVerdict](57)
	register[QueryStoredTails](58)
	register[StoredTails](59)
}

// CommitPoint identifies a prefix of the sequencers' committed commands. Unlike a Raft term and index, it
// is not used again after the sequencers lose a part of their log. The zero value is the empty prefix.
type CommitPoint struct {
	// TermID is drawn by the leader that proposed the last command.
	TermID       uint64
	CommandCount uint64
}

// Code implements codec.Value.
func (p *CommitPoint) Code(c *codec.Coder) {
	c.Fixed64(&p.TermID)
	codec.Uint(c, &p.CommandCount)
}

// CommitProgress is a CommitPoint with the end of the term before, which spares a node a round trip after an election.
type CommitProgress struct{ Last, PreviousTermEnd CommitPoint }

// Code implements codec.Value.
func (p *CommitProgress) Code(c *codec.Coder) {
	p.Last.Code(c)
	p.PreviousTermEnd.Code(c)
}

// Includes reports whether p alone shows that point is one of its prefixes.
func (p CommitProgress) Includes(point CommitPoint) bool {
	isWithin := func(end CommitPoint) bool {
		return point.TermID == end.TermID && point.CommandCount <= end.CommandCount
	}
	return point == CommitPoint{} || isWithin(p.Last) || isWithin(p.PreviousTermEnd)
}

// DirectoryOrigin says whether a node may have seen more than its data directory records.
type DirectoryOrigin uint8

// A leader that confirms the node resets its origin to OriginInPlace. The values are stored.
const (
	OriginInPlace DirectoryOrigin = iota
	OriginEmpty
	OriginCopy
	// OriginRestored is set by `cutlog cluster restore-copies`. The commit point of such a node is of the copied history.
	OriginRestored
)

// WitnessReport is what a node has seen of the history.
type WitnessReport struct {
	HistoryID string
	Point     CommitPoint
	Origin    DirectoryOrigin
	// IsConfirmed means that the last HistoryVerdict of this boot reported no loss.
	IsConfirmed bool
	// IsFinal means that the directory is a copy of a node that had stored its last Point as it stopped.
	IsFinal bool
	// HasDrawnID means that the pending restore drew HistoryID for this directory.
	HasDrawnID bool
}

// Code implements codec.Value.
func (r *WitnessReport) Code(c *codec.Coder) {
	c.String(&r.HistoryID)
	r.Point.Code(c)
	codec.Uint(c, &r.Origin)
	c.Bool(&r.IsConfirmed)
	c.Bool(&r.IsFinal)
	c.Bool(&r.HasDrawnID)
}

// HistoryVerdict responds to the WitnessReport in a heartbeat.
type HistoryVerdict struct {
	Boot      BootID
	HistoryID string
	// IsLost means that the sequencers lack commits that some node has seen. Otherwise Checked is a prefix of Progress.
	IsLost   bool
	Checked  CommitPoint
	Progress CommitProgress
}

// Code implements codec.Value.
func (m *HistoryVerdict) Code(c *codec.Coder) {
	codec.Uint(c, &m.Boot)
	c.String(&m.HistoryID)
	c.Bool(&m.IsLost)
	m.Checked.Code(c)
	m.Progress.Code(c)
}

// QueryStoredTails asks a restored log server how much of each segment its disk holds. The response is StoredTails.
type QueryStoredTails struct {
	Nonce    uint64
	Segments []SegmentID
	// Cuts has the last record with a position of each of Segments that can get further cuts.
	Cuts []SegmentTail
}

// Code implements codec.Value.
func (m *QueryStoredTails) Code(c *codec.Coder) {
	codec.Uint(c, &m.Nonce)
	codec.Slice(c, &m.Segments, codec.Uint)
	codec.Values(c, &m.Cuts)
}

// StoredTails has the last readable sequence of each queried segment, or 0. It is shorter than the query if a read failed.
type StoredTails struct {
	Nonce uint64
	Tails []uint64
	// Gaps has, in order, the sequences from 1 through each tail that are absent or whose header is damaged. They have no anchor.
	Gaps []SegmentRange
	// MaxUncutBase is the highest base version in the records after the query's Cuts.
	MaxUncutBase uint64
}

// Code implements codec.Value.
func (m *StoredTails) Code(c *codec.Coder) {
	codec.Uint(c, &m.Nonce)
	codec.Slice(c, &m.Tails, codec.Uint)
	codec.Values(c, &m.Gaps)
	codec.Uint(c, &m.MaxUncutBase)
}
