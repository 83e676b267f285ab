package searchindex

import (
	"context"
	"iter"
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

// Index has up to one Shard for each range of slots. It is safe for concurrent use.
type Index struct {
	tree     Tree
	maxBytes int64
	shards   [cluster.SlotCount / protocol.SearchRangeSize]atomic.Pointer[Shard]
	loads    sync.WaitGroup
}

// New returns an empty index that stays near or below maxBytes.
func New(tree Tree, maxBytes int64) *Index { return &Index{tree: tree, maxBytes: maxBytes} }

// GetByteCount returns about the memory of x.
func (x *Index) GetByteCount() (byteCount int64) {
	for index := range x.shards {
		if shard := x.shards[index].Load(); shard != nil {
			byteCount += shard.byteCount.Load()
		}
	}
	return byteCount
}

// OpenShard returns the shard that has slots, which lie in one range. A new one loads until it is complete or lifetime ends.
func (x *Index) OpenShard(lifetime context.Context, slots cluster.SlotSet) *Shard {
	pointer := &x.shards[slots.GetFirst()/protocol.SearchRangeSize]
	for {
		current := pointer.Load()
		if current != nil && current.slots.ContainsAll(slots) && !current.isInvalid.Load() {
			current.idleCount.Store(0)
			return current
		}
		if added := newShard(x, slots); pointer.CompareAndSwap(current, added) {
			x.loads.Go(func() { added.loadTree(lifetime) })
			return added
		}
	}
}

// Wait waits for the loads, whose context must have ended.
func (x *Index) Wait() { x.loads.Wait() }

// AppendRows follows the store's Append of the same rows, and precedes the reads at through. It waits for no search.
func (x *Index) AppendRows(slots cluster.SlotSet, after, through uint64, rows []protocol.SlotRow) {
	var shards [len(x.shards)]*Shard
	var batches [len(x.shards)]batch
	for index := range shards {
		if shards[index] = x.shards[index].Load(); shards[index] != nil {
			batches[index] = batch{slots: shards[index].slots.Intersect(slots), after: after, through: through}
		}
	}
	if shards == [len(shards)]*Shard{} {
		return
	}
	for index := range rows {
		if row := &rows[index]; row.WritesFile() {
			slot := row.GetSlot()
			if target := &batches[slot/protocol.SearchRangeSize]; target.slots.Contains(slot) {
				hasText := row.Kind == protocol.PutRow && search.IsSearchable(row.Mode, row.Size)
				target.writes = append(target.writes, write{strings.Clone(row.Key), version{position: row.Position, hasText: hasText}})
			}
		}
	}
	for index, shard := range shards {
		if !batches[index].slots.IsEmpty() {
			shard.enqueueBatch(batches[index])
		}
	}
}

// DropSlots discards all that x has derived from slots.
func (x *Index) DropSlots(slots cluster.SlotSet) {
	for index := range x.shards {
		if shard := x.shards[index].Load(); shard != nil && !shard.slots.Intersect(slots).IsEmpty() {
			x.shards[index].CompareAndSwap(shard, nil)
		}
	}
}

// DropIdleShards discards the shards that were not opened during the last maxIdleCount calls, unless isRetained accepts their slots.
func (x *Index) DropIdleShards(maxIdleCount int64, isRetained func(cluster.SlotSet) bool) {
	for index := range x.shards {
		if shard := x.shards[index].Load(); shard != nil && shard.idleCount.Add(1) > maxIdleCount && !isRetained(shard.slots) {
			x.shards[index].CompareAndSwap(shard, nil)
		}
	}
}

// Compact applies the queued rows, and discards the versions that were replaced before the last retainedCompactionCount calls.
func (x *Index) Compact() {
	for index := range x.shards {
		if shard := x.shards[index].Load(); shard != nil {
			if shard.compact(); shard.isInvalid.Load() {
				x.shards[index].CompareAndSwap(shard, nil)
			}
		}
	}
}
