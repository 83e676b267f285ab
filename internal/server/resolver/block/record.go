package block

import (
	"slices"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/resolver/ordering"
	"github.com/civet-labs/cutlog/internal/server/resolver/rule"
)

// Conflict is a conflict with its winner's name. Its Log is not stored.
type Conflict struct {
	rule.Conflict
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
	// EncodedHeader is as the writer sent it, and Header is its decoding. Both are empty for an invalid change.
	EncodedHeader []byte
	Header        *change.Header
	// Modes and Directories are set if the change applied, and Conflicts otherwise.
	Modes       []change.Mode
	Directories []rule.DirectoryEvent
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
	codec.Uint(c, &r.Status)
	c.Bytes(&r.EncodedHeader)
	if r.Status != change.StatusApplied {
		codec.Values(c, &r.Conflicts)
		return
	}
	codec.Slice(c, &r.Modes, codec.Uint)
	codec.Slice(c, &r.Directories, func(c *codec.Coder, event *rule.DirectoryEvent) {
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

// ResolveChange gives the next position of state to a change, and replaces r with the result. It reuses the memory of r.
func (r *Record) ResolveChange(state *rule.Resolver, next *ordering.Change, parsed *rule.Parsed) {
	result := state.Resolve(next.Log, next.Agent, next.Sequence, parsed)
	*r = Record{
		Log: next.Log, Agent: state.GetLog(next.Log).Agent, Sequence: next.Sequence, Segment: next.Segment, Shard: next.Shard,
		Status: result.Status, Header: &parsed.Header, TreeDigest: result.TreeDigest, HistoryHash: result.HistoryHash,
		Modes:       append(r.Modes[:0], result.Modes...),
		Directories: append(r.Directories[:0], result.Directories...),
		Conflicts:   slices.Grow(r.Conflicts[:0], len(result.Conflicts)),
	}
	if result.Status != change.StatusInvalid {
		r.EncodedHeader = next.Header
	}
	for _, conflict := range result.Conflicts {
		r.Conflicts = append(r.Conflicts, Conflict{Conflict: conflict, Winner: state.GetLog(conflict.Log).Agent})
	}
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
