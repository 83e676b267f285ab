package index

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/resolver/rule"
)

// targetBlockBytes holds about 50 typical changes. A reader of one change
// recomputes the history hash from the start of its block.
const targetBlockBytes = 8 << 10

// block is a run of consecutive changes in one epoch: a blockHeader, then
// records, each after its length, so that a reader can skip it.
type block struct {
	lastPosition uint64
	data         []byte
	// A queued block of one large change has encode instead of data, because
	// every later outcome would wait for the copy. It counts as headerBytes.
	encode      func() []byte
	headerBytes int
}

// minDeferredHeaderBytes take about 100 µs to copy into new memory.
const minDeferredHeaderBytes = 128 << 10

// makeDeferredBlock keeps source's header, which must stay unchanged.
func makeDeferredBlock(header blockHeader, source record) block {
	source.modes, source.conflicts = slices.Clone(source.modes), slices.Clone(source.conflicts)
	return block{lastPosition: header.before.Position + 1, headerBytes: len(source.header), encode: sync.OnceValue(func() []byte {
		return encodeLargeBlock(&header, &source)
	})}
}

// encodeLargeBlock gives the bytes of header and appendRecord in one allocation. The
// record is encoded first, after a gap for the block's header and the record's length.
func encodeLargeBlock(header *blockHeader, source *record) []byte {
	const slackBytes, maxConflictBytes = 16 << 10, 32
	prefix := codec.Append(nil, header)
	gapBytes := len(prefix) + binary.MaxVarintLen64
	capacity := gapBytes + slackBytes + len(source.header) + len(source.modes) + maxConflictBytes*len(source.conflicts)
	data := codec.Append(make([]byte, gapBytes, capacity), source)
	prefix = binary.AppendUvarint(prefix, uint64(len(data)-gapBytes))
	data = data[gapBytes-len(prefix):]
	copy(data, prefix)
	return data
}

func (b block) getData() []byte {
	if b.encode != nil {
		return b.encode()
	}
	return b.data
}

func (b block) getQueueBytes() int { return len(b.data) + b.headerBytes }

type blockHeader struct {
	// before is the state before the block's first change.
	before change.Head
	// cutNumber is the cut of the block's first change.
	cutNumber uint64
}

// Code implements codec.Value.
func (h *blockHeader) Code(c *codec.Coder) {
	h.before.Code(c)
	codec.Uint(c, &h.cutNumber)
}

// record is one change in a block. Its position and its history hash follow
// from those before it. Its tree digest is stored, because recomputing that
// would take a random read for each operation.
type record struct {
	log        protocol.LogID
	sequence   uint64
	segment    protocol.SegmentID
	shard      uint32
	status     change.Status
	header     []byte // as the writer encoded it; empty for an invalid change
	modes      []change.Mode
	treeDigest change.Hash
	conflicts  []rule.Conflict
}

// Code implements codec.Value.
func (r *record) Code(c *codec.Coder) {
	codec.Uint(c, &r.log)
	codec.Uint(c, &r.sequence)
	codec.Uint(c, &r.segment)
	codec.Uint(c, &r.shard)
	codec.Uint(c, &r.status)
	c.Bytes(&r.header)
	if r.status == change.StatusApplied {
		codec.Slice(c, &r.modes, codec.Uint)
		c.Fixed(r.treeDigest[:])
	} else {
		codec.Slice(c, &r.conflicts, codeConflict)
	}
}

func codeConflict(c *codec.Coder, conflict *rule.Conflict) {
	codec.Uint(c, &conflict.Operation)
	codec.Uint(c, &conflict.Reason)
	codec.Uint(c, &conflict.Position)
	codec.Uint(c, &conflict.Log)
	c.Bool(&conflict.Deferred)
}

// blockDecoder steps through the records of a block. Its fields describe the current record.
type blockDecoder struct {
	record
	// head has a valid HistoryHash only if extendHash was called for every record.
	head      change.Head
	cutNumber uint64
	parsed    change.Header
	remainder []byte
	err       error
}

func (d *blockDecoder) start(data []byte) {
	var header blockHeader
	d.remainder, d.err = codec.DecodePrefix(data, &header)
	d.head, d.cutNumber = header.before, header.cutNumber
}

// appendRecord appends a record's length and its encoding, which it builds in scratch.
func appendRecord(data []byte, source *record, scratch *[]byte) []byte {
	*scratch = codec.Append((*scratch)[:0], source)
	return append(binary.AppendUvarint(data, uint64(len(*scratch))), *scratch...)
}

func (d *blockDecoder) takeRecord() (encoded []byte) {
	length, start := binary.Uvarint(d.remainder)
	if start <= 0 || length > uint64(len(d.remainder)-start) {
		d.err = fmt.Errorf("%w: the length of the record after position %d", codec.ErrMalformed, d.head.Position)
		return nil
	}
	encoded, d.remainder = d.remainder[start:][:length], d.remainder[start:][length:]
	d.head.Position++
	return encoded
}

// seek decodes the record at position, and not those before it, so neither hash in d.head is valid.
func (d *blockDecoder) seek(position uint64) {
	for d.head.Position+1 < position && d.err == nil {
		d.takeRecord()
	}
	if d.next(); d.err == nil && d.head.Position != position {
		d.err = fmt.Errorf("%w: a block lacks position %d", codec.ErrMalformed, position)
	}
}

func (d *blockDecoder) next() bool {
	if len(d.remainder) == 0 || d.err != nil {
		return false
	}
	d.conflicts = d.conflicts[:0]
	if encoded := d.takeRecord(); d.err == nil {
		d.err = codec.Decode(encoded, &d.record)
	}
	if d.status == change.StatusApplied {
		d.head.TreeDigest = d.treeDigest
	}
	return d.err == nil
}

// parseHeader decodes the current record's header into d.parsed. The resolver has validated it.
func (d *blockDecoder) parseHeader() {
	if d.status == change.StatusInvalid {
		d.parsed = change.Header{}
	} else if err := codec.Decode(d.header, &d.parsed); err != nil {
		d.parsed, d.err = change.Header{}, err
	}
}

// extendHash parses the current record's header and adds the change to the history hash.
func (d *blockDecoder) extendHash(agent string) {
	var requestDigest change.Hash
	if d.parseHeader(); d.status != change.StatusInvalid {
		requestDigest = d.parsed.ComputeRequestDigest()
	}
	d.head.HistoryHash = change.ExtendHistoryHash(d.head.HistoryHash, agent, d.sequence, d.status, requestDigest)
}

// writesFile reports whether an operation of the current record put or deleted a file.
func (d *blockDecoder) writesFile(operation *change.Operation) bool {
	hadFile := operation.BaseVersion != 0 || operation.BaseSequence != 0
	return d.status == change.StatusApplied && (operation.Kind == change.Put || operation.Kind == change.Delete && hadFile)
}
