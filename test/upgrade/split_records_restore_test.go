package upgrade

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/server/node"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestRestoreKeepsThePublishedOutcomesOfASplitRecord(t *testing.T) {
	t.Parallel()
	c := startAnchoredCluster(t)
	published := readHead(t, c)
	replaceDisksInTurn(t, splitFirstChange(t, c)) // only the resolvers then have the published record
	stopCluster := c.Stop
	for range 2 {
		previousHistoryID := c.Connect(c.Token).Views.Get().HistoryID
		stopCluster()
		stopCluster = c.KillAll
		c.RestoreCopies()
		for _, member := range c.Nodes {
			member.Start()
		}
		c.FinishRestore()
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

// restoreWithoutLastResolver restores a backup from before the upgrade, in which each of altered has another first record.
// It empties every derived node but the last resolver, and returns that one, for which the others then wait.
func restoreWithoutLastResolver(t *testing.T, c *testcluster.Cluster, altered ...*testcluster.Node) *testcluster.Node {
	resolvers := c.Connect(c.Token).Views.Get().ListResolvers()
	derivedNodes := listDerivedNodes(c)
	holder := derivedNodes[slices.IndexFunc(derivedNodes, func(member *testcluster.Node) bool {
		return member.GetID() == resolvers[len(resolvers)-1]
	})]
	revertToRelease(t, c)
	for _, member := range altered {
		alterFirstRecord(t, member)
	}
	c.RestoreCopies()
	for _, member := range c.Nodes {
		if member != holder && slices.Contains(derivedNodes, member) {
			member.Wipe()
		}
	}
	for _, member := range c.Nodes {
		if member != holder {
			member.Start()
		}
	}
	c.FinishRestore(holder.Name)
	waitForProblem(t, c, "position 1 waits for the resolver history of "+holder.Name+",")
	return holder
}

func TestRestoreTakesASplitRecordFromTheOnlyResolverWithACopy(t *testing.T) {
	t.Parallel()
	c := testcluster.StartFromArchive(t, formatArchivePath("85212ec"))
	published := readHead(t, c)
	holder := restoreWithoutLastResolver(t, c, listFirstShard(t, c)...)
	holder.Start()
	for _, member := range c.Nodes {
		waitUntilReady(t, member)
	}
	holder.Kill()
	require.Equal(t, published, readHead(t, c))
}

func TestRestoreWithoutAnyResolversCopyRebuildsUnhashedRecords(t *testing.T) {
	t.Parallel()
	for name, endWait := range map[string]func(*testcluster.Cluster, *testcluster.Node){
		"started empty": func(_ *testcluster.Cluster, absent *testcluster.Node) { rebuildNodes(absent) },
		"removed": func(c *testcluster.Cluster, absent *testcluster.Node) {
			c.Run("node", "remove", absent.Name, "--force")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := testcluster.StartFromArchive(t, formatArchivePath("85212ec"))
			published := readHead(t, c)
			endWait(c, restoreWithoutLastResolver(t, c))
			require.Equal(t, published, readHead(t, c))
		})
	}
}
