package content

import "github.com/klauspost/compress/huff0"

// tableLifetime is the number of blocks that share one table. Building and writing a
// table takes twice as long as coding a block of 4 KiB (journal/save-path.md).
const tableLifetime = 32

// huffmanEncoder codes blocks with a table that it derives from a sample of recent ones.
// Each coded block still starts with its table.
type huffmanEncoder struct {
	shared, own huff0.Scratch
	histogram   [256]uint32
	// table is the serialized table of shared, or empty if that has none.
	table      []byte
	blockCount int
}

func newHuffmanEncoder() huffmanEncoder {
	return huffmanEncoder{
		shared: huff0.Scratch{Reuse: huff0.ReusePolicyMust, WantLogLess: 4}, own: huff0.Scratch{Reuse: huff0.ReusePolicyNone},
	}
}

func (e *huffmanEncoder) rebuildTable(sample []byte) {
	// Old samples decay, and every symbol keeps a code.
	for symbol, count := range e.histogram {
		e.histogram[symbol] = max(count-count/8, 1)
	}
	for _, symbol := range sample {
		e.histogram[symbol] += 8
	}
	err := e.shared.BuildCTable(&e.histogram)
	if err == nil {
		e.table, err = e.shared.AppendTable(e.table[:0])
	}
	if err != nil {
		e.table = e.table[:0]
	}
}

// appendBlock reports false, and appends nothing, if no code shortens block.
func (e *huffmanEncoder) appendBlock(output, block []byte) ([]byte, bool) {
	// The first blocks get their own tables, so a short-lived process loses no compression.
	if e.blockCount++; e.blockCount%tableLifetime == 0 {
		e.rebuildTable(block)
	}
	if len(e.table) > 0 {
		if coded, _, err := huff0.Compress4X(block, &e.shared); err == nil && len(e.table)+len(coded) < len(block) {
			return append(append(output, e.table...), coded...), true
		}
	}
	// The block is unlike the sample, or too short for a table of every symbol.
	coded, _, err := huff0.Compress4X(block, &e.own)
	return append(output, coded...), err == nil
}
