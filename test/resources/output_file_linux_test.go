package resources

import (
	"crypto/sha256"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestArchiveReplacesAnOutputOnADiskThatHoldsItOnce(t *testing.T) {
	t.Parallel()
	if !enterMountNamespace(t) {
		return
	}
	mountPoint := t.TempDir()
	require.NoError(t, syscall.Mount("tmpfs", mountPoint, "tmpfs", 0, "size=8m"))
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(mountPoint, syscall.MNT_DETACH)) })
	c, content := testcluster.Start(t), strings.Repeat("0123456789\n", 500_000)
	require.Zero(t, c.Invoke(testcluster.Invocation{Arguments: []string{"put", "file"}, Stdin: content}).ExitCode)
	outputPath := filepath.Join(mountPoint, "output.tar")
	require.NoError(t, os.WriteFile(outputPath, []byte("previous"), 0o600))
	requireOutput := func() {
		c.Run("archive", "--mtime", "0", "--output", outputPath)
		archive, err := os.ReadFile(outputPath)
		require.NoError(t, err)
		require.Equal(t, sha256.Sum256([]byte(c.Run("archive", "--mtime", "0"))), sha256.Sum256(archive))
	}

	requireOutput()
	c.Run("rm", "file", "--force")
	requireOutput()
}
