package cli

import (
	"context"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

func TestRemovalIsNotTakenFromASequencerWithoutALeader(t *testing.T) {
	statuses := []*cluster.Status{{Nodes: []cluster.NodeStatus{{}}}, {Nodes: []cluster.NodeStatus{{Leader: true}}}}
	getStatus := func(context.Context) (next *cluster.Status, _ error) {
		next, statuses = statuses[0], statuses[1:]
		return next, nil
	}
	require.NoError(t, waitForRemoval(new(cobra.Command), getStatus, "logserver-4", time.Hour))
	require.Empty(t, statuses)
}

func TestTransientWaitsAreNoDrainProgress(t *testing.T) {
	progress := drainProgress{seenTexts: map[string]bool{}}
	require.True(t, progress.recordWait("a to copy 9 records"))
	require.False(t, progress.recordWait("a to copy 9 records, and for b to be ready"))
	require.False(t, progress.recordWait("a to copy 9 records, and for c to be ready"))
	require.True(t, progress.recordWait("a to copy 8 records"))
	require.False(t, progress.recordWait("a to copy 9 records"))
}
