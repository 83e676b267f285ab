package slotstore

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// A local table of rows ends with a summary, which lets a scan skip what it does not need: a filter of its directories
// and, in a layer, an index of its writes by position. Tables of earlier releases and archived tables are scanned without one.
var (
	summaryKey       = []byte{0xff, 1}
	writeIndexPrefix = []byte{0xff, 2}
)

const (
	// The index divides a layer's positions into 1<<chunkCountBits chunks, at most.
	chunkCountBits = 7
	// The index serves up to maxSelectedChunkCount chunks. More have so many results that a scan of the layer adds little.
	maxSelectedChunkCount = 4
)

// directoryScope is the part of one space that a scan needs.
type directoryScope struct {
	// hash is that of the names' prefix.
	hash         uint64
	onlyChildren bool
}

// getDirectoryPrefix returns the prefix of name that makeDirectoryPrefix gives for its parent.
func getDirectoryPrefix(name []byte) []byte { return name[:max(bytes.LastIndexByte(name, '/'), 0)+1] }

func getParentPrefix(prefix []byte) []byte { return getDirectoryPrefix(prefix[:len(prefix)-1]) }

func isTreeName(name []byte) bool { return name[0] == fileSpace || name[0] == directorySpace }

// appendElement appends the filter's element for the tables that have a name in s.
func (s directoryScope) appendElement(buffer []byte) []byte {
	if s.onlyChildren {
		s.hash = ^s.hash
	}
	return binary.LittleEndian.AppendUint64(buffer, s.hash)
}

// summaryWriter takes the records of one table, in order.
type summaryWriter struct {
	indexesWrites bool
	filter        sstable.FilterWriter
	lastPrefix    []byte
	names         byteHeap
	writes        []version
}

func newSummaryWriter(kind tableKind) *summaryWriter {
	return &summaryWriter{indexesWrites: kind == rowLayer, filter: filterPolicy.NewWriter(sstable.TableFilter)}
}

func (w *summaryWriter) addRecord(added *record) {
	if !isTreeName(added.name) {
		return
	}
	if w.indexesWrites && added.name[0] == fileSpace {
		w.writes = append(w.writes, version{added.position, w.names.addBytes(added.name)})
	}
	prefix := getDirectoryPrefix(added.name)
	if bytes.Equal(prefix, w.lastPrefix) {
		return
	}
	var buffer [8]byte
	w.filter.AddKey(directoryScope{xxhash.Sum64(prefix), true}.appendElement(buffer[:0]))
	for ancestor := prefix; !bytes.HasPrefix(w.lastPrefix, ancestor); ancestor = getParentPrefix(ancestor) {
		if w.filter.AddKey(directoryScope{hash: xxhash.Sum64(ancestor)}.appendElement(buffer[:0])); len(ancestor) == 1 {
			break
		}
	}
	w.lastPrefix = append(w.lastPrefix[:0], prefix...)
}

// writeSummary follows the records, whose positions are in positions.
func (w *summaryWriter) writeSummary(pacer *pacer, writer *sstable.Writer, positions positionRange) error {
	shift := max(bits.Len64(positions.getLength())-chunkCountBits, 0)
	if err := writer.Set(summaryKey, append([]byte{byte(shift)}, w.filter.Finish(nil)...)); err != nil || len(w.writes) == 0 {
		return err
	}
	firstChunk := positions.First >> shift
	chunks := make([][]version, positions.Through>>shift-firstChunk+1)
	for _, write := range w.writes {
		index := write.position>>shift - firstChunk
		chunks[index] = append(chunks[index], write)
	}
	var key []byte
	for _, write := range slices.Concat(chunks...) {
		key = appendKey(appendChunkPrefix(key[:0], write.position>>shift), w.names.getBytes(write.value), write.position)
		if err := cmp.Or(writer.Set(key, indexedValue), pacer.addWork(len(key))); err != nil {
			return err
		}
	}
	return nil
}

// indexedValue is the value of each record of the index.
var indexedValue = []byte{0}

func appendChunkPrefix(buffer []byte, chunk uint64) []byte {
	return binary.BigEndian.AppendUint64(append(buffer, writeIndexPrefix...), chunk)
}

// indexChunk has the names and positions of some writes of its table, without their rows.
type indexChunk struct {
	*table
	number uint64
}

func (c indexChunk) openCursor(q *query) cursor {
	return &tableCursor{table: c.table, query: q, prefix: appendChunkPrefix(nil, c.number), end: appendChunkPrefix(nil, c.number+1)}
}

// loadSummary returns nil if source is not a table with a summary.
func (q *query) loadSummary(source source) []byte {
	table, isTable := source.(*table)
	if !isTable || table.isArchived() {
		return nil
	}
	reader, err := table.loadReader(q)
	if err != nil {
		q.reportError(table, err)
		return nil
	}
	return reader.summary
}

// selectDirectory returns a source that has at least the records of whole in scope, or nil if there are none.
func (q *query) selectDirectory(whole source, scope directoryScope) source {
	if memory, isMemory := whole.(*memoryTable); isMemory {
		return memory.selectDirectory(scope)
	}
	if summary := q.loadSummary(whole); summary != nil {
		if q.key = scope.appendElement(q.key[:0]); !filterPolicy.MayContain(sstable.TableFilter, summary[1:], q.key) {
			return nil
		}
	}
	return whole
}

// selectWrites returns sources that have at least the writes of layer in positions. loadRow gives their rows.
func (s *scan) selectWrites(layer source, positions positionRange) (selected []source) {
	if memory, isMemory := layer.(*memoryTable); isMemory {
		return []source{memory.selectWrites(s, positions)}
	}
	summary, overlap := s.query.loadSummary(layer), positions.intersect(layer.getRange())
	if summary == nil || overlap == layer.getRange() || overlap.Through>>summary[0]-overlap.First>>summary[0] >= maxSelectedChunkCount {
		return []source{layer}
	}
	for number := overlap.First >> summary[0]; number <= overlap.Through>>summary[0]; number++ {
		selected = append(selected, indexChunk{getTable(layer), number})
	}
	return selected
}

// loadRow returns the current record of input with its row, or nil after an error.
func (q *query) loadRow(input *scanInput) *record {
	chunk, isChunk := input.source.(indexChunk)
	if !isChunk {
		return input.current
	}
	row := q.getCursor(chunk.table).seek(input.current.name, input.current.position)
	if row == nil || row.position != input.current.position || !bytes.Equal(row.name, input.current.name) {
		q.reportDamage(input.set, fmt.Errorf("table %d lacks the indexed row %q", chunk.Number, input.current.name))
		return nil
	}
	return row
}
