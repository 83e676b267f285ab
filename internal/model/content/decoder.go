package content

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"sync"

	"github.com/civet-labs/cutlog/internal/model/change"
)

// ListChain returns the locators whose stored bytes Decode needs besides stored,
// which entry.Locator addresses. It returns none for a whole file.
func ListChain(entry *change.Entry, stored []byte) ([]change.Locator, error) {
	if entry.Locator.Encoding != change.EncodingDelta {
		return nil, nil
	}
	parsed, err := parseDelta(stored)
	if err != nil {
		return nil, err
	}
	if parsed.size != entry.Size {
		return nil, fmt.Errorf("delta target has %d bytes, expected %d", parsed.size, entry.Size)
	}
	return parsed.chain, nil
}

// DecodeParts returns the content of entry, verified against its size and SHA-256. parts is a whole file and the
// deltas after it. If it is empty or starts with a delta, cached is the base. The result shares no memory with the arguments.
func DecodeParts(entry *change.Entry, cached []byte, parts []Part) ([]byte, error) {
	if len(parts) < 2 {
		return new(chainBuffers).decodeParts(entry, cached, parts)
	}
	buffers := chainBufferPool.Get().(*chainBuffers)
	defer chainBufferPool.Put(buffers)
	data, err := buffers.decodeParts(entry, cached, parts)
	return bytes.Clone(data), err
}

// chainBuffers hold two consecutive versions of a chain.
type chainBuffers struct{ last, spare []byte }

var chainBufferPool = sync.Pool{New: func() any { return new(chainBuffers) }}

// decodeParts may return b.last, but never b.spare.
func (b *chainBuffers) decodeParts(entry *change.Entry, cached []byte, parts []Part) (data []byte, err error) {
	maxSize := min(entry.Size, change.MaxFileBytes)
	if data = cached; len(parts) == 0 {
		data = append([]byte{}, cached...)
	} else if len(parts) > 1 {
		maxSize = MaxDeltaFileBytes
	}
	for index, part := range parts {
		switch {
		case part.IsDelta():
			data, err = applyDelta(b.spare, data, part)
		case index == 0:
			data, err = decodeWholeFile(b.spare, part.Encoding, part.Data, maxSize)
		default:
			err = fmt.Errorf("part %d of the chain has encoding %d, expected a delta", index, part.Encoding)
		}
		if err != nil {
			return nil, err
		}
		b.last, b.spare = data, b.last
	}
	if uint64(len(data)) != entry.Size {
		return nil, fmt.Errorf("content has %d bytes, expected %d", len(data), entry.Size)
	}
	if hash := change.Hash(sha256.Sum256(data)); hash != entry.SHA256 {
		return nil, fmt.Errorf("content has SHA-256 %s, expected %s", hash, entry.SHA256)
	}
	return data, nil
}

func decodeWholeFile(buffer []byte, encoding change.Encoding, stored []byte, maxSize uint64) ([]byte, error) {
	switch encoding {
	case change.EncodingRaw:
		return bytes.Clone(stored), nil
	case change.EncodingZstd:
		return decodeZstd(buffer, stored, maxSize)
	case change.EncodingS2:
		return decodeS2(stored, maxSize)
	default:
		return nil, fmt.Errorf("encoding %d is not that of a whole file", encoding)
	}
}

// Flatten returns a whole copy of the content of entry, of which parts is the complete chain.
func Flatten(entry *change.Entry, parts []Part) (Part, error) {
	buffers := chainBufferPool.Get().(*chainBuffers)
	defer chainBufferPool.Put(buffers)
	data, err := buffers.decodeParts(entry, nil, parts)
	if err != nil {
		return Part{}, err
	}
	stored, encoding := appendWholeFile(buffers.spare[:0], data)
	return Part{encoding, bytes.Clone(stored)}, nil
}
