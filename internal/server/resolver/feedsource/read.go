package feedsource

import (
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/protocol/block"
)

// ReadBytes of blocks are enough for one Read.
const ReadBytes = 512 << 10

// Read asks the host for a stream's next messages, which the batches in memory cannot supply.
type Read struct {
	Selection
	Indexer cluster.NodeID
	// The messages start after After, and end at Through or before it. Through is resolved.
	After, Through uint64
}

// BuildMessages returns the result of r from consecutive blocks, the first of which has position r.After+1.
// It may run on any goroutine.
func (r *Read) BuildMessages(blocks []block.Encoded) (messages []*protocol.Feed, _ error) {
	builder := messageBuilder{Selection: r.Selection}
	for index, encoded := range blocks {
		decoded, err := block.DecodeRange(encoded.Data, r.After, r.Through)
		if err != nil {
			return nil, err
		}
		if builder.addBatch(BuildBatch(decoded)); builder.isFull() || index == len(blocks)-1 {
			messages = append(messages, builder.takeMessage())
		}
	}
	return messages, nil
}
