package content

import (
	"fmt"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// The bounds of the delta format. Readers enforce them, so that one file costs a
// bounded amount of memory and I/O whatever its writer stored.
const (
	// MaxDeltaFileBytes bounds every version in a chain.
	MaxDeltaFileBytes = 16 << 20
	// MaxChainFactor bounds the stored bytes of a chain, as a multiple of the file's size.
	MaxChainFactor = 2
	maxChainLength = 32
)

// delta is the stored form of change.EncodingDelta.
type delta struct {
	// chain locates the base: a whole file, then each delta on top of it. Listing
	// all of it lets a reader fetch the base in one round trip.
	chain []change.Locator
	// size is the length of the target.
	size uint64
	// encoding is that of instructions, as if they were a whole file.
	encoding     change.Encoding
	instructions []byte
}

// Code implements codec.Value.
func (d *delta) Code(c *codec.Coder) {
	codec.Values(c, &d.chain)
	(*baseDelta)(d).Code(c)
}

func sumLengths(chain []change.Locator) (total uint64) {
	for _, locator := range chain {
		total += uint64(locator.Length)
	}
	return total
}

func parseDelta(stored []byte) (*delta, error) {
	// The count is checked first, because a decoded locator is larger than its encoding.
	if len(stored) == 0 || stored[0] == 0 || stored[0] > maxChainLength {
		return nil, fmt.Errorf("delta chain must have 1 to %d locators", maxChainLength)
	}
	var parsed delta
	if err := codec.Decode(stored, &parsed); err != nil {
		return nil, fmt.Errorf("delta: %w", err)
	}
	if total := sumLengths(parsed.chain); total > MaxChainFactor*parsed.size {
		return nil, fmt.Errorf("delta chain has %d stored bytes, the limit is %d", total, MaxChainFactor*parsed.size)
	}
	return &parsed, nil
}

// baseDelta is the stored form of change.EncodingBaseDelta, which has no chain.
type baseDelta delta

// Code implements codec.Value.
func (d *baseDelta) Code(c *codec.Coder) {
	if codec.Uint(c, &d.size); d.size > MaxDeltaFileBytes {
		c.Fail("delta target has %d bytes, the limit is %d", d.size, MaxDeltaFileBytes)
	}
	codec.Uint(c, &d.encoding)
	c.Bytes(&d.instructions)
}

// applyDelta advances d.table to the target of part.
func (d *ChainDecoder) applyDelta(part Part) (err error) {
	parsed := new(delta)
	if part.Encoding == change.EncodingDelta {
		parsed, err = parseDelta(part.Data)
	} else {
		err = codec.Decode(part.Data, (*baseDelta)(parsed))
	}
	if err != nil {
		return err
	}
	if parsed.encoding == change.EncodingLost {
		return errMalformedInstructions
	} else if parsed.encoding != change.EncodingRaw {
		if d.instructions, err = decodeWholeFile(d.instructions, parsed.encoding, parsed.instructions, parsed.size); err != nil {
			return err
		}
		parsed.instructions = d.instructions
	}
	return d.table.applyInstructions(parsed.instructions, int(parsed.size))
}
