package sequencing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

func TestClusterVersionRisesOnlyWhenEveryNodeSupportsIt(t *testing.T) {
	const nextVersion = cluster.SupportedVersion + 1
	h := newHarness(t, 1)
	requireVersion := func(expected uint32, reason string) {
		t.Helper()
		h.advanceTime(2 * DownTimeout)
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
	h.advanceTime(suspectTimeout)
	setSupportedVersions(nextVersion)
	requireVersion(cluster.SupportedVersion, "a node that is down may return with the older release")

	h.startNode(indexerID)
	requireVersion(cluster.SupportedVersion, "it returned with the older release")

	setSupportedVersions(nextVersion)
	requireVersion(nextVersion, "all nodes were upgraded")

	setSupportedVersions(cluster.SupportedVersion)
	h.stopNode(h.waitForLeader().config.Self)
	requireVersion(nextVersion, "the version never falls")
}
