package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/disk"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// exceedBudgets restarts the nodes with the least limit, of which a file that they do not know uses over half.
func exceedBudgets(t *testing.T, c *testcluster.Cluster) {
	c.Stop()
	for _, node := range c.Nodes {
		if node.Role != cluster.Gateway && node.Role != cluster.Aggregator {
			ballast := make([]byte, disk.MinLimitBytes/2+1<<20)
			require.NoError(t, os.WriteFile(filepath.Join(node.DataDirectory, "ballast"), ballast, 0o600))
		}
	}
	c.ResumeWithDiskLimit("64MiB")
}

func TestUpgradedClusterReadsAsBeforeAfterTrimming(t *testing.T) {
	for commit := range releases {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			c := testcluster.StartFromArchive(t, formatArchivePath(commit))
			expected := readReleasedResponses(t, c)
			requireResponses := func() {
				for route, summary := range expected {
					require.Equal(t, summary, summarizeResponse(t, c.Servers[0]+route), route)
				}
			}
			releasedFiles, err := filepath.Glob(filepath.Join(c.Directory, "logserver-*", "log", "*.log"))
			require.NoError(t, err)
			require.NotEmpty(t, releasedFiles)
			c.Run("cluster", "set-archive", "file://"+t.TempDir())
			c.Run("backup")
			exceedBudgets(t, c)
			testcluster.WaitUntil(t, func() error {
				for _, path := range releasedFiles {
					if _, err := os.Stat(path); err == nil {
						return fmt.Errorf("%s is not trimmed", path)
					}
				}
				return nil
			})
			requireResponses()

			emptied := append(c.ListNodes(cluster.Indexer), c.ListNodes(cluster.Resolver)...)
			for _, node := range emptied {
				node.Kill()
				node.Wipe()
			}
			for _, node := range emptied {
				node.Start()
			}
			c.WaitUntilHealthy()
			requireResponses()
			before := c.Run("cat", editedPath)
			ctx := testcluster.NewContext(t)
			agent, err := c.Dial().OpenAgent(ctx, "editor-0")
			require.NoError(t, err)
			_, err = agent.Update(ctx, editedPath, "", func(data []byte, _ bool) ([]byte, error) { return append(data, "new"...), nil })
			require.NoError(t, err)
			require.Equal(t, before+"new", c.Run("cat", editedPath))
			c.Run("verify")
		})
	}
}
