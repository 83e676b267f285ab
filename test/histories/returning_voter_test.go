package histories

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/failovertest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestRaftStateOfAReturningVoterIsEvidenceOfLostCommits(t *testing.T) {
	t.Parallel()
	c := testcluster.StartWithoutArchive(t)
	current, emptied, lagging := c.GetNode("sequencer-1"), c.GetNode("sequencer-2"), c.GetNode("sequencer-3")
	createFiles(t, c, "a", "first")
	lagging.Kill()
	createFiles(t, c, "b", "second", "third") // the Raft record of the last cut stores the commit index of the previous one

	// A power loss takes the unflushed evidence: the witness files, and the positions of the indexers and resolvers.
	c.KillAll()
	for _, node := range c.Nodes {
		require.NoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "node.witness")))
	}
	for _, node := range slices.Concat(c.ListNodes(cluster.Indexer), c.ListNodes(cluster.Resolver), []*testcluster.Node{emptied}) {
		node.Wipe()
	}
	failovertest.StartNodes(slices.DeleteFunc(slices.Clone(c.Nodes), func(node *testcluster.Node) bool { return node == current }))
	testcluster.WaitUntil(t, func() error {
		result := c.Invoke(testcluster.Invocation{Arguments: []string{"node", "override-gate", lagging.Name, "--force"}})
		if result.ExitCode != 0 {
			return fmt.Errorf("override-gate: %s", result.Stderr)
		}
		return nil
	})
	c.WaitForLeader()

	current.Start()
	failovertest.WaitForProblem(c, lossProblem)
	failovertest.WaitForResponse(t, http.MethodGet, c.Servers[0]+"/v1/tree?at=1", "", http.StatusServiceUnavailable, lossProblem)
}
