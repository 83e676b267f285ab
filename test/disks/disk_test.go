package disks

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/faulttest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// The last saves are uncut, their agents are dead, and only the paused server
// still has them. The other two form a majority that has never seen them.
func TestLogServerLosesDiskWhileOnlyOtherCopyIsUnreachable(t *testing.T) {
	faulttest.RunWithDiskLosses(t, func(bed *faulttest.TestBed, prepare faulttest.PrepareDiskLoss) {
		servers := bed.ListNodes(cluster.LogServer)
		faultyNode, holder, lagging := servers[0], servers[1], servers[2]
		bed.StartLoad().Finish()
		loseDisk := prepare(bed, faultyNode)
		load, oldPosition := bed.StartLoad(faulttest.SkipDraining), bed.GetHeadPosition()
		bed.ApplyToRoles((*testcluster.Node).Kill, cluster.Sequencer, cluster.Aggregator)
		lagging.Kill()
		load.WaitForAcks()
		load.Crash()
		holder.Pause()
		faultyNode.Kill()
		loseDisk()
		faultyNode.Start()
		lagging.Start()
		bed.ApplyToRoles((*testcluster.Node).Start, cluster.Sequencer, cluster.Aggregator)
		bed.WaitForStatus(func(status *cluster.Status) error {
			if !slices.ContainsFunc(status.Problems, func(problem string) bool {
				return strings.Contains(problem, "cannot be recovered") && strings.Contains(problem, holder.Name)
			}) {
				return fmt.Errorf("problems are %q, expected a recovery that waits for %s", status.Problems, holder.Name)
			}
			return nil
		})
		holder.Resume()
		bed.Verify()
		bed.WaitUntilHealthy()
		bed.RequireAllContentOn(faultyNode, oldPosition)
	})
}

func TestLogServerLosesDiskUnderLiveAgents(t *testing.T) {
	faulttest.RunWithDiskLosses(t, func(bed *faulttest.TestBed, prepare faulttest.PrepareDiskLoss) {
		servers := bed.ListNodes(cluster.LogServer)
		faultyNode, holder, lagging := servers[0], servers[1], servers[2]
		load := bed.StartLoad()
		loseDisk := prepare(bed, faultyNode)
		lagging.Kill()
		load.WaitForOutcomes()
		oldPosition := bed.GetHeadPosition()
		holder.Pause()
		faultyNode.Kill()
		loseDisk()
		faultyNode.Start()
		lagging.Start()
		load.WaitForOffers()
		holder.Resume()
		load.Finish()
		bed.Verify()
		bed.WaitUntilHealthy()
		bed.RequireAllContentOn(faultyNode, oldPosition)
	})
}

// The last cuts are only on the paused leader. The other two must not elect one of themselves.
func TestSequencerLosesDiskWhileLeaderIsUnreachable(t *testing.T) {
	faulttest.RunWithDiskLosses(t, func(bed *faulttest.TestBed, prepare faulttest.PrepareDiskLoss) {
		load := bed.StartLoad()
		faultyNode := bed.ListFollowers(bed.WaitForLeader())[0]
		loseDisk := prepare(bed, faultyNode)
		others := bed.ListFollowers(faultyNode)
		holder, lagging := others[0], others[1]
		lagging.Kill()
		load.WaitForOutcomes()
		holder.Pause()
		faultyNode.Kill()
		offeredCount := load.GetCounts().Offered
		loseDisk()
		faultyNode.Start()
		lagging.Start()
		load.WaitForAcks()
		load.WaitForOffers()
		require.LessOrEqual(bed.T, load.GetCounts().GetOutcomeCount(), offeredCount, "ordering went on without the only current voter")
		holder.Resume()
		load.WaitForOutcomes()
		bed.WaitUntilHealthy()
		// The remaining two must now have the whole cut history, from which the indexers rebuild.
		holder.Kill()
		bed.ApplyToRoles(faulttest.RestartEmpty, cluster.Indexer)
		load.Finish()
		bed.Verify()
	})
}
