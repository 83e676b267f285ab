package upgrade

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/server/node"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestRestoreKeepsThePublishedOutcomesOfASplitRecord(t *testing.T) {
	t.Parallel()
	c := testcluster.StartFromArchive(t, formatArchivePath("85212ec"))
	published := readHead(t, c)
	replaceDisksInTurn(t, splitFirstChange(t, c)) // only the resolvers then have the published record
	stopCluster := c.Stop
	for range 2 {
		previousHistoryID := c.Connect(c.Token).Views.Get().HistoryID
		stopCluster()
		stopCluster = c.KillAll
		for _, member := range c.Nodes {
			member.RestoreDisk(member.CopyDisk())
			file, err := os.OpenFile(filepath.Join(member.DataDirectory, "node.witness"), os.O_WRONLY|os.O_APPEND, 0)
			require.NoError(t, err)
			_, err = file.WriteString("\n")
			require.NoError(t, errors.Join(err, file.Close()))
		}
		for _, member := range c.Nodes {
			member.Start()
		}
		for _, member := range c.Nodes {
			waitUntilReady(t, member)
		}
		require.NotEqual(t, previousHistoryID, c.Connect(c.Token).Views.Get().HistoryID)
		require.Equal(t, published, readHead(t, c))
		for _, member := range listDerivedNodes(c) {
			testcluster.WaitUntil(t, func() error {
				if _, err := os.Stat(filepath.Join(member.DataDirectory, node.RetainedHistoryDirectory)); !errors.Is(err, fs.ErrNotExist) {
					return fmt.Errorf("%s has not deleted its retained history", member.Name)
				}
				return nil
			})
		}
	}
}
