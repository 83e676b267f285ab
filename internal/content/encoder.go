// Package content encodes file content for storage, and decodes and verifies it.
package content

import (
	"crypto/sha256"

	"github.com/civet-labs/cutlog/internal/change"
)

// Encoder chooses the encoding of each put. It is safe for concurrent use. A nil
// Encoder writes no deltas.
type Encoder struct{}

// Candidate is saved content that can be the base of deltas once it is durable.
type Candidate struct{}

// AppendEncoded appends the stored form of data to body, and sets the Size,
// SHA256, Encoding and StoredSize of operation from it. The operation's Path
// and base must be set. It keeps no reference to data. It does no I/O, but
// compresses, so hold no lock. The Candidate is nil for a small file.
func (e *Encoder) AppendEncoded(body []byte, operation *change.Operation, data []byte) ([]byte, *Candidate) {
	operation.Size, operation.SHA256 = uint64(len(data)), sha256.Sum256(data)
	operation.Encoding, operation.StoredSize = change.EncodingRaw, uint32(len(data))
	return append(body, data...), nil
}

// MarkDurable offers c as a base. The caller guarantees that a quorum
// acknowledged, as record (segment, sequence), the very body that AppendEncoded
// wrote. It does no I/O, and nothing if c is nil.
func (c *Candidate) MarkDurable(shard uint32, segment, sequence uint64) {}
