package protocol

import (
	"cmp"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// Messages among sequencers.

func init() {
	register[RaftMessage](70)
	register[QueryGate](71)
	register[GateResponse](72)
	register[SnapshotChunk](73)
	register[AcknowledgeChunk](74)
}

// RaftMessage carries one encoded raftpb.Message.
type RaftMessage struct {
	Data []byte
	// Incarnations are the newest that the sender knows.
	Incarnations []Incarnation
}

// Code implements codec.Value.
func (m *RaftMessage) Code(c *codec.Coder) {
	c.Bytes(&m.Data)
	codec.Values(c, &m.Incarnations)
}

// GetPayloadSize implements Sized.
func (m *RaftMessage) GetPayloadSize() int { return len(m.Data) }

// Incarnation says which process was the sequencer Node when a start gate moved the voters to Term.
type Incarnation struct {
	Node cluster.NodeID
	Term uint64
	// Process is random, and not 0.
	Process uint64
}

// Code implements codec.Value.
func (i *Incarnation) Code(c *codec.Coder) {
	codec.Uint(c, &i.Node)
	codec.Uint(c, &i.Term)
	codec.Uint(c, &i.Process)
}

// EntryID identifies an entry of the Raft log.
type EntryID struct {
	Term, Index uint64
}

// Code implements codec.Value.
func (e *EntryID) Code(c *codec.Coder) {
	codec.Uint(c, &e.Term)
	codec.Uint(c, &e.Index)
}

// IsBefore reports whether a log that ends at e is less up to date than one that ends at other.
func (e EntryID) IsBefore(other EntryID) bool {
	return cmp.Or(cmp.Compare(e.Term, other.Term), cmp.Compare(e.Index, other.Index)) < 0
}

// Membership lists the Raft members in ascending order. It is immutable once shared.
type Membership struct {
	// Index is that of the entry that produced this membership; 0 on an empty node.
	Index    uint64
	Voters   []cluster.NodeID
	Learners []cluster.NodeID
}

// Code implements codec.Value.
func (m *Membership) Code(c *codec.Coder) {
	codec.Uint(c, &m.Index)
	codec.Slice(c, &m.Voters, codec.Uint)
	codec.Slice(c, &m.Learners, codec.Uint)
}

// Contains reports whether node is a voter or a learner.
func (m Membership) Contains(node cluster.NodeID) bool {
	return slices.Contains(m.Voters, node) || slices.Contains(m.Learners, node)
}

// QueryGate is one round of the start gate. The response is GateResponse.
type QueryGate struct {
	Nonce uint64
	// FenceTerm is 0 in the first round. In the second, the receiver flushes a
	// term of at least FenceTerm before it responds.
	FenceTerm uint64
	// Process is the sender's Incarnation.Process.
	Process uint64
	// Applied is what the sender has applied.
	Applied CommitPoint
}

// Code implements codec.Value.
func (m *QueryGate) Code(c *codec.Coder) {
	codec.Uint(c, &m.Nonce)
	codec.Uint(c, &m.FenceTerm)
	codec.Uint(c, &m.Process)
	m.Applied.Code(c)
}

// GateResponse describes a sequencer to one that is at the start gate.
type GateResponse struct {
	Query QueryGate
	Term  uint64
	// Last is the last flushed entry; its index is 0 on an empty node.
	Last    EntryID
	Applied EntryID
	// IsCurrent is set if the sender has passed its own gate and reached its floor.
	IsCurrent bool
	// Membership is committed. Pending lists later ones in the log, which may be.
	Membership Membership
	Pending    []Membership
	// BootstrapVersion is that of the view at Applied.
	BootstrapVersion uint32
	// BootstrapIDs are those of the same view.
	BootstrapIDs []string
	// IsOverridden means that the operator has overridden the sender's gate, and that the sender has heard no leader since.
	IsOverridden bool
	// Origin is that of the sender's directory.
	Origin DirectoryOrigin
	// Point is the commit point at Applied.
	Point CommitPoint
	// IncludesQueryPoint means that the state at Applied has every command through Query.Applied.
	IncludesQueryPoint bool
	// Incarnations are the newest that the sender knows.
	Incarnations []Incarnation
}

// Code implements codec.Value.
func (m *GateResponse) Code(c *codec.Coder) {
	m.Query.Code(c)
	codec.Uint(c, &m.Term)
	m.Last.Code(c)
	m.Applied.Code(c)
	c.Bool(&m.IsCurrent)
	m.Membership.Code(c)
	codec.Values(c, &m.Pending)
	codec.Uint(c, &m.BootstrapVersion)
	codec.Slice(c, &m.BootstrapIDs, (*codec.Coder).String)
	c.Bool(&m.IsOverridden)
	codec.Uint(c, &m.Origin)
	m.Point.Code(c)
	c.Bool(&m.IncludesQueryPoint)
	codec.Values(c, &m.Incarnations)
}

// Row is a key and value of the sequencers' store.
type Row struct {
	Key, Value []byte
}

// Code implements codec.Value.
func (r *Row) Code(c *codec.Coder) {
	c.Bytes(&r.Key)
	c.Bytes(&r.Value)
}

// TransferID identifies a snapshot transfer: the leader's term, and a counter of that leader.
type TransferID struct {
	Term, Serial uint64
}

// Code implements codec.Value.
func (t *TransferID) Code(c *codec.Coder) {
	codec.Uint(c, &t.Term)
	codec.Uint(c, &t.Serial)
}

// SnapshotChunk is a run of rows of the leader's store as of entry Applied.
// Chunks are numbered from 0, and each waits for the AcknowledgeChunk of the
// one before. Raft's own response acknowledges the last.
type SnapshotChunk struct {
	Transfer   TransferID
	Applied    EntryID
	Membership Membership
	Number     uint64
	Rows       []Row
	IsLast     bool
}

// Code implements codec.Value.
func (m *SnapshotChunk) Code(c *codec.Coder) {
	m.Transfer.Code(c)
	m.Applied.Code(c)
	m.Membership.Code(c)
	codec.Uint(c, &m.Number)
	codec.Values(c, &m.Rows)
	c.Bool(&m.IsLast)
}

// GetPayloadSize implements Sized.
func (m *SnapshotChunk) GetPayloadSize() (size int) {
	for _, row := range m.Rows {
		size += len(row.Key) + len(row.Value)
	}
	return size
}

// AcknowledgeChunk asks for the chunk after Number.
type AcknowledgeChunk struct {
	Transfer TransferID
	Number   uint64
	// IsWriting asks for nothing yet: the follower has the chunk, and the leader keeps waiting for its disk.
	IsWriting bool
}

// Code implements codec.Value.
func (m *AcknowledgeChunk) Code(c *codec.Coder) {
	m.Transfer.Code(c)
	codec.Uint(c, &m.Number)
	c.Bool(&m.IsWriting)
}
