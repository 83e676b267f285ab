package index

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/wakeup"
)

// A page ends at pageBytes of results, or after about 10 ms of work, so that
// clients can tell a slow indexer from a long query.
const (
	pageBytes = 512 << 10
	// pageWork counts iterator steps; the other costs are in that unit.
	pageWork   = 64 << 10
	seekWork   = 16
	recordWork = 6
)

// reader is the state of one query. After its first error, reads return nothing.
type reader struct {
	*Index
	ctx context.Context
	err error
	// work measures the effort so far.
	work int

	// iterator serves point reads. It holds the rows through iteratorPosition, and those of iteratorSnapshots.
	iterator          *pebble.Iterator
	iteratorPosition  uint64
	iteratorSnapshots []snapshot
	openIterators     []*pebble.Iterator
	key, blockBuffer  []byte
}

// runQuery runs a query that reads the positions through position, which must be appended.
func runQuery[T any](ctx context.Context, x *Index, position uint64, query func(*reader) T) (result T, err error) {
	if !x.users.TryRLock() {
		return result, errClosed
	}
	defer x.users.RUnlock()
	if x.lifetime.Err() != nil {
		return result, errClosed
	}
	if last := x.GetHead().Position; position > last {
		return result, apierror.New(apierror.Unavailable, "this indexer is at position %d, before position %d", last, position)
	}
	r := &reader{Index: x, ctx: ctx}
	defer func() {
		r.closeIterators(0)
		if r.iterator != nil {
			r.fail(r.iterator.Close())
		}
		if err = r.err; err != nil {
			result = *new(T)
		}
	}()
	return query(r), nil
}

func (r *reader) fail(err error) {
	if r.err == nil {
		r.err = err
	}
}

// checkIntact treats err, if it is the query's first, as damage to the index.
func (r *reader) checkIntact(err error) {
	if err != nil && r.err == nil {
		r.reportDamage(err)
		r.err = context.Cause(r.lifetime)
	}
}

// HasRows reports whether Pebble holds the rows through position.
func (x *Index) HasRows(position uint64) bool { return x.committed.Get() >= position }

// WaitForRows waits until Pebble holds the rows through position.
func (x *Index) WaitForRows(ctx context.Context, position uint64) error {
	if x.HasRows(position) {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(x.lifetime, cancel)()
	wakeup.Notify(x.hasWork)
	wakeup.Notify(x.isAwaited)
	return x.committed.Wait(ctx, position)
}

func (r *reader) waitForRows(position uint64) bool {
	if r.err == nil {
		r.fail(r.WaitForRows(r.ctx, position))
	}
	return r.err == nil
}

// openRange returns an iterator over the keys that start with prefix, or nil after an error.
func (r *reader) openRange(prefix []byte) *pebble.Iterator {
	if r.err != nil {
		return nil
	}
	iterator, err := r.database.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: makeUpperBound(prefix)})
	if r.fail(err); err == nil {
		r.openIterators = append(r.openIterators, iterator)
	}
	r.work += 4 * seekWork
	return iterator
}

// closeIterators closes those from openRange, except the first keepCount, and collects their errors.
func (r *reader) closeIterators(keepCount int) {
	for _, iterator := range r.openIterators[keepCount:] {
		r.fail(iterator.Close())
	}
	r.openIterators = r.openIterators[:keepCount]
}

// prepareIterator makes r.iterator hold the rows through position.
func (r *reader) prepareIterator(position uint64) bool {
	if r.iterator != nil && r.iteratorPosition >= position || !r.waitForRows(position) {
		return r.err == nil
	}
	if r.iterator != nil {
		r.fail(r.iterator.Close())
	}
	var err error
	r.iteratorPosition, r.iteratorSnapshots = r.committed.Get(), r.getSnapshots()
	r.iterator, err = r.database.NewIter(nil)
	r.fail(err)
	return r.err == nil
}

// seekRow returns the first row at or after key, among at least the rows through
// position, or nil. The result is valid until the next seek.
func (r *reader) seekRow(position uint64, key []byte) (foundKey, value []byte) {
	if !r.prepareIterator(position) {
		return nil, nil
	}
	if r.work += seekWork; !r.iterator.SeekGE(key) {
		r.fail(r.iterator.Error())
		return nil, nil
	}
	value, err := r.iterator.ValueAndErr()
	if r.fail(err); err != nil {
		return nil, nil
	}
	return r.iterator.Key(), value
}

// loadBlock returns the block that holds an appended position. Its data is
// valid until the next call, and empty after an error.
func (r *reader) loadBlock(position uint64) block {
	r.mutex.Lock()
	if position > r.committed.Get() {
		defer r.mutex.Unlock()
		index, _ := slices.BinarySearchFunc(r.queue, position, func(queued block, position uint64) int { return cmp.Compare(queued.lastPosition, position) })
		return r.queue[index]
	}
	r.mutex.Unlock()
	r.key = appendPosition(appendEpochPrefix(r.key[:0], r.getEpoch(position), blockKind), position)
	key, value := r.seekRow(position, r.key)
	if !bytes.HasPrefix(key, r.key[:epochPrefixBytes]) {
		r.checkIntact(fmt.Errorf("no block holds position %d", position))
		return block{lastPosition: position}
	}
	lastPosition := parsePosition(key)
	if r.blockBuffer = append(r.blockBuffer[:0], value...); len(value) == 0 {
		if r.blockBuffer = r.appendParts(r.blockBuffer, lastPosition); r.err != nil {
			return block{lastPosition: lastPosition}
		}
	}
	return block{lastPosition: lastPosition, data: r.blockBuffer}
}

// decodeBlock calls visit for each record of the block that holds position,
// until it returns false. It returns the block's last position.
func (r *reader) decodeBlock(position uint64, decoder *blockDecoder, visit func() bool) uint64 {
	source := r.loadBlock(position)
	for decoder.start(source.getData()); decoder.next() && visit(); {
		r.work += recordWork
	}
	r.work += len(source.getData()) / 64
	r.checkIntact(decoder.err)
	return source.lastPosition
}

func (r *reader) computeState(position uint64) change.Head {
	var decoder blockDecoder
	if position > 0 {
		agents := r.getAgents()
		r.decodeBlock(position, &decoder, func() bool {
			decoder.extendHash(agents[decoder.log])
			return decoder.head.Position < position
		})
	}
	return decoder.head
}

// GetState returns the hashes at an appended position.
func (x *Index) GetState(ctx context.Context, position uint64) (change.Head, error) {
	return runQuery(ctx, x, position, func(r *reader) change.Head {
		if head := x.GetHead(); head.Position == position {
			return head
		}
		return r.computeState(position)
	})
}
