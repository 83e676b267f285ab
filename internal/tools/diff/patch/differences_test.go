package patch

import (
	"context"
	"iter"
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
