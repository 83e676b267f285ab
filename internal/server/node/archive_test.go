package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/checkpoint"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/server/archive"
	"github.com/civet-labs/cutlog/internal/testutil/buckettest"
)

func TestHostWithoutTheArchiveReportsIt(t *testing.T) {
	view, objects := &cluster.View{ClusterID: "cluster", HistoryID: "history", ArchiveURL: "file:///archive"}, new(buckettest.Memory)
	tracker := archive.NewTracker(cluster.NewViewHolder(view), objects.Open)
	require.Empty(t, findArchiveProblem(t.Context(), tracker, view), "the leader may have yet to claim it")
	tracker.Offer(checkpoint.Checkpoint{Number: 1})
	require.Contains(t, findArchiveProblem(t.Context(), tracker, view), "mount the same file system")
	require.NoError(t, archive.Store{Bucket: objects}.Claim(t.Context(), view))
	require.Empty(t, findArchiveProblem(t.Context(), tracker, view))
}
