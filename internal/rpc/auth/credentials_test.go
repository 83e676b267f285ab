package auth

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPEMFilesWithAByteOrderMarkLoad(t *testing.T) {
	directory := t.TempDir()
	authority, err := CreateAuthority(directory, "cluster")
	require.NoError(t, err)
	require.NoError(t, authority.IssueCredentials(directory, "host"))
	for _, name := range []string{CAFile, CAKeyFile, HostFile, HostKeyFile, ClusterKeyFile} {
		path := filepath.Join(directory, name)
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, append([]byte("\uFEFF"), content...), 0o600))
	}
	_, err = LoadAuthority(directory)
	require.NoError(t, err)
	_, err = LoadCredentials(directory)
	require.NoError(t, err)
}
