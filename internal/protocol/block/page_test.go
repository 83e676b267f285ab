package block_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol/block"
	"github.com/civet-labs/cutlog/internal/testutil/resolvertest"
)

func FuzzDecodePage(f *testing.F) {
	source := resolvertest.NewHistory()
	source.GenerateBlocks(rand.New(rand.NewPCG(1, 0)), 3)
	page, err := block.BuildPage(source.Encoded, 0, change.Head{})
	require.NoError(f, err)
	gapped, err := block.BuildPage([]block.Encoded{source.Encoded[0], source.Encoded[2]}, 0, change.Head{})
	require.NoError(f, err)
	for _, seed := range [][]byte{page.Compressed, gapped.Compressed, nil, {1, 0, 0}, {0xff, 0xff, 0xff, 0xff, 0x07}} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, compressed []byte) {
		blocks, err := block.DecodePage(compressed)
		if err != nil {
			require.ErrorIs(t, err, codec.ErrMalformed)
			return
		}
		for index := range blocks[1:] {
			require.Equal(t, blocks[index].Through, blocks[index+1].After)
		}
	})
}
