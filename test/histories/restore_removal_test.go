package histories

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/server/node"
	"github.com/civet-labs/cutlog/internal/testutil/failovertest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func waitForExit(t *testing.T, removed *testcluster.Node) {
	testcluster.WaitUntil(t, func() error {
		if pid := node.FindLockHolder(removed.DataDirectory); pid != 0 {
			return fmt.Errorf("the removed %s still runs as process %d", removed.Name, pid)
		}
		return nil
	})
	removed.Kill() // it waits until the process has released its port
}

// The later copies are those of the removed node itself, and of a node on which an empty one can find the removal.
func TestRestoreDiscardsARemovalThatLaterCopiesHaveSaved(t *testing.T) {
	t.Parallel()
	for _, removedName := range []string{"logserver-4", "gateway-2"} {
		t.Run(removedName, func(t *testing.T) {
			t.Parallel()
			c := testcluster.StartWithoutArchive(t, "--log-servers=3", "--spare-log-servers=1", "--gateways=2")
			c.Stop()
			members, copies := slices.Clone(c.Nodes), copyDisks(c.Nodes)
			c.Resume()
			later, removed, empty := c.GetNode("logserver-1"), c.GetNode(removedName), c.GetNode("indexer-1")
			c.Run("node", "remove", removedName)
			waitForExit(t, removed)
			failovertest.WaitForResponse(t, http.MethodGet, "http://"+later.Address+"/v1/cluster", "", http.StatusOK, `"removed":true`)
			c.Stop()
			delete(copies, later.Name)
			delete(copies, removedName)
			restoreDisks(c, copies)
			empty.Wipe()
			c.RestoreCopies()
			first := []*testcluster.Node{later, removed, empty}
			failovertest.StartNodes(first)
			failovertest.StartNodes(slices.DeleteFunc(members, func(member *testcluster.Node) bool { return slices.Contains(first, member) }))
			_, isNamed := c.FinishRestore()
			require.True(t, isNamed, "a copy has seen commits that the restore discards")
			for _, member := range c.Nodes {
				failovertest.WaitForResponse(t, http.MethodGet, "http://"+member.Address+"/readyz", "", http.StatusOK, "")
			}
			for _, member := range c.Nodes { // a sequencer is ready only while a majority runs
				member.Stop()
			}
			c.Resume() // which starts the members of the saved views
			failovertest.WaitForResponse(t, http.MethodGet, "http://"+c.GetNode(removedName).Address+"/readyz", "", http.StatusOK, "")
		})
	}
}

// A restore of release ce48c43 left the directory of a removed node in the earlier history. Its name sorts before the members'.
func TestRemovedNodeOfAnEarlierHistoryBlocksNoStartAndNoRestore(t *testing.T) {
	t.Parallel()
	c := testcluster.StartWithoutArchive(t)
	c.WaitUntilHealthy()
	c.Stop()
	earlierDisks := copyDisks(c.Nodes)
	c.Resume()
	removed := c.GetNode("aggregator-1")
	c.RemoveNode(removed)
	c.Stop()
	c.RestoreCopies()
	c.Resume()
	createFiles(t, c, "a", "first")
	c.Stop()
	removed.RestoreDisk(earlierDisks[removed.Name])
	c.Resume()
	requireHistory(t, c, "first")
	c.Stop()

	member := c.GetNode("aggregator-2")
	member.RestoreDisk(earlierDisks[member.Name])
	refusal := c.Invoke(testcluster.Invocation{Arguments: []string{"cluster", "restore-copies", "--data-dir", c.Directory}})
	require.Equal(t, 1, refusal.ExitCode)
	require.Contains(t, refusal.Stderr, member.DataDirectory+" holds history")
	member.Wipe()

	historyID := c.RestoreCopies()
	failovertest.StartNodes(c.Nodes)
	c.FinishRestore()
	requireHistory(t, c, "first")
	require.Equal(t, historyID, c.Dial().GetHistoryID())
}
