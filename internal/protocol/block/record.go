package block

import (
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// CompactConflict is a change.Conflict in compact form.
type CompactConflict struct {
	// Operation indexes the losing operation. It is unused for PreviousNotApplied.
	Operation uint32
	Reason    change.Reason
	// Position and Log name the winner, or are zero.
	Position uint64
	Log      protocol.LogID
	// Deferred means that the live state cannot name the winner; the history
	// before the change can. For VersionMismatch it is the last deletion of the
	// path. For PathCollision it wrote the first file in byte order under the
	// path that this change does not delete. There may be none.
	Deferred bool
}

// Expand returns the public form of a conflict of the change with the given header.
func (c *CompactConflict) Expand(header *change.Header, winner string) change.Conflict {
	conflict := change.Conflict{Reason: c.Reason, Position: c.Position, Agent: winner}
	if c.Reason != change.PreviousNotApplied {
		conflict.Path = header.Operations[c.Operation].Path
	}
	return conflict
}

// DirectoryEvent says that a change gave a directory its first file, or deleted its last. Directories beyond maxCountedDepth have none.
type DirectoryEvent struct {
	// The directory's path is the first PathLength bytes of the path of the operation with this index.
	Operation  uint32
	PathLength uint16
	IsRemoved  bool
}

// Conflict is a conflict with its winner's name. Its Log is not stored.
type Conflict struct {
	CompactConflict
	Winner string
}

// Code implements codec.Value.
func (f *Conflict) Code(c *codec.Coder) {
	codec.Uint(c, &f.Operation)
	codec.Uint(c, &f.Reason)
	codec.Uint(c, &f.Position)
	c.String(&f.Winner)
	c.Bool(&f.Deferred)
}

// Record is one change and its outcome.
type Record struct {
	Log      protocol.LogID
	Agent    string
	Sequence uint64
	Segment  protocol.SegmentID
	Shard    cluster.ShardID
	Status   change.Status
	// RecordHash is the running hash of the segment at Sequence.
	RecordHash change.RunningHash
	// EncodedHeader is as the writer sent it, and Header is its decoding. Both are empty for an invalid change.
	EncodedHeader []byte
	Header        *change.Header
	// Modes and Directories are set if the change applied, and Conflicts otherwise.
	Modes       []change.Mode
	Directories []DirectoryEvent
	Conflicts   []Conflict
	// TreeDigest is stored, because recomputing it would take the live state.
	TreeDigest change.Hash
	// HistoryHash is not stored. ComputeHistoryHashes sets it.
	HistoryHash change.Hash
}

// Code implements codec.Value.
func (r *Record) Code(c *codec.Coder) {
	codec.Uint(c, &r.Log)
	c.String(&r.Agent)
	codec.Uint(c, &r.Sequence)
	codec.Uint(c, &r.Segment)
	codec.Uint(c, &r.Shard)
	change.CodeWithHash(c, &r.Status, &r.RecordHash)
	c.Bytes(&r.EncodedHeader)
	if r.Status != change.StatusApplied {
		codec.Values(c, &r.Conflicts)
		return
	}
	codec.Slice(c, &r.Modes, codec.Uint)
	codec.Slice(c, &r.Directories, func(c *codec.Coder, event *DirectoryEvent) {
		codec.Uint(c, &event.Operation)
		codec.Uint(c, &event.PathLength)
		c.Bool(&event.IsRemoved)
	})
	c.Fixed(r.TreeDigest[:])
}

// isConsistent reports whether the outcome fits the header.
func (r *Record) isConsistent() bool {
	operations := r.Header.Operations
	for _, conflict := range r.Conflicts {
		if int(conflict.Operation) >= len(operations) {
			return false
		}
	}
	for _, event := range r.Directories {
		if int(event.Operation) >= len(operations) || int(event.PathLength) >= len(operations[event.Operation].Path) {
			return false
		}
	}
	return r.Status != change.StatusApplied || len(r.Modes) == len(operations)
}

// HasDeferredWinner reports whether only the history before r can name one of its winners.
func (r *Record) HasDeferredWinner() bool {
	for index := range r.Conflicts {
		if r.Conflicts[index].Deferred {
			return true
		}
	}
	return false
}

// AppendConflicts appends the public form of r's conflicts, in which a deferred winner is zero.
func (r *Record) AppendConflicts(conflicts []change.Conflict) []change.Conflict {
	for index := range r.Conflicts {
		conflicts = append(conflicts, r.Conflicts[index].Expand(r.Header, r.Conflicts[index].Winner))
	}
	return conflicts
}
