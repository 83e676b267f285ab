package archived

import (
	"context"
	"io"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/checkpoint"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/protocol/block"
	"github.com/civet-labs/cutlog/internal/server/archive"
	"github.com/civet-labs/cutlog/internal/testutil/buckettest"
	"github.com/civet-labs/cutlog/internal/testutil/resolvertest"
)

// evictingSource returns one block for each page, from blocks until it has a reader.
type evictingSource struct {
	Source
	blocks   []block.Encoded
	reader   *Reader
	snapshot *Snapshot
}

func (s *evictingSource) ReadBlocks(ctx context.Context, request *protocol.ReadBlocks, maxBytes int) ([]block.Encoded, error) {
	if s.reader != nil {
		return s.reader.ReadBlocks(ctx, request, maxBytes)
	}
	found, _ := block.Find(s.blocks, request.From)
	return []block.Encoded{found}, nil
}

func (s *evictingSource) OpenSnapshot(context.Context, uint64) (*Snapshot, error) {
	return s.snapshot, nil
}

func TestOnlyTheCorruptPageOfAnAcceptedFileBecomesAGap(t *testing.T) {
	history, source, objects := resolvertest.NewHistory(), new(evictingSource), new(buckettest.Memory)
	history.GenerateBlocks(rand.New(rand.NewPCG(0, 0)), 9)
	for _, generated := range history.Blocks {
		source.blocks = append(source.blocks, generated.Encode())
	}
	store, head, attempt := archive.Store{Bucket: objects}, change.Head{Position: uint64(len(history.Changes)) - 1}, uint64(0)
	runJob := func(previous *checkpoint.Catalog, lost ...checkpoint.File) (*checkpoint.Catalog, error) {
		attempt++
		request := &protocol.ArchiveJob{JobID: protocol.JobID{Attempt: attempt}, Previous: previous.Checkpoint, Head: head, LostHistory: lost}
		var result protocol.ArchiveResult
		if err := RunJob(t.Context(), archive.Job{ArchiveJob: request, Store: store, Catalog: previous}, source, &result); err != nil {
			return nil, err
		}
		manifest, err := store.WriteManifest(t.Context(), attempt, previous, &result.Edit)
		require.NoError(t, err)
		return store.ReadCatalog(t.Context(), checkpoint.Checkpoint{Number: attempt, Head: head, Manifest: manifest}, previous)
	}
	damaged, err := runJob(new(checkpoint.Catalog))
	require.NoError(t, err)
	source.reader = NewReader(store, damaged)
	entry, ends, err := source.reader.loadIndex(t.Context(), 1)
	require.NoError(t, err)
	for key, data := range objects.GetObjects() {
		if strings.HasPrefix(key, "packs/") && uint64(len(data)) == entry.File.Size {
			data[ends[4].offset-1]++
		}
	}

	_, err = runJob(new(checkpoint.Catalog))
	require.ErrorContains(t, err, "the archived page", "a rebuild has no consent")
	_, err = runJob(damaged, entry.File)
	require.ErrorContains(t, err, "no snapshot")
	source.snapshot = &Snapshot{Closer: io.NopCloser(nil), Position: head.Position, Size: 1 << 30, Copy: func(output io.Writer) error {
		_, err := io.WriteString(output, "snapshot")
		return err
	}}
	replaced, err := runJob(damaged, entry.File)
	require.NoError(t, err)
	source.reader = NewReader(store, replaced)
	rebuilt, err := runJob(new(checkpoint.Catalog))
	require.NoError(t, err)

	for _, reader := range []*Reader{source.reader, NewReader(store, rebuilt)} {
		require.Equal(t, head.Position, reader.Snapshot.Through)
		for position := uint64(1); position <= head.Position; position++ {
			if found, err := reader.ReadHead(t.Context(), position); ends[3].position < position && position <= ends[4].position {
				require.ErrorIs(t, err, apierror.ContentLost)
			} else {
				require.Equal(t, history.GetHead(position), found, "%v", err)
			}
		}
	}
}
