package content

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"
)

func TestSharedHuffmanTableFollowsChangingContent(t *testing.T) {
	random, encoder := rand.New(rand.NewPCG(1, 1)), newHuffmanEncoder()
	sharedCount := 0
	for range 40 {
		firstSymbol, symbolCount := random.IntN(256), 1+random.IntN(256)
		for range 1 + random.IntN(3*tableLifetime) {
			data := make([]byte, minHuffmanBlockBytes+random.IntN(maxS2FileBytes-minHuffmanBlockBytes))
			for index := range data {
				data[index] = byte(firstSymbol + random.IntN(symbolCount))
			}
			block := s2.Encode(nil, data)
			prefix := binary.AppendUvarint(nil, uint64(len(block)))
			stored, isShorter := encoder.appendBlock(prefix, block)
			if !isShorter || len(block) < minHuffmanBlockBytes {
				require.True(t, isShorter || symbolCount > 64 || len(block) < 1024, "%d symbols in %d bytes", symbolCount, len(block))
				continue
			}
			require.Less(t, len(stored)-len(prefix), len(block))
			if len(encoder.table) > 0 && bytes.HasPrefix(stored[len(prefix):], encoder.table) {
				sharedCount++
			}
			decoded, err := decodeS2(stored, maxS2FileBytes)
			require.NoError(t, err)
			require.Equal(t, data, decoded)
		}
	}
	require.Positive(t, sharedCount)
}
