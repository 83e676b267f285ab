package pipeline

import (
	"slices"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/protocol/block"
	"github.com/civet-labs/cutlog/internal/server/resolver/ordering"
	"github.com/civet-labs/cutlog/internal/server/resolver/rule"
)

// ResolveRecord gives the next position of state to a change, and replaces r with the result. It reuses the memory of r.
func ResolveRecord(r *block.Record, state *rule.Resolver, next *ordering.Change, parsed *rule.Parsed) {
	result := state.Resolve(next.Log, next.Agent, next.Sequence, parsed)
	*r = block.Record{
		Log: next.Log, Agent: result.Agent, Sequence: next.Sequence, Segment: next.Segment, Shard: next.Shard,
		Status: result.Status, Header: &parsed.Header, TreeDigest: result.TreeDigest, HistoryHash: result.HistoryHash,
		RecordHash:  next.RecordHash,
		Modes:       append(r.Modes[:0], result.Modes...),
		Directories: append(r.Directories[:0], result.Directories...),
		Conflicts:   slices.Grow(r.Conflicts[:0], len(result.Conflicts)),
	}
	if result.Status != change.StatusInvalid {
		r.EncodedHeader = next.Header
	}
	if len(result.Conflicts) > 1 {
		loadWinners(state, result.Conflicts)
	}
	for _, conflict := range result.Conflicts {
		r.Conflicts = append(r.Conflicts, block.Conflict{CompactConflict: conflict, Winner: state.Logs.Get(conflict.Log).Agent})
	}
}

// loadWinners reads each page of logs once, however many winners it has.
func loadWinners(state *rule.Resolver, conflicts []rule.Conflict) {
	state.Logs.Load(func(yield func(protocol.LogID) bool) {
		for _, conflict := range conflicts {
			if !yield(conflict.Log) {
				return
			}
		}
	})
}
