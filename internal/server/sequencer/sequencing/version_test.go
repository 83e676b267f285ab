package sequencing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/server/sequencer/liveness"
)

func TestClusterVersionRisesOnlyWhenEveryNodeSupportsIt(t *testing.T) {
	const nextVersion = cluster.SupportedVersion + 1
	h := newHarness(t, 1)
	requireVersion := func(expected uint32, reason string) {
		t.Helper()
		h.advanceTime(2 * liveness.DownTimeout)
		require.Equal(t, expected, h.waitForLeader().GetStatus().ClusterVersion, reason)
	}
	setSupportedVersions := func(version uint32) {
		for _, heartbeat := range h.heartbeats {
			heartbeat.Health.SupportedVersion = version
		}
	}
	requireVersion(cluster.SupportedVersion, "a new cluster")

	h.heartbeats[indexerID].Health.SupportedVersion = nextVersion
	requireVersion(cluster.SupportedVersion, "one node was upgraded")

	h.stopNode(indexerID)
	h.advanceTime(liveness.SuspectTimeout)
	setSupportedVersions(nextVersion)
	requireVersion(cluster.SupportedVersion, "a node that is down may return with the older release")

	h.startNode(indexerID)
	requireVersion(cluster.SupportedVersion, "it returned with the older release")

	setSupportedVersions(nextVersion)
	requireVersion(nextVersion, "all nodes were upgraded")

	setSupportedVersions(cluster.SupportedVersion)
	h.stopNode(h.waitForLeader().env.Self)
	requireVersion(nextVersion, "the version never falls")
}
