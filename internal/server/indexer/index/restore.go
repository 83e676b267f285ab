package index

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/resolver/ordering"
	"github.com/civet-labs/cutlog/internal/server/resolver/rule"
)

const (
	// restoreRangeBytes of entries are scanned by one goroutine.
	restoreRangeBytes = 2 << 20
	// restoreBatchSize files enter the resolver at a time.
	restoreBatchSize = 1024
)

// Restored is the state from which an indexer continues.
type Restored struct {
	Resolver *rule.Resolver
	Cursor   ordering.Cursor
}

// Restore loads the state at the index's last position, and verifies the live
// files against the tree digest. It reads one snapshot, the epochs since, and one
// row for each log, so its cost does not grow with the history.
func (x *Index) Restore(ctx context.Context) (Restored, error) {
	restored, err := runQuery(ctx, x, 0, func(r *reader) Restored {
		if r.checkContinuity(); r.err != nil {
			return Restored{}
		}
		position := r.findLastPosition()
		x.committed.Advance(position)
		r.loadSnapshots()
		r.scanGlobalRows(nameKind, func(log protocol.LogID, name []byte) { r.logs.setAgent(log, string(name)) })
		if r.err != nil {
			return Restored{}
		}
		x.head = r.computeState(position)
		x.published.Advance(position)
		state, cutNumber := r.loadState()
		return Restored{state, ordering.Cursor{Position: position, CutNumber: cutNumber, Sequences: slices.Clone(x.logs.sequences)}}
	})
	if x.lifetime.Err() != nil {
		err = context.Cause(x.lifetime)
	}
	return restored, err
}

// findLastPosition returns the last block's position. It is the only record of
// the applied position, so it cannot disagree with the rows.
func (r *reader) findLastPosition() uint64 {
	iterator := r.openRange([]byte{epochSpace})
	if iterator == nil || !iterator.Last() {
		return 0
	}
	// The last epoch may hold only a snapshot.
	for key := iterator.Key(); key[epochPrefixBytes-1] != blockKind; key = iterator.Key() {
		if !iterator.SeekLT(bytes.Clone(key[:epochPrefixBytes])) {
			r.fail(iterator.Error())
			r.checkIntact(errors.New("rows exist, but no block does"))
			return 0
		}
	}
	return parsePosition(iterator.Key())
}

// scanGlobalRows calls visit for each row of a kind whose key is one 32-bit ID.
func (r *reader) scanGlobalRows(kind byte, visit func(id uint32, value []byte)) {
	defer r.closeIterators(0)
	iterator := r.openRange([]byte{globalSpace, kind})
	for isValid := iterator != nil && iterator.First(); isValid; isValid = iterator.Next() {
		visit(binary.BigEndian.Uint32(iterator.Key()[2:]), iterator.Value())
	}
}

func (r *reader) loadSnapshots() {
	r.scanGlobalRows(snapshotKind, func(epoch uint32, value []byte) {
		var row numberRow
		if r.checkIntact(codec.Decode(value, &row)); len(row) == 1 {
			r.snapshots = append(r.snapshots, snapshot{epoch, row[0]})
		}
	})
}

// loadState returns the resolver at the head, and a cut at or before it. The logs take a
// replay of up to an epoch of blocks, so they are loaded at the same time as the files.
func (r *reader) loadState() (state *rule.Resolver, cutNumber uint64) {
	logs := make([]rule.Log, len(r.logs.agents))
	var group errgroup.Group
	group.Go(func() (err error) {
		cutNumber, err = runQuery(r.ctx, r.Index, 0, func(logReader *reader) uint64 { return logReader.loadLogs(r.head.Position, logs) })
		return err
	})
	state = rule.Restore(r.head, logs, int(findSnapshot(r.snapshots, lastEpoch).fileCount))
	r.loadFiles(state)
	r.fail(group.Wait())
	return state, cutNumber
}

// loadLogs fills logs and the log table's positions, and returns a cut at or before position.
func (r *reader) loadLogs(position uint64, logs []rule.Log) (cutNumber uint64) {
	setLast := func(log protocol.LogID, sequence uint64, last mark) {
		logs[log] = rule.Log{Agent: r.logs.agents[log], Sequence: sequence, Position: last.getPosition(), Applied: last.isApplied()}
		r.logs.sequences[log] = sequence
	}
	iterator := r.openRange([]byte{globalSpace, logRunKind})
	for log := protocol.LogID(0); int(log) < len(logs) && r.err == nil; log++ {
		if iterator.SeekLT(makeGlobalKey(logRunKind, log+1)) && bytes.HasPrefix(iterator.Key(), makeGlobalKey(logRunKind, log)) {
			run, err := decodeLogRun(iterator.Key(), iterator.Value())
			if r.checkIntact(err); err == nil {
				setLast(log, run.first+uint64(len(run.marks))-1, run.marks[len(run.marks)-1])
			}
		}
		r.fail(iterator.Error())
	}
	epoch := r.getEpoch(position + 1)
	var d blockDecoder
	for done := r.getEpochBase(epoch); done < position && r.err == nil; {
		done = r.decodeBlock(done+1, &d, func() bool {
			setLast(d.log, d.sequence, r.logs.addPosition(epoch, d.log, d.sequence, d.head.Position, d.status))
			return true
		})
	}
	if position > 0 {
		d.start(r.loadBlock(position).getData())
	}
	return d.cutNumber
}

// loadFiles scans ranges of the tree on all processors, since no save is resolved yet.
func (r *reader) loadFiles(state *rule.Resolver) {
	loader := fileLoader{state: state}
	group, ctx := errgroup.WithContext(r.ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for paths := range r.splitTree(r.head.Position, "", "", restoreRangeBytes) {
		group.Go(func() error {
			_, err := runQuery(ctx, r.Index, r.head.Position, func(rangeReader *reader) struct{} {
				loader.loadRange(rangeReader, paths)
				return struct{}{}
			})
			return err
		})
	}
	if r.fail(group.Wait()); loader.digest != r.head.TreeDigest {
		r.checkIntact(fmt.Errorf("the files at position %d have tree digest %s, expected %s", r.head.Position, loader.digest, r.head.TreeDigest))
	}
}

// fileLoader collects the live files from several goroutines.
type fileLoader struct {
	mutex  sync.Mutex
	state  *rule.Resolver
	digest change.Hash
}

func (l *fileLoader) loadRange(r *reader, paths pathRange) {
	var batch rule.FileBatch
	r.fail(r.ctx.Err())
	for cursor := range r.scanRange(r.head.Position, "", paths) {
		if cursor.exists() {
			row := cursor.decodeFile()
			batch.AddFile(&row.entry, row.log)
		}
		if batch.GetFileCount() == restoreBatchSize {
			l.addBatch(&batch)
			r.fail(r.ctx.Err())
		}
	}
	l.addBatch(&batch)
}

// addBatch moves the files of batch to the resolver.
func (l *fileLoader) addBatch(batch *rule.FileBatch) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.state.RestoreFiles(batch)
	l.digest = l.digest.Add(batch.Digest)
	batch.Reset()
}
