package content

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"
)

// Earlier releases coded a block with a table of all 256 symbols, which they derived from other blocks.
func TestBlockWithAnotherSamplesHuffmanTableDecodes(t *testing.T) {
	var data []byte
	var histogram [256]uint32
	for symbol := range histogram {
		data, histogram[symbol] = fmt.Appendln(data, symbol*symbol*symbol), 1
	}
	for _, symbol := range "0123456789 abc" {
		histogram[symbol] = 1000
	}
	scratch, block := huff0.Scratch{Reuse: huff0.ReusePolicyMust}, s2.Encode(nil, data)
	require.NoError(t, scratch.BuildCTable(&histogram))
	stored, err := scratch.AppendTable(binary.AppendUvarint(nil, uint64(len(block))))
	require.NoError(t, err)
	coded, _, err := huff0.Compress4X(block, &scratch)
	require.NoError(t, err)
	decoded, err := decodeS2(nil, append(stored, coded...), maxS2FileBytes)
	require.NoError(t, err)
	require.Equal(t, data, decoded)
}
