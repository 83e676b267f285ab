package content

import (
	"errors"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// ErrLost is the result of decoding a chain that starts with a tombstone.
var ErrLost = errors.New("was lost on every log server, or is a delta on a version that was")

// Part is the stored form of one version: a whole file, or a delta from the version before it in a chain.
type Part struct {
	Encoding change.Encoding
	// ReplacedChain is set in an indexer's whole copy of a version that is a delta in the logs.
	ReplacedChain ChainSize
	Data          []byte
}

// Code implements codec.Value.
func (p *Part) Code(c *codec.Coder) {
	if codec.Uint(c, &p.Encoding); !p.IsDelta() {
		codec.Uint(c, &p.ReplacedChain.DeltaCount)
		codec.Uint(c, &p.ReplacedChain.DeltaBytes)
	}
	c.Bytes(&p.Data)
}

// IsTombstone reports whether p stands for content that was lost or redacted.
func (p Part) IsTombstone() bool {
	return p.Encoding == change.EncodingLost || p.Encoding == change.EncodingRedacted
}

// IsDelta reports whether p needs a base.
func (p Part) IsDelta() bool {
	return p.Encoding == change.EncodingBaseDelta || p.Encoding == change.EncodingDelta
}
