package node

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

func TestEmptyOriginIsStoredBeforeTheNodeRuns(t *testing.T) {
	directory := t.TempDir()
	lock, err := LockDirectory(directory)
	require.NoError(t, err)
	defer lock.Close()
	lockInfo, err := lock.Stat()
	require.NoError(t, err)
	view := &cluster.View{ClusterID: "prod", Nodes: []cluster.Node{{ID: 1, Name: "logserver-1", Role: cluster.LogServer}}}
	options := Options{ClusterFile: view, Name: "logserver-1", DataDirectory: directory, Logger: slog.New(slog.DiscardHandler)}
	pending := view.MakePendingView(cluster.MakeRestoredHistoryID(sourceID, 1))
	for range 2 {
		// The process saves the view of a pending restore, and is killed before storeRecords has written anything.
		p, err := newProcess(t.Context(), options, lockInfo)
		require.NoError(t, err)
		require.Equal(t, protocol.OriginEmpty, p.GetOrigin())
		require.NoError(t, p.saveState(pending))
		p.Dialer.Close()
		p.ClientDialer.Close()
		require.False(t, inspectDirectory(t, directory).HasJoined(pending.HistoryID))
	}
}
