package protocol

import "github.com/civet-labs/cutlog/internal/codec"

// Messages that keep a shard on one live aggregator.

func init() {
	register[ProbeAggregator](63)
	register[SelectAggregator](64)
}

// ProbeAggregator goes from a log server to an aggregator, which sends it back.
type ProbeAggregator struct{}

// Code implements codec.Value.
func (*ProbeAggregator) Code(*codec.Coder) {}

// SelectAggregator goes between the members of a shard. The parity of the highest Epoch selects the aggregator.
type SelectAggregator struct {
	Epoch uint64
}

// Code implements codec.Value.
func (m *SelectAggregator) Code(c *codec.Coder) { codec.Uint(c, &m.Epoch) }
