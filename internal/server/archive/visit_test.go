package archive

import (
	"io/fs"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/checkpoint"
)

func TestVisitFilesNamesEveryObject(t *testing.T) {
	a := newTestArchive(t)
	for range 6 {
		a.addCheckpoint(100)
	}
	visited := map[string]bool{}
	visit := func(entry checkpoint.Entry) error {
		visited[getObjectKey(entry.File.Pack, 0)] = true
		return nil
	}
	require.NoError(t, a.VisitFiles(t.Context(), visit, a.catalog.Checkpoint))
	for key := range a.memory.GetObjects() {
		require.Equal(t, strings.HasPrefix(key, packDirectory), visited[key], key)
	}
	require.NoError(t, a.Bucket.Delete(t.Context(), getObjectKey(a.catalog.Manifest.Pack, 0)))
	require.ErrorIs(t, a.VisitFiles(t.Context(), visit, a.catalog.Checkpoint), fs.ErrNotExist)
}
