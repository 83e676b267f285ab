package budgets

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// A tombstone needs the record's header. The log servers have only damaged copies of it, and the resolvers have lost their disks.
func TestKnownIssueLossOfARecordAndItsHeaderCannotBeAccepted(t *testing.T) {
	const path = "path-in-the-lost-header"
	f := startLossFixture(t)
	f.putFile(client.StatusApplied, path, generateContent(1), 0)
	f.putFile(client.StatusApplied, "kept", generateContent(2), 0)
	readers := slices.Concat(f.ListNodes(cluster.Resolver), f.ListNodes(cluster.Indexer))
	for _, node := range readers {
		node.Kill()
	}
	for _, node := range f.listMembers() {
		node.DamageRecord(path)
		node.Stop()
		node.Start()
	}
	emptyIndexers(readers...)
	testcluster.WaitUntil(t, func() error { // the leader refuses until it has heard from each restarted log server
		if result := f.Invoke(testcluster.Invocation{Arguments: strings.Fields(acceptanceCommand)}); result.ExitCode != 0 {
			return errors.New(result.Stderr)
		}
		return nil
	})
	f.Run("cluster", "set-archive", f.archiveURL)
	result := f.Invoke(testcluster.Invocation{Arguments: []string{"backup", "--timeout", "10s"}})
	knownissue.ExpectFailure(t, result.ExitCode == 0, "a checkpoint follows the accepted loss", result)
}
