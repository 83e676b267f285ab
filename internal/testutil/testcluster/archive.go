package testcluster

import (
	"archive/zip"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// StartFromArchive is Start on a zipped data directory of `cutlog dev`.
func StartFromArchive(t testing.TB, path string) *Cluster {
	t.Helper()
	archive, err := zip.OpenReader(path)
	require.NoError(t, err)
	defer archive.Close()
	c := newCluster(t, nil)
	require.NoError(t, os.CopyFS(c.Directory, archive))
	c.Resume()
	return c
}
