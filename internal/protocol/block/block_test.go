package block_test

import (
	"math/rand/v2"
	"path"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/protocol/block"
	"github.com/civet-labs/cutlog/internal/testutil/resolvertest"
)

func generateHistory(blockCount int) *resolvertest.History {
	history := resolvertest.NewHistory()
	history.GenerateBlocks(rand.New(rand.NewPCG(1, 0)), blockCount)
	return history
}

func TestEveryRangeOfABlockHasItsExactHashes(t *testing.T) {
	history := generateHistory(10)
	for _, encoded := range history.Encoded {
		for after := encoded.After.Position; after < encoded.Through.Position; after++ {
			for through := after + 1; through <= encoded.Through.Position; through++ {
				clipped, err := block.DecodeRange(encoded.Data, after, through)
				require.NoError(t, err)
				require.Equal(
					t,
					[]change.Head{history.GetHead(after), history.GetHead(through)},
					[]change.Head{clipped.After, clipped.Through},
				)
				require.NoError(t, clipped.ComputeHistoryHashes())
			}
		}
	}
}

func listDirectories(tree resolvertest.Tree) map[string]bool {
	directories := map[string]bool{}
	for file := range tree {
		for directory := path.Dir(file); directory != "."; directory = path.Dir(directory) {
			directories[directory] = true
		}
	}
	return directories
}

func TestRowsGiveTheModelsFilesDirectoriesAndReceipts(t *testing.T) {
	history, tree, directories := generateHistory(150), resolvertest.Tree{}, map[string]bool{}
	kindCounts, operationCount := map[protocol.RowKind]int{}, 0
	for _, encoded := range history.Encoded {
		decoded, err := block.Decode(encoded.Data)
		require.NoError(t, err)
		for row := range decoded.ListRows() {
			switch kindCounts[row.Kind]++; row.Kind {
			case protocol.CreateDirectoryRow:
				require.NotContains(t, directories, row.Key)
				directories[row.Key] = true
			case protocol.RemoveDirectoryRow:
				require.Contains(t, directories, row.Key)
				delete(directories, row.Key)
			case protocol.ReceiptRow:
				expected := history.History[row.Position-1]
				require.Equal(t, []any{expected.Agent, expected.Sequence, expected.Status}, []any{row.Key, row.Sequence, row.Status})
				require.Len(t, expected.Operations, operationCount)
				require.Equal(t, history.Trees[row.Position], tree)
				require.Equal(t, listDirectories(tree), directories)
				operationCount = 0
			default:
				if operationCount++; row.WritesFile() && row.Kind == protocol.PutRow {
					tree[row.Key] = row.GetEntry()
				} else if row.WritesFile() {
					delete(tree, row.Key)
				}
			}
		}
	}
	require.Len(t, kindCounts, int(protocol.ReceiptRow))
	require.Len(t, history.Changes, kindCounts[protocol.ReceiptRow])
}

func FuzzBlockDecoder(f *testing.F) {
	for _, encoded := range generateHistory(3).Encoded {
		f.Add(encoded.Data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := block.Decode(data)
		if err != nil {
			return
		}
		_ = decoded.ComputeHistoryHashes() // most mutations change the hashes
		for row := range decoded.ListRows() {
			require.Equal(t, row.Sequence, decoded.GetPublished(row.Position).Sequence)
		}
	})
}
