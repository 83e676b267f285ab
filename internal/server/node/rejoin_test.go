package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

func TestRejoinDeletesOnlyADirectoryOfItsOwnName(t *testing.T) {
	view := &cluster.View{ClusterID: "ours", Nodes: []cluster.Node{
		{ID: 1, Name: "logserver-1", Removed: true}, {ID: 2, Name: "logserver-2"},
		{ID: 3, Name: "logserver-1", Removed: true}, {ID: 4, Name: "logserver-1"},
	}}
	for recorded, isDeleted := range map[owner]bool{
		{3, "ours"}: true, {1, "ours"}: true, {2, "ours"}: false, {5, "ours"}: false, {3, "theirs"}: false,
	} {
		directory := t.TempDir()
		require.NoError(t, ClaimDirectory(vfs.Default, directory, recorded.clusterID, recorded.node))
		store := filepath.Join(directory, "log")
		require.NoError(t, os.Mkdir(store, 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(store, "records"), nil, 0o600))
		lock, err := LockDirectory(directory)
		require.NoError(t, err)
		defer lock.Close()
		p := &process{Environment: Environment{DataDirectory: directory, Self: view.Nodes[2], Logger: slog.New(slog.DiscardHandler)}}
		p.FS = vfs.Default
		p.lockInfo, err = lock.Stat()
		require.NoError(t, err)

		if err = p.adoptID(view.Nodes[3], view); isDeleted {
			require.ErrorIs(t, err, ErrRestartRequired)
			require.NoFileExists(t, filepath.Join(store, "records"))
		} else {
			require.ErrorContains(t, err, "belongs to")
			require.FileExists(t, filepath.Join(store, "records"))
		}
	}
}

func TestReplacedNodeRestartsWhileThereIsNoLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		view := &cluster.View{ClusterID: "ours", Version: 2, Nodes: []cluster.Node{
			{ID: 1, Name: "sequencer-1", Role: cluster.Sequencer, Address: "127.0.0.1:0"},
			{ID: 2, Name: "logserver-1", Role: cluster.LogServer, Removed: true},
		}}
		view.Replacements = []cluster.Replacement{{Node: 2}}
		views := cluster.NewViewHolder(view)
		p := &process{Environment: Environment{Views: views, Self: view.Nodes[1], Logger: slog.New(slog.DiscardHandler)}}
		p.ClientDialer = transport.NewDialer(views, 0, nil)
		defer p.ClientDialer.Close()

		require.ErrorIs(t, p.rejoinCluster(t.Context()), ErrRestartRequired)
	})
}
