package index

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

const (
	// batchDelay collects full blocks and batches worth sorting. A reader that needs
	// the rows ends it, but then waits for the whole batch, so it must be short.
	batchDelay = 5 * time.Millisecond
	// Once no reader has waited for unreadTimeout, batches are longer. Their rows lie closer
	// together in the memtable, so each takes fewer cache misses (journal/save-path.md).
	unreadBatchDelay = 40 * time.Millisecond
	unreadTimeout    = 10 * time.Second
	maxBatchBytes    = 2 << 20
	// maxRowBytes exceeds the key and the value of an operation's row.
	maxRowBytes = change.MaxPathBytes + 256
	// rowOverheadBytes exceeds what a batch adds to a row, and the key of a block.
	rowOverheadBytes = 32
)

// rowBuffer collects rows so that they enter the memtable in key order, where
// each insertion starts from the previous one instead of the skip list's top.
//
// Neither its arena nor a batch may grow by append or by one large copy. Those cannot be preempted, so
// a garbage collection could not end, and the resolver's next allocation would wait (journal/isolation.md).
type rowBuffer struct {
	arena []byte
	rows  []rowBounds
}

type rowBounds struct{ start, keyEnd, end uint32 }

// addRow completes a row whose key the caller has appended to the arena. A nil value is empty.
func (b *rowBuffer) addRow(arenaWithKey []byte, value codec.Value) {
	row := rowBounds{start: uint32(len(b.arena)), keyEnd: uint32(len(arenaWithKey))}
	if b.arena = arenaWithKey; value != nil {
		b.arena = codec.Append(b.arena, value)
	}
	row.end = uint32(len(b.arena))
	b.rows = append(b.rows, row)
	b.arena = codec.Grow(b.arena, maxRowBytes)
}

func (b *rowBuffer) moveTo(batch *pebble.Batch) {
	slices.SortFunc(b.rows, func(left, right rowBounds) int {
		return bytes.Compare(b.arena[left.start:left.keyEnd], b.arena[right.start:right.keyEnd])
	})
	for _, row := range b.rows {
		setRow(batch, b.arena[row.start:row.keyEnd], b.arena[row.keyEnd:row.end])
	}
	b.arena, b.rows = b.arena[:0], b.rows[:0]
}

func setRow(batch *pebble.Batch, key, value []byte) {
	_ = batch.Set(key, value, nil) // only an indexed batch can fail
}

// writer turns queued blocks into rows.
type writer struct {
	*Index
	batch   *pebble.Batch
	rows    rowBuffer
	decoder blockDecoder
	file    fileRow
}

func (x *Index) runWriter(ctx context.Context) error {
	w := writer{Index: x, batch: x.database.NewBatch(pebble.WithMaxRetainedSizeBytes(4 * maxBatchBytes))}
	defer w.batch.Close()
	delay := time.NewTimer(0)
	var awaitedAt time.Time
	for {
		select {
		case <-x.hasWork:
			if time.Since(awaitedAt) < unreadTimeout {
				delay.Reset(batchDelay)
			} else {
				delay.Reset(unreadBatchDelay)
			}
			select {
			case <-delay.C:
			case <-x.isAwaited:
				awaitedAt = time.Now()
			}
		case <-ctx.Done():
		}
		// After ctx ends, this last pass spares the next start a replay.
		isLastPass := ctx.Err() != nil
		for target := x.GetHead().Position; x.committed.Get() < target && x.lifetime.Err() == nil; {
			if err := w.commitBlocks(w.peekBlocks()); err != nil {
				return err
			}
		}
		if isLastPass {
			return nil
		}
	}
}

// peekBlocks seals and returns the blocks of the next batch.
func (w *writer) peekBlocks() []block {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	count := 0
	for byteCount := 0; count < len(w.queue) && byteCount < maxBatchBytes; count++ {
		byteCount += w.queue[count].getQueueBytes()
	}
	w.isLastOpen = w.isLastOpen && count < len(w.queue)
	return w.queue[:count:count]
}

