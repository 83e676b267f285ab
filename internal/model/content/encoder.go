// Package content encodes file content for storage, and decodes, verifies and
// caches it. docs/formats/content.md describes the encodings.
package content

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// journal/content-encoding.md has the measurements behind these values.
const (
	// minCompressedBytes is the size below which compression saves too little to pay for its CPU.
	minCompressedBytes = 256
	// minDeltaFileBytes is the size below which a compressed file is small enough as it is.
	minDeltaFileBytes = 8 << 10
	// targetChainLength bounds the number of records that a read fetches for a base.
	targetChainLength = 12
)

// IsDeltaSize reports whether a file of size bytes may be stored as a delta, or be the base of one.
func IsDeltaSize(size int) bool { return minDeltaFileBytes <= size && size <= MaxDeltaFileBytes }

// Encoder chooses the encoding of each put. The base of a delta is the content
// that its cache last saw at the path; any durable content is a correct base,
// whatever the version that the put names. It is safe for concurrent use. A nil
// Encoder writes no deltas.
type Encoder struct {
	cache       Cache
	chainLength int
}

// NewEncoder returns an Encoder that takes its bases from cache.
func NewEncoder(cache Cache) *Encoder { return &Encoder{cache, targetChainLength} }

// Candidate is saved content that can be the base of deltas once it is durable.
type Candidate struct {
	cache     Cache
	path      string
	hash      change.Hash
	data      []byte
	baseChain []change.Locator
	// locator lacks the identity of the record.
	locator change.Locator
}

// AppendEncoded appends the stored form of data to body, which starts at offset 0
// of the record's body. It sets the Size, SHA256, Encoding and StoredSize of
// operation, whose Path must be set. It keeps no reference to data, and does no
// I/O. The Candidate is nil if data is not of a delta size.
func (e *Encoder) AppendEncoded(body []byte, operation *change.Operation, data []byte) ([]byte, *Candidate) {
	operation.Size, operation.SHA256 = uint64(len(data)), sha256.Sum256(data)
	usesDeltas := e != nil && IsDeltaSize(len(data))
	var base *cachedFile
	if usesDeltas {
		base = e.cache.findBase(operation.Path)
	}
	offset := len(body)
	if stored := e.encodeDelta(base, data); stored != nil {
		body, operation.Encoding = append(body, stored...), change.EncodingDelta
	} else {
		body, operation.Encoding = appendWholeFile(body, data)
	}
	operation.StoredSize = uint32(len(body) - offset)
	if !usesDeltas {
		return body, nil
	}
	candidate := &Candidate{
		cache: e.cache, path: operation.Path, hash: operation.SHA256, data: bytes.Clone(data),
		locator: change.Locator{Offset: uint32(offset), Length: operation.StoredSize, Encoding: operation.Encoding},
	}
	if operation.Encoding == change.EncodingDelta {
		candidate.baseChain = base.chain
	}
	return body, candidate
}

// MarkDurable offers c as a base. The caller guarantees that a quorum
// acknowledged, as record (segment, sequence), the very body that AppendEncoded
// wrote. It does no I/O, and nothing if c is nil.
func (c *Candidate) MarkDurable(shard uint32, segment, sequence uint64) {
	if c == nil {
		return
	}
	locator := c.locator
	locator.Shard, locator.Segment, locator.Sequence = shard, segment, sequence
	c.cache.insertFile(c.path, c.hash, &cachedFile{c.data, append(slices.Clip(c.baseChain), locator)})
}

func appendWholeFile(body, data []byte) ([]byte, change.Encoding) {
	compress, encoding := appendZstd, change.EncodingZstd
	if len(data) <= maxS2FileBytes {
		compress, encoding = appendS2, change.EncodingS2
	}
	body, isCompressed := appendSmallerForm(body, data, compress)
	if !isCompressed {
		encoding = change.EncodingRaw
	}
	return body, encoding
}

// appendSmallerForm appends the result of compress if that is smaller than data, and data otherwise.
func appendSmallerForm(body, data []byte, compress func(output, data []byte) []byte) (_ []byte, isCompressed bool) {
	if len(data) >= minCompressedBytes {
		compressed := compress(body, data)
		if len(compressed)-len(body) < len(data) {
			return compressed, true
		}
		body = compressed[:len(body)]
	}
	return codec.AppendInChunks(body, data), false
}

// encodeDelta returns the stored form of data as a delta from base, or nil if
// the file should be stored whole.
func (e *Encoder) encodeDelta(base *cachedFile, data []byte) []byte {
	size := uint64(len(data))
	if base == nil || len(base.chain) > e.chainLength || sumLengths(base.chain) > MaxChainFactor*size {
		return nil
	}
	instructions := appendInstructions(nil, base.data, data)
	// Literals compress about as the whole file does, so beyond a third of the
	// size a delta saves too little to justify the slower read.
	if len(instructions) > len(data)/3 {
		return nil
	}
	payload, isCompressed := appendSmallerForm(nil, instructions, appendZstd)
	return codec.Append(nil, &delta{base.chain, size, isCompressed, payload})
}
