package content

import (
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// Part is the stored form of one version: a whole file, or a delta from the version before it in a chain.
type Part struct {
	Encoding change.Encoding
	Data     []byte
}

// Code implements codec.Value.
func (p *Part) Code(c *codec.Coder) {
	codec.Uint(c, &p.Encoding)
	c.Bytes(&p.Data)
}

// IsDelta reports whether p needs a base.
func (p Part) IsDelta() bool {
	return p.Encoding == change.EncodingBaseDelta || p.Encoding == change.EncodingDelta
}

// maxDeltaCount is measured in journal/chain-length.md.
const maxDeltaCount = 64

// IsChainTooLong reports whether a whole copy should replace the last delta of parts, which starts with a whole file.
func IsChainTooLong(parts []Part) bool {
	if len(parts) < 2 {
		return false
	}
	deltaBytes := 0
	for _, part := range parts[1:] {
		deltaBytes += len(part.Data)
	}
	return ExceedsChainLimit(len(parts[0].Data), len(parts)-1, deltaBytes)
}

// ExceedsChainLimit is IsChainTooLong for a caller that knows only the stored sizes.
func ExceedsChainLimit(wholeBytes, deltaCount, deltaBytes int) bool {
	const minDeltaBytes = 16 << 10 // sending this much costs less than storing small files whole more often
	return deltaCount > maxDeltaCount || deltaBytes > max(wholeBytes, minDeltaBytes)
}
