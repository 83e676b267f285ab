package resolver

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/protocol/block"
	"github.com/civet-labs/cutlog/internal/server/node"
	"github.com/civet-labs/cutlog/internal/server/resolver/pipeline"
	"github.com/civet-labs/cutlog/internal/server/resolver/rule"
	"github.com/civet-labs/cutlog/internal/server/resolver/store"
)

const auditInterval = 2 * time.Second

// audit compares the changes that were cut without a running hash with every replica. Such a cut fixes no bytes,
// so a rebuild needs an existing history if the replicas differ.
type audit struct {
	// readBlock returns the block that holds position, or nil if the history ends before it.
	readBlock func(position uint64) *block.Block
	// fetchHeaders returns nil if server does not respond.
	fetchHeaders func(server cluster.NodeID, ranges []protocol.SegmentRange) []protocol.HeaderRun
	// verifiedPositions has the position through which each log server agrees. It stays before a mismatch, so a repair clears the report.
	verifiedPositions map[cluster.NodeID]uint64
	// endPosition, unless 0, is in the first block with only hashed records.
	endPosition uint64
	// mismatch is for GetHealth; nil if there is none.
	mismatch atomic.Pointer[string]
}

// skipPositions ends the audit of the positions through covered. The logs may have trimmed them, and a rebuild takes them from the archive.
func (a *audit) skipPositions(view *cluster.View, covered uint64) {
	for _, shard := range view.Shards {
		for _, member := range shard.Members {
			a.verifiedPositions[member] = max(a.verifiedPositions[member], covered)
		}
	}
}

// compareReplicas advances each member of a shard to its first missing or different header, or to the first block with only hashed records.
func (a *audit) compareReplicas(view *cluster.View) {
	var mismatch *string
	pending := map[cluster.NodeID]cluster.ShardID{}
	for _, shard := range view.Shards {
		for _, member := range shard.Members {
			pending[member] = shard.ID
		}
	}
	for len(pending) > 0 {
		servers, position := slices.Sorted(maps.Keys(pending)), ^uint64(0)
		for _, server := range servers {
			position = min(position, a.verifiedPositions[server]+1)
		}
		if position == a.endPosition {
			break
		}
		source := a.readBlock(position)
		if source == nil {
			break
		}
		if !slices.ContainsFunc(source.Records, func(record block.Record) bool { return record.RecordHash == 0 }) {
			a.endPosition = position
			break
		}
		for _, server := range servers {
			if !source.Contains(a.verifiedPositions[server] + 1) {
				continue
			}
			verified, differs := a.compareBlock(server, pending[server], source)
			if a.verifiedPositions[server] = verified; verified < source.Through.Position {
				delete(pending, server)
			}
			if member, _ := view.FindNode(server); differs && mismatch == nil {
				mismatch = new(fmt.Sprintf("%s holds another change at position %d than this history, so a rebuild from the logs "+
					`may be refused; see "Split records" in docs/operations.md`, member.Name, verified+1))
				a.mismatch.Store(mismatch)
			}
		}
	}
	a.mismatch.Store(mismatch)
}

// compareBlock returns the position through which server agrees with source, and whether it has a different header at the next.
func (a *audit) compareBlock(server cluster.NodeID, shard cluster.ShardID, source *block.Block) (verified uint64, differs bool) {
	var positions []uint64
	var ranges []protocol.SegmentRange
	for position := a.verifiedPositions[server] + 1; source.Contains(position); position++ {
		if record := source.GetRecord(position); record.RecordHash == 0 && record.Shard == shard {
			positions = append(positions, position)
			ranges = append(ranges, protocol.SegmentRange{Segment: record.Segment, First: record.Sequence, Last: record.Sequence})
		}
	}
	for index := 0; index < len(ranges); {
		firstIndex := index
		for _, run := range a.fetchHeaders(server, ranges[index:]) {
			if index == len(ranges) || run.Segment != ranges[index].Segment || run.First != ranges[index].First || len(run.Headers) == 0 {
				break
			}
			if !matchesHeader(source.GetRecord(positions[index]), run.Headers[0]) {
				return positions[index] - 1, true
			}
			index++
		}
		if index == firstIndex {
			return positions[index] - 1, false
		}
	}
	return source.Through.Position, false
}

// matchesHeader accepts any invalid header for an invalid change, whose header the history omits.
func matchesHeader(record *block.Record, header []byte) bool {
	if record.Status == change.StatusInvalid {
		return isInvalidHeader(header, record.Sequence)
	}
	return bytes.Equal(record.EncodedHeader, header)
}

func isInvalidHeader(header []byte, sequence uint64) bool {
	return pipeline.ParseLargeHeader(rule.Seed{}, header, sequence).RequestDigest == change.Hash{}
}

func (r *instance) runAudit() {
	r.audit.readBlock = r.readAuditedBlock
	r.audit.fetchHeaders = func(server cluster.NodeID, ranges []protocol.SegmentRange) []protocol.HeaderRun {
		runs, _ := r.headers.fetchHeaders(server, ranges)
		return runs
	}
	r.audit.verifiedPositions = map[cluster.NodeID]uint64{}
	node.RunPeriodically(r.lifetime, auditInterval, func() {
		view := r.environment.Views.Get()
		r.audit.skipPositions(view, max(r.environment.Archive.GetCheckpoint().Head.Position, r.store.GetBase().Position))
		r.audit.compareReplicas(view)
	})
}

func (r *instance) readAuditedBlock(position uint64) *block.Block {
	if r.lifetime.Err() != nil {
		return nil
	}
	blocks, err := r.store.ReadBlocks(&protocol.ReadBlocks{From: position, To: position}, 1)
	if r.stopIfDamaged(err); err != nil {
		return nil
	}
	decoded, err := block.Decode(blocks[0].Data)
	if err != nil {
		r.stop(fmt.Errorf("%w: %w", store.ErrDamaged, err))
		return nil
	}
	return decoded
}
