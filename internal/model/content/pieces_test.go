package content

import (
	"crypto/sha256"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

func decodeInstructions(base, instructions []byte, size int) ([]byte, error) {
	var table pieceTable
	table.reset(base)
	err := table.applyInstructions(instructions, size)
	return table.copyContent(nil), err
}

func TestChainOfOverlappingCopiesDecodesWithBoundedPieces(t *testing.T) {
	const size = 8 << 10
	random, text := rand.New(rand.NewPCG(1, 2)), generateRandomBytes(2*size)
	for _, maxCopyLength := range []int{2, 30, 500, size} {
		data, parts := text, []Part{{Encoding: change.EncodingRaw, Data: text}}
		for range 20 {
			var target, instructions []byte
			for len(target) < size {
				literal, length := text[random.IntN(size):][:random.IntN(3)], random.IntN(maxCopyLength)
				offset := random.IntN(len(data) - length + 1)
				instructions = appendInstruction(instructions, literal, length, offset)
				target = append(append(target, literal...), data[offset:offset+length]...)
			}
			stored := codec.Append(nil, &baseDelta{size: uint64(len(target)), instructions: instructions})
			data, parts = target, append(parts, Part{Encoding: change.EncodingBaseDelta, Data: stored})
			var decoder ChainDecoder
			decoded, err := decoder.decodeEntry(&change.Entry{Size: uint64(len(data)), SHA256: sha256.Sum256(data)}, nil, parts)
			require.NoError(t, err)
			require.Equal(t, data, decoded)
			require.Less(t, max(cap(decoder.table.pieces), cap(decoder.table.next)), 2*maxPieceCount)
		}
	}
}
