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

// The spare capacity of a pooled buffer speeds up the last zstd block, which pays for a copy of this size.
const maxCopiedBytes = 1 << 20

// DecodeParts returns the content of entry, verified against its size and SHA-256. parts is a whole file and the
// deltas after it. If it is empty or starts with a delta, base precedes it. The result shares no memory with the arguments.
func DecodeParts(entry *change.Entry, base []byte, parts []Part) ([]byte, error) {
	if len(parts) == 1 && entry.Size > maxCopiedBytes {
		return new(ChainDecoder).decodeEntry(entry, base, parts)
	}
	decoder := chainDecoderPool.Get().(*ChainDecoder)
	defer decoder.returnToPool()
	data, err := decoder.decodeEntry(entry, base, parts)
	return bytes.Clone(data), err
}

// DecodeBase is DecodeParts for content that a Cache may get. The result has no Description.
func DecodeBase(entry *change.Entry, base Base, parts []Part) (decoded Base, err error) {
	if entry.Size > maxCopiedBytes {
		decoded.Data, err = DecodeParts(entry, base.Data, parts)
		return decoded, err
	}
	decoder := chainDecoderPool.Get().(*ChainDecoder)
	defer decoder.returnToPool()
	decoder.data = base.Data
	if err = decoder.ApplyParts(parts, entry.Size); err != nil {
		return Base{}, err
	}
	hash, states := hashAfterPrefix(base, decoder.data)
	if err = decoder.checkContent(entry, hash); err != nil {
		return Base{}, err
	}
	return Base{Data: bytes.Clone(decoder.data), states: states}, nil
}

// ChainDecoder decodes a chain in the memory of three versions at most. A version's bytes depend only on the stored
// parts, never on the hashes that earlier versions declare, so they are the same from any starting point.
type ChainDecoder struct {
	// data is the content after the parts so far. It is buffer, or the base that the caller passed.
	data, buffer, spare []byte
	chain               ChainSize
	// table and instructions are scratch memory of ApplyParts.
	table        pieceTable
	instructions []byte
}

var chainDecoderPool = sync.Pool{New: func() any { return new(ChainDecoder) }}

func (d *ChainDecoder) returnToPool() {
	d.Reset()
	chainDecoderPool.Put(d)
}

// Reset starts a new chain.
func (d *ChainDecoder) Reset() { d.data, d.table.base, d.chain = nil, nil, ChainSize{} }

func (d *ChainDecoder) decodeEntry(entry *change.Entry, base []byte, parts []Part) ([]byte, error) {
	d.data = base
	if err := d.ApplyParts(parts, entry.Size); err != nil {
		return nil, err
	}
	if err := d.VerifyContent(entry); err != nil {
		return nil, err
	}
	return d.data, nil
}

// ApplyParts continues the chain. maxSize bounds a whole file that is the only part.
func (d *ChainDecoder) ApplyParts(parts []Part, maxSize uint64) (err error) {
	if maxSize = min(maxSize, change.MaxFileBytes); len(parts) > 1 {
		maxSize = MaxDeltaFileBytes
	}
	d.table.reset(d.data)
	for index, part := range parts {
		switch {
		case part.IsDelta():
			if err = d.applyDelta(part); err == nil && index < len(parts)-1 && !d.table.isFull() {
				continue
			}
			d.data = d.table.copyContent(d.spare)
		case index == 0:
			d.data, err = decodeWholeFile(d.spare, part.Encoding, part.Data, maxSize)
		default:
			err = fmt.Errorf("part %d of the chain has encoding %d, expected a delta", index, part.Encoding)
		}
		if err != nil {
			return err
		}
		d.buffer, d.spare = d.data, d.buffer
		d.table.reset(d.data)
	}
	d.chain = d.chain.AddParts(parts)
	return nil
}

// VerifyContent checks the decoded bytes against the size and SHA-256 of entry.
func (d *ChainDecoder) VerifyContent(entry *change.Entry) error {
	return d.checkContent(entry, sha256.Sum256(d.data))
}

func (d *ChainDecoder) checkContent(entry *change.Entry, hash change.Hash) error {
	if uint64(len(d.data)) != entry.Size {
		return fmt.Errorf("content has %d bytes, expected %d", len(d.data), entry.Size)
	}
	if hash != entry.SHA256 {
		return fmt.Errorf("content has SHA-256 %s, expected %s", hash, entry.SHA256)
	}
	return nil
}

// GetContent returns the unverified content after the parts so far. It is valid until the next call.
func (d *ChainDecoder) GetContent() []byte { return d.data }

// EncodeWholeCopy returns one part that replaces all the parts so far.
func (d *ChainDecoder) EncodeWholeCopy() Part {
	stored, encoding := appendWholeFile(d.spare[:0], d.data)
	return Part{Encoding: encoding, ReplacedChain: d.chain, Data: bytes.Clone(stored)}
}

func decodeWholeFile(buffer []byte, encoding change.Encoding, stored []byte, maxSize uint64) ([]byte, error) {
	switch encoding {
	case change.EncodingRaw:
		if uint64(len(stored)) > maxSize {
			return nil, fmt.Errorf("raw content has %d bytes, expected at most %d", len(stored), maxSize)
		}
		return append(buffer[:0], stored...), nil
	case change.EncodingZstd:
		return decodeZstd(buffer, stored, maxSize)
	case change.EncodingS2:
		return decodeS2(buffer, stored, maxSize)
	case change.EncodingLost:
		return nil, ErrLost
	default:
		return nil, fmt.Errorf("encoding %d is not that of a whole file", encoding)
	}
}

// Flatten returns a whole copy of the verified content of entry, of which parts is the complete chain.
func Flatten(entry *change.Entry, parts []Part) (Part, error) {
	decoder := chainDecoderPool.Get().(*ChainDecoder)
	defer decoder.returnToPool()
	if _, err := decoder.decodeEntry(entry, nil, parts); err != nil {
		return Part{}, err
	}
	return decoder.EncodeWholeCopy(), nil
}
