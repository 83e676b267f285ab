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
