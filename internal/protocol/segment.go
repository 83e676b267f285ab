package protocol

import (
	"hash/crc32"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// MaxLogCount leaves room for the acquisitions in flight below 1<<29, because a resolver stores 29 bits of a LogID with each file.
const MaxLogCount = 500_000_000

// The sequencers assign LogID and SegmentID densely from 1. WriterID and BootID
// are random and not 0: one per writer object, one per process start.
type (
	LogID     = uint32
	SegmentID = uint64
	WriterID  = uint64
	BootID    = uint64
)

// Replica is a log server as it was when a segment was opened.
type Replica struct {
	Node cluster.NodeID
	// Boot is 0 if the server was down; it then never acknowledges the segment.
	Boot BootID
}

// Code implements codec.Value.
func (r *Replica) Code(c *codec.Coder) {
	codec.Uint(c, &r.Node)
	codec.Uint(c, &r.Boot)
}

// Segment is the immutable description of a run of one agent's log.
type Segment struct {
	Agent    string
	ID       SegmentID
	Log      LogID
	Shard    cluster.ShardID
	First    uint64
	Replicas [cluster.ReplicaCount]Replica
}

// Code implements codec.Value.
func (s *Segment) Code(c *codec.Coder) {
	c.String(&s.Agent)
	codec.Uint(c, &s.ID)
	codec.Uint(c, &s.Log)
	codec.Uint(c, &s.Shard)
	codec.Uint(c, &s.First)
	for index := range s.Replicas {
		s.Replicas[index].Code(c)
	}
}

// FindReplica returns the index of node in s.Replicas, or -1.
func (s *Segment) FindReplica(node cluster.NodeID) int {
	for index, replica := range s.Replicas {
		if replica.Node == node {
			return index
		}
	}
	return -1
}

// SegmentState is what the sequencers have committed about a segment. Every
// field is monotonic, so the state from any sequencer is safe to merge.
type SegmentState struct {
	Segment
	// Cut is the last sequence of this segment that has a position, or First-1.
	Cut    uint64
	Closed bool
	// IsFrozen means that only a recovery chooses the segment's further cuts and its end.
	IsFrozen bool
	// IsLost means that, at some time, no member of the shard held the end of this closed segment. A holder may have returned since.
	IsLost bool
	// End is the last sequence of a closed segment. Cut <= End.
	End uint64
	// CutHash and EndHash are the running hashes at Cut and End. All that a segment ever commits lie on one chain of records.
	CutHash, EndHash change.RunningHash
}

// The flags of an encoded SegmentState. Rows that were stored without hashes have only the first.
const (
	closedFlag uint8 = 1 << iota
	hashesFlag
	frozenFlag
	lostFlag
)

// Code implements codec.Value.
func (s *SegmentState) Code(c *codec.Coder) {
	s.Segment.Code(c)
	codec.Uint(c, &s.Cut)
	flags := hashesFlag
	if s.Closed {
		flags |= closedFlag
	}
	if s.IsFrozen {
		flags |= frozenFlag
	}
	if s.IsLost {
		flags |= lostFlag
	}
	if codec.Uint(c, &flags); flags > closedFlag|hashesFlag|frozenFlag|lostFlag {
		c.Fail("segment state has flags %#x", flags)
	} else if c.IsDecoding() {
		s.Closed, s.IsFrozen, s.IsLost, s.CutHash, s.EndHash = flags&closedFlag != 0, flags&frozenFlag != 0, flags&lostFlag != 0, 0, 0
	}
	if codec.Uint(c, &s.End); flags&hashesFlag != 0 {
		s.CutHash.Code(c)
		s.EndHash.Code(c)
	}
}

// GetCutPrefix returns the records that have positions.
func (s *SegmentState) GetCutPrefix() Prefix { return Prefix{s.Cut, s.CutHash} }

// GetCommitted returns the longest prefix whose bytes the sequencers have fixed.
func (s *SegmentState) GetCommitted() Prefix {
	if s.Closed {
		return Prefix{s.End, s.EndHash}
	}
	return s.GetCutPrefix()
}

// Prefix identifies the records of a segment through sequence Last.
type Prefix struct {
	Last uint64
	Hash change.RunningHash
}

// Code implements codec.Value.
func (p *Prefix) Code(c *codec.Coder) {
	codec.Uint(c, &p.Last)
	p.Hash.Code(c)
}

// SegmentTail says that a segment is held through sequence Tail.
type SegmentTail struct {
	Segment SegmentID
	Tail    uint64
	Hash    change.RunningHash
}

// GetPrefix returns the records through Tail.
func (t *SegmentTail) GetPrefix() Prefix { return Prefix{t.Tail, t.Hash} }

// Code implements codec.Value.
func (t *SegmentTail) Code(c *codec.Coder) {
	codec.Uint(c, &t.Segment)
	codec.Uint(c, &t.Tail)
	t.Hash.Code(c)
}

// SegmentRange names the records First through Last of a segment.
type SegmentRange struct {
	Segment     SegmentID
	First, Last uint64
	// Anchor, in a request, is a prefix that includes the range. Unless its hash is 0, only a replica that holds it returns records.
	Anchor Prefix
}

// Code implements codec.Value.
func (r *SegmentRange) Code(c *codec.Coder) {
	codec.Uint(c, &r.Segment)
	codec.Uint(c, &r.First)
	codec.Uint(c, &r.Last)
	r.Anchor.Code(c)
}

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Link holds the running hashes of a segment before and after one record.
type Link struct{ Previous, Hash change.RunningHash }

// Record is one change as the log servers store it.
type Record struct {
	Sequence uint64
	// Header is an encoded change.Header; Body is the encoded content.
	Header []byte
	Body   []byte
	// Checksum is ComputeChecksum's result at the writer.
	Checksum uint32
	// Link is set by the log server that takes the record from the writer. Only a RecordRun encodes it.
	Link Link
}

// Code implements codec.Value.
func (r *Record) Code(c *codec.Coder) {
	codec.Uint(c, &r.Sequence)
	codec.Uint(c, &r.Checksum)
	c.Bytes(&r.Header)
	c.Bytes(&r.Body)
}

// ComputeChecksum returns the CRC-32C of the header followed by the body.
func (r *Record) ComputeChecksum() uint32 {
	return crc32.Update(crc32.Checksum(r.Header, castagnoliTable), castagnoliTable, r.Body)
}

// GetPayloadSize implements Sized.
func (r *Record) GetPayloadSize() int { return len(r.Header) + len(r.Body) }
