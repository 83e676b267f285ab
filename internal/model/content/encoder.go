// Package content encodes file content for storage, and decodes, verifies and
// caches it. docs/formats/content.md describes the encodings.
package content

import (
	"crypto/sha256"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// journal/content-encoding.md has the measurements behind these values.
const (
	// minCompressedBytes is the size below which compression saves too little to pay for its CPU.
	minCompressedBytes = 256
	// minDeltaFileBytes is the size below which a compressed file is small enough as it is.
	minDeltaFileBytes = 1 << 10
)

// IsDeltaSize reports whether a file of size bytes may be stored as a delta, or be the base of one.
func IsDeltaSize(size int) bool { return minDeltaFileBytes <= size && size <= MaxDeltaFileBytes }

// AppendEncoded appends the stored form of data to body. It sets the Size, SHA256, Encoding and StoredSize of
// operation, a put by agent whose path and base must be set. That form is a delta only if c holds the
// operation's own base. It keeps no reference to data, and does no I/O.
func (c Cache) AppendEncoded(body []byte, agent string, operation *change.Operation, data []byte) []byte {
	operation.Size, operation.SHA256 = uint64(len(data)), sha256.Sum256(data)
	var stored []byte
	if IsDeltaSize(len(data)) {
		baseHash, base := c.FindByName(NameBase(agent, operation.Path, operation.BaseVersion, operation.BaseSequence))
		// One version in 256 is whole, which bounds the chain that an indexer pulls from the logs for evicted content.
		if operation.SHA256[0] != 0 {
			stored = encodeDelta(base, data)
		}
		if base != nil {
			c.addContent(baseHash, base, savedFile)
		}
		c.addContent(operation.SHA256, data, savedFile)
	}
	offset := len(body)
	if stored != nil {
		body, operation.Encoding = append(body, stored...), change.EncodingBaseDelta
	} else {
		body, operation.Encoding = appendWholeFile(body, data)
	}
	operation.StoredSize = uint32(len(body) - offset)
	return body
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
func encodeDelta(base, data []byte) []byte {
	if base == nil {
		return nil
	}
	// Literals compress about as the whole file does, so beyond a third of the
	// size a delta saves too little to justify the slower read.
	const typicalInstructionBytes = 1536
	instructions := appendInstructions(make([]byte, 0, typicalInstructionBytes), base, data, len(data)/3)
	if instructions == nil {
		return nil
	}
	payload, isCompressed := appendSmallerForm(nil, instructions, appendZstd)
	return codec.Append(nil, &baseDelta{size: uint64(len(data)), compressed: isCompressed, instructions: payload})
}
