package searchindex

import (
	"context"
	"iter"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/search"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// Tree is what an Index reads of the slot store.
type Tree interface {
	// GetHead returns the head through which a slot is complete.
	GetHead(cluster.Slot) change.Head
	// ListPages yields all pages of entries, once the slots are complete through the request's position.
	ListPages(context.Context, protocol.ReadTree) iter.Seq2[*protocol.TreePage, error]
}

// Index has shards with disjoint slots. It is safe for concurrent use.
type Index struct {
	tree     Tree
	maxBytes int64
	loads    sync.WaitGroup
	// shards is replaced under mutex, and never modified.
	mutex  sync.Mutex
	shards atomic.Pointer[[]*Shard]
}

// New returns an empty index that stays near or below maxBytes.
func New(tree Tree, maxBytes int64) *Index {
	x := &Index{tree: tree, maxBytes: maxBytes}
	x.shards.Store(new([]*Shard))
	return x
}

// GetByteCount returns about the memory of x.
func (x *Index) GetByteCount() (byteCount int64) {
	for _, shard := range *x.shards.Load() {
		byteCount += shard.byteCount.Load()
	}
	return byteCount
}

// OpenShard returns the shard that has slots, which lie in one range. A new one loads until it is complete or lifetime ends.
func (x *Index) OpenShard(lifetime context.Context, slots cluster.SlotSet) *Shard {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	shards := *x.shards.Load()
	for _, shard := range shards {
		if shard.slots.ContainsAll(slots) && !shard.isInvalid.Load() {
			shard.idleCount.Store(0)
			return shard
		}
	}
	added, isReplaced := newShard(x, slots), func(shard *Shard) bool { return shard.hasAny(slots) }
	x.shards.Store(new(append(slices.DeleteFunc(slices.Clone(shards), isReplaced), added)))
	x.loads.Go(func() { added.loadTree(lifetime) })
	return added
}

// Wait waits for the loads, whose context must have ended.
func (x *Index) Wait() { x.loads.Wait() }

// AppendRows follows the store's Append of the same rows, and precedes the reads at through. It waits for no search.
func (x *Index) AppendRows(slots cluster.SlotSet, after, through uint64, rows []protocol.SlotRow) {
	shards := *x.shards.Load()
	if len(shards) == 0 {
		return
	}
	batches := make([]batch, len(shards))
	for index, shard := range shards {
		batches[index] = batch{slots: shard.slots.Intersect(slots), after: after, through: through}
	}
	for index := range rows {
		if row := &rows[index]; row.WritesFile() {
			addWrite(batches, row)
		}
	}
	for index, shard := range shards {
		if !batches[index].slots.IsEmpty() {
			shard.enqueueBatch(batches[index])
		}
	}
}

// addWrite adds row to the batch that has its slot, if any.
func addWrite(batches []batch, row *protocol.SlotRow) {
	slot := row.GetSlot()
	for index := range batches {
		if target := &batches[index]; target.slots.Contains(slot) {
			hasText := row.Kind == protocol.PutRow && search.IsSearchable(row.Mode, row.Size)
			target.writes = append(target.writes, write{strings.Clone(row.Key), version{position: row.Position, hasText: hasText}})
			return
		}
	}
}

func (x *Index) dropShards(isDropped func(*Shard) bool) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.shards.Store(new(slices.DeleteFunc(slices.Clone(*x.shards.Load()), isDropped)))
}

// DropSlots discards all that x has derived from slots.
func (x *Index) DropSlots(slots cluster.SlotSet) {
	x.dropShards(func(shard *Shard) bool { return shard.hasAny(slots) })
}

// DropIdleShards discards the shards that were not opened during the last maxIdleCount calls, unless isRetained accepts their slots.
func (x *Index) DropIdleShards(maxIdleCount int64, isRetained func(cluster.SlotSet) bool) {
	x.dropShards(func(shard *Shard) bool { return shard.idleCount.Add(1) > maxIdleCount && !isRetained(shard.slots) })
}

// Compact applies the queued rows, and discards the versions that were replaced before the last retainedCompactionCount calls.
func (x *Index) Compact() {
	for _, shard := range *x.shards.Load() {
		shard.compact()
	}
	x.dropShards(func(shard *Shard) bool { return shard.isInvalid.Load() })
}
