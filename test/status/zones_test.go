package status

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestCleanStatusToleratesTheLossOfEachZone(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--zones", "3", "--sequencers", "5", "--log-servers", "6", "--indexers", "4", "--gateways", "2")
	for _, index := range rand.Perm(cluster.MinZoneCount) {
		c.WaitUntilHealthy()
		t.Logf("zone %d fails", index+1)
		lost := c.ListNodesInZone(fmt.Sprint(index + 1))
		for _, node := range lost {
			node.Kill()
		}
		testcluster.WaitUntil(t, func() error { return saveAndReadFile(c) })
		for _, node := range lost {
			node.Start()
		}
	}
}

func TestStatusNamesAZoneThatAnAddedVoterMakesCritical(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--zones", "3")
	c.WaitUntilHealthy()
	c.Run("node", "add", "sequencer-4", "--role", "sequencer", "--address", testcluster.PickLoopbackHost()+":7420", "--zone", "2")
	c.StartAddedNode("sequencer-4", cluster.Sequencer)
	c.WaitForProblem("the loss of zone 2 would stop the voters: it has sequencer-2, sequencer-4")
	_, exitCode := invokeStatus(c)
	require.Equal(t, 1, exitCode)
}
