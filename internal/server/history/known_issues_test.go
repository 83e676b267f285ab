package history

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/testutil/clocktest"
	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
)

// The slots know the winner's position, but only its block has the name of its agent.
func TestKnownIssueConflictWaitsForAWinnerInAnUnreachableArchive(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		f := newFixture(t, 0, 0)
		f.source.AddBlock(1, change.Operation{Kind: change.Put, Path: "directory/file"})
		f.source.AddBlock(2, change.Operation{Kind: change.Put, Path: "directory"})
		published, err := New(f.source, f.source).GetChange(t.Context(), 2)
		require.NoError(t, err)
		require.EqualValues(t, 1, published.Conflicts[0].Position)

		f.source.CheckpointPosition = 1
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err = New(evictedResolvers{f.source}, f.source).GetChange(ctx, 2)
		time.Sleep(time.Hour) // ends the shared fetch
		knownissue.ExpectFailure(t, err == nil, "the loser gets its outcome", err)
	})
}