func (w *writer) commitBlocks(blocks []block) error {
	w.batch.Reset()
	byteCount := 0
	for _, source := range blocks {
		if err := w.addDerivedRows(source); err != nil {
			return err
		}
		byteCount += source.getQueueBytes()
	}
	if err := w.moveRowsToBatch(blocks); err != nil {
		return err
	}
	position := blocks[len(blocks)-1].lastPosition
	moveMarker(w.batch, w.committed.Get(), position)
	if err := w.batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	clear(w.queue[:len(blocks)])
	w.queue, w.queueBytes = w.queue[len(blocks):], w.queueBytes-byteCount
	w.logs.dropEpochsBefore(w.getEpoch(position + 1))
	w.committed.Advance(position)
	return nil
}

// moveRowsToBatch adds the blocks themselves and w.rows, and grows the batch at most once.
func (w *writer) moveRowsToBatch(blocks []block) error {
	const markerRowCount = 2
	byteCount := len(w.rows.arena) + rowOverheadBytes*(len(w.rows.rows)+markerRowCount)
	for _, source := range blocks {
		byteCount += len(source.getData()) + rowOverheadBytes*source.countRows()
	}
	if err := w.batch.SetRepr(codec.Grow(w.batch.Repr(), byteCount)); err != nil {
		return err
	}
	for _, source := range blocks {
		w.setBlockRows(source)
	}
	w.rows.moveTo(w.batch)
	return nil
}

// addDerivedRows adds the rows that follow from a block.
func (w *writer) addDerivedRows(source block) error {
	epoch := w.getEpoch(source.lastPosition)
	for w.decoder.start(source.getData()); w.decoder.next(); {
		if log := w.decoder.log; w.decoder.sequence == 1 {
			setRow(w.batch, makeGlobalKey(nameKind, log), []byte(w.getAgents()[log]))
		}
		w.addOperationRows(epoch)
	}
	if source.lastPosition%w.epochLength == 0 {
		w.addLogRuns(epoch)
	}
	return w.decoder.err
}

func (w *writer) addOperationRows(epoch uint32) {
	d, rows := &w.decoder, &w.rows
	d.parseHeader()
	position := d.head.Position
	published := change.Published{Header: d.parsed, Shard: d.shard, Segment: d.segment}
	published.Sequence, published.Position = d.sequence, position
	if d.status == change.StatusApplied {
		for index, entry := range published.ListPuts() {
			entry.Mode = d.modes[index]
			w.file = fileRow{entry, d.log}
			rows.addRow(appendPathVersion(appendEpochPrefix(rows.arena, epoch, versionKind), entry.Path, position), &w.file)
		}
	}
	for index := range d.parsed.Operations {
		switch operation := &d.parsed.Operations[index]; {
		case !d.writesFile(operation):
			rows.addRow(appendPathVersion(appendEpochPrefix(rows.arena, epoch, touchKind), operation.Path, position), nil)
		case operation.Kind == change.Delete:
			rows.addRow(appendPathVersion(appendEpochPrefix(rows.arena, epoch, versionKind), operation.Path, position), nil)
			rows.addRow(appendPathVersion(append(rows.arena, globalSpace, deletionKind), operation.Path, position), &numberRow{uint64(d.log)})
		}
	}
}

// addLogRuns writes the positions of each log in an epoch that has ended.
func (w *writer) addLogRuns(epoch uint32) {
	w.mutex.Lock()
	runs := w.logs.epochs[epoch-w.logs.epochs[0].number].runs // immutable from here on
	w.mutex.Unlock()
	for log, run := range runs {
		sequence := run.first - 1
		for marks := range slices.Chunk(run.marks, maxRunRowLength) {
			sequence += uint64(len(marks))
			setRow(w.batch, makeLogRunKey(uint32(log), sequence), encodeMarks(marks))
		}
	}
}
