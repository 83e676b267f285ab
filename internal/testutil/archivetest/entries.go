// Package archivetest inspects checkpoints for tests.
package archivetest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/checkpoint"
	"github.com/civet-labs/cutlog/internal/server/archive"
)

// ListEntries returns all entries of target, without the pages of its catalog.
func ListEntries(t testing.TB, store archive.Store, target checkpoint.Checkpoint) (entries []checkpoint.Entry) {
	t.Helper()
	require.NoError(t, store.VisitFiles(t.Context(), func(entry checkpoint.Entry) error {
		if entry.Kind != checkpoint.ManifestPage {
			entries = append(entries, entry)
		}
		return nil
	}, target))
	return entries
}
