package retention

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
)

// With two groups, the indexer that looks up a winner has only some of its rows.
func TestConflictsNameCollectedWinnersOfAnotherGroup(t *testing.T) {
	const pathCount = 8
	f := startFixture(t, "--indexers", "4")
	var losers []client.Operation
	var expected []client.Conflict
	for index := range pathCount {
		deleted, directory := fmt.Sprint(index, "/deleted"), fmt.Sprint(index, "/directory")
		version := f.putFile(deleted, nil, 0)
		winner := f.saveChange(client.StatusApplied, "",
			client.Delete(deleted, client.BaseVersion(version)), client.Put(directory+"/file", nil, client.BaseVersion(0)))
		losers = append(losers, client.Put(deleted, nil, client.BaseVersion(version)), client.Put(directory, nil, client.BaseVersion(0)))
		expected = append(expected,
			client.Conflict{Path: deleted, Reason: client.VersionMismatch, Position: winner, Agent: "agent"},
			client.Conflict{Path: directory, Reason: client.PathCollision, Position: winner, Agent: "agent"})
	}
	oldest := f.putFile("last", nil, 0)
	f.runCommand(0, "gc --before %d --force", oldest)
	f.wipeRecomputableNodes() // so that no resolver remembers a winner

	f.renewContext()
	receipt, err := f.agent.Save(f.ctx, client.Change{Files: losers})
	require.NoError(t, err)
	require.Equal(t, expected, receipt.Conflicts)
	published, err := f.store.GetChange(f.ctx, receipt.Position)
	require.NoError(t, err)
	require.Equal(t, expected, published.Conflicts)
}
