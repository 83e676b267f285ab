package launcher

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/deploy/clusterfile"
	"github.com/civet-labs/cutlog/internal/server/node"
)

// interruptBootstrap returns the cluster file's path and the options of a dev cluster whose creation failed after the voters' bootstrap.
func interruptBootstrap(t *testing.T) (string, DevOptions) {
	options := DevOptions{
		DataDirectory: t.TempDir(), Listen: "127.0.0.1:0", TLS: true,
		Counts: clusterfile.Counts{LogServers: 3, Sequencers: 3, Indexers: 1, Gateways: 1},
	}
	path, tokenPath := filepath.Join(options.DataDirectory, clusterfile.Name), filepath.Join(options.DataDirectory, AdminTokenFile)
	require.NoError(t, os.Mkdir(tokenPath, 0o700))
	_, _, err := prepareClusterFile(t.Context(), path, options)
	require.ErrorContains(t, err, AdminTokenFile)
	require.DirExists(t, filepath.Join(options.DataDirectory, "sequencer-3", "raft"))
	require.NoError(t, os.Remove(tokenPath))
	return path, options
}

func TestDevRepeatsAnInterruptedBootstrap(t *testing.T) {
	path, options := interruptBootstrap(t)
	options.Counts.Sequencers = 1
	created, isResumed, err := prepareClusterFile(t.Context(), path, options)
	require.NoError(t, err)
	require.False(t, isResumed)
	require.NoDirExists(t, filepath.Join(options.DataDirectory, "sequencer-3", "raft"))
	loaded, isResumed, err := prepareClusterFile(t.Context(), path, options)
	require.NoError(t, err)
	require.True(t, isResumed)
	require.Equal(t, created.ClusterID, loaded.ClusterID)
}

func TestDevKeepsTheVotersOfAFinishedBootstrapWithoutItsClusterFile(t *testing.T) {
	path, options := interruptBootstrap(t)
	_, _, err := prepareClusterFile(t.Context(), path, options)
	require.NoError(t, err)
	require.NoError(t, os.Remove(path))
	for range 2 { // a refusal must not make the next run delete them
		_, _, err = prepareClusterFile(t.Context(), path, options)
		require.ErrorContains(t, err, "sequencer-1 is not empty")
		require.DirExists(t, filepath.Join(options.DataDirectory, "sequencer-1", "raft"))
	}
}

func TestDevKeepsAVoterThatHasRunAfterAnInterruptedBootstrap(t *testing.T) {
	path, options := interruptBootstrap(t)
	directory := filepath.Join(options.DataDirectory, "sequencer-2")
	lock, err := node.LockDirectory(directory)
	require.NoError(t, err)
	require.NoError(t, lock.Close())
	_, _, err = prepareClusterFile(t.Context(), path, options)
	require.ErrorContains(t, err, "sequencer-2 is not empty")
	require.DirExists(t, filepath.Join(directory, "raft"))
}
