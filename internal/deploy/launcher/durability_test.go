package launcher

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/deploy/clusterfile"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
)

// A file that is written in place is empty if the power fails before its writeback.
func TestClusterFilesAreNotWrittenInPlace(t *testing.T) {
	directory, linkDirectory := t.TempDir(), t.TempDir()
	names := []string{clusterfile.Name, AdminTokenFile, auth.CAFile, auth.CAKeyFile, auth.ClusterKeyFile, auth.HostFile, auth.HostKeyFile}
	for _, name := range names {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte("old"), 0o600))
		require.NoError(t, os.Link(filepath.Join(directory, name), filepath.Join(linkDirectory, name)))
	}
	file, err := clusterfile.Plan(clusterfile.Counts{LogServers: 3, Sequencers: 1, Indexers: 1, Gateways: 1})
	require.NoError(t, err)
	require.NoError(t, assignAddresses(file, "127.0.0.1", "0"))
	require.NoError(t, createDevCluster(t.Context(), file, DevOptions{DataDirectory: directory, TLS: true}))
	authority, err := auth.LoadAuthority(directory)
	require.NoError(t, err)
	require.NoError(t, authority.IssueCredentials(directory, "127.0.0.1"))
	require.NoError(t, file.Save(filepath.Join(directory, clusterfile.Name)))
	for _, name := range names {
		content, err := os.ReadFile(filepath.Join(linkDirectory, name))
		require.NoError(t, err)
		require.Equal(t, "old", string(content), name)
	}
}
