package promises

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// The survivors restart, so they remember no outcome. Half of the agents and of the winners are in the lost group's slots.
func TestEveryAgentGetsOutcomesAndWinnersWithoutAGroup(t *testing.T) {
	t.Parallel()
	r := startRun(t, "--indexers", "4")
	drivers := []recordedDriver{r.recordHTTP(r.gateways[0]), r.recordDriver("go", r.dialGo(t.Context(), client.Config{}, testcluster.Timeout))}
	saveForEachAgent := func(operations ...operation) {
		for index := range 16 {
			agent := fmt.Sprint("agent-", index)
			opened := r.openAgent(drivers[index%2], agent)
			for offset, saved := range operations {
				proposed := r.recorder.newProposal(agent)
				proposed.addOperation(saved, agent+"/"+saved.Text, []byte(agent))
				received := retryUnknown(r, func() (receipt, error) { return opened.save(opened.NextSequence+uint64(offset), proposed, "outcome") })
				require.NotZero(t, received.Position)
			}
		}
	}
	newPut := func(path string, baseVersion uint64) operation {
		return operation{Kind: "put", pathField: newPathField(path), BaseVersion: baseVersion}
	}
	saveForEachAgent(newPut("deleted", 0), operation{Kind: "delete", pathField: newPathField("deleted"), BaseSequence: 1}, newPut("a/b/c", 0))
	indexers := r.cluster.ListNodes(cluster.Indexer)
	for _, survivors := range [][]*testcluster.Node{indexers[:2], indexers[2:]} {
		applyToNodes(indexers, (*testcluster.Node).Kill)
		applyToNodes(survivors, (*testcluster.Node).Start)
		saveForEachAgent(newPut("deleted", 1), newPut("a", 0), newPut("a/b/c/d", 0), newPut("absent", 1), newPut(survivors[0].Name, 0))
	}
	applyToNodes(indexers[:2], (*testcluster.Node).Start)
	r.verifyRun()
}
