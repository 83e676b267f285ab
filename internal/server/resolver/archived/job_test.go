package archived

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/checkpoint"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/protocol/block"
	"github.com/civet-labs/cutlog/internal/server/archive"
	"github.com/civet-labs/cutlog/internal/testutil/buckettest"
	"github.com/civet-labs/cutlog/internal/testutil/clocktest"
	"github.com/civet-labs/cutlog/internal/testutil/resolvertest"
)

// slowSource returns one block in each second.
type slowSource struct {
	Source
	blocks []block.Encoded
}

func (s slowSource) ReadBlocks(_ context.Context, request *protocol.ReadBlocks, _ int) ([]block.Encoded, error) {
	time.Sleep(time.Second)
	found, _ := block.Find(s.blocks, request.From)
	return []block.Encoded{found}, nil
}

func TestLongHistoryIsUploadedInConcurrentStreams(t *testing.T) {
	// The shared encoder and decoder must create their channels outside the virtual clock's bubble.
	_, err := getDecoder().DecodeAll(encodePage(nil, nil), nil)
	require.NoError(t, err)
	clocktest.Run(t, func(t *testing.T) {
		const blockCount, after = 90, 7
		history, source, store := resolvertest.NewHistory(), slowSource{}, archive.Store{Bucket: new(buckettest.Memory)}
		history.GenerateBlocks(rand.New(rand.NewPCG(0, 0)), blockCount)
		for _, generated := range history.Blocks {
			source.blocks = append(source.blocks, generated.Encode())
		}
		job := historyJob{
			Job:    archive.Job{ArchiveJob: &protocol.ArchiveJob{JobID: protocol.JobID{Attempt: 1}}, Store: store},
			source: source, edit: new(checkpoint.Edit), minStreamLength: 10,
		}
		start, through := time.Now(), uint64(len(history.Changes))-1
		require.NoError(t, job.writeHistory(t.Context(), after, through))
		require.Less(t, time.Since(start), blockCount/2*time.Second)
		require.Len(t, job.edit.Added, maxStreamCount)

		manifest, err := store.WriteManifest(t.Context(), 1, new(checkpoint.Catalog), job.edit)
		require.NoError(t, err)
		catalog, err := store.ReadCatalog(t.Context(), checkpoint.Checkpoint{Number: 1, Manifest: manifest}, new(checkpoint.Catalog))
		require.NoError(t, err)
		reader, position := NewReader(store, catalog), uint64(after)
		for _, entry := range job.edit.Added {
			require.Equal(t, position+1, entry.First)
			for position < entry.Through {
				position++
				head, err := reader.ReadHead(t.Context(), position)
				require.NoError(t, err)
				require.Equal(t, history.GetHead(position), head)
			}
		}
		require.Equal(t, through, position)
	})
}
