package patch

import (
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/access/reader"
	"github.com/civet-labs/cutlog/internal/model/change"
)

// cancellingReader ends the context once the content is read, as a timeout during a long comparison does.
type cancellingReader struct {
	ContentReader
	cancel context.CancelFunc
}

func (r cancellingReader) ReadEntries(context.Context, iter.Seq[change.Entry]) iter.Seq2[reader.File, error] {
	r.cancel()
	return func(yield func(reader.File, error) bool) { yield(reader.File{Content: []byte("a\n")}, nil) }
}

func TestComparisonEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	differences := func(yield func(change.Difference, error) bool) {
		yield(change.Difference{Path: "a", New: &change.Entry{Path: "a", Mode: change.ModeFile}}, nil)
	}
	err := VisitPatches(ctx, cancellingReader{cancel: cancel}, differences, func(FilePatch) error { return nil })
	require.ErrorIs(t, err, context.Canceled)
}

// binaryReader has no sequencers, so each query for tags would wait for its timeout. Its history has the SHA-256 marker.
type binaryReader struct{ tagQueryCount int }

func (*binaryReader) ReadEntries(context.Context, iter.Seq[change.Entry]) iter.Seq2[reader.File, error] {
	return func(yield func(reader.File, error) bool) {
		for yield(reader.File{Content: []byte{0}}, nil) {
		}
	}
}

func (r *binaryReader) ListTags(context.Context) ([]reader.Tag, error) {
	r.tagQueryCount++
	return nil, context.DeadlineExceeded
}

func (*binaryReader) ResolvePosition(context.Context, string) (uint64, error) { return 1, nil }

func (*binaryReader) ListHistory(context.Context, reader.HistoryFilter) iter.Seq2[*change.Published, error] {
	return func(yield func(*change.Published, error) bool) { yield(&change.Published{}, nil) }
}

func TestObjectFormatIsQueriedOnceAndTheMarkerGivesBothIndexLines(t *testing.T) {
	differences := func(yield func(change.Difference, error) bool) {
		for range maxBatchDifferences + 1 {
			yield(change.Difference{Path: "a", New: &change.Entry{Path: "a", Mode: change.ModeFile}}, nil)
		}
	}
	var store binaryReader
	require.NoError(t, VisitPatches(t.Context(), &store, differences, func(file FilePatch) error {
		require.Regexp(t, `index 0{40}\.\.\w{40}\nindex 0{64}\.\.\w{64}\n`, string(file.Text))
		return nil
	}))
	require.Equal(t, 1, store.tagQueryCount)
}

// expiringContext is cancelled after remainingCheckCount calls of Err.
type expiringContext struct {
	context.Context
	remainingCheckCount int
}

func (c *expiringContext) Err() error {
	if c.remainingCheckCount--; c.remainingCheckCount < 0 {
		return context.Canceled
	}
	return nil
}

func TestCancellationStopsTheSearchWithinAFile(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	versions := [2]Version{{Mode: change.ModeFile}, {Mode: change.ModeFile}}
	for index := range 20_000 {
		versions[index%2].Content = fmt.Appendln(versions[index%2].Content, random.IntN(50))
	}
	ctx := &expiringContext{t.Context(), 100}
	_, err := FormatFile(ctx, "a", versions[0], versions[1], false)
	require.ErrorIs(t, err, context.Canceled)
	require.Greater(t, ctx.remainingCheckCount, -100, "a complete search has thousands of checks")
}
