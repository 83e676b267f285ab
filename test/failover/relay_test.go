package failover

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/failovertest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestAgentsOpenWhileTheirRelaysAreDown(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t)
	var expectedEpoch uint64
	for _, injectFault := range []func(*testcluster.Node){(*testcluster.Node).Pause, (*testcluster.Node).Kill} {
		for _, indexer := range c.ListNodes(cluster.Indexer) {
			injectFault(indexer)
			expectedEpoch++
			require.Equal(t, expectedEpoch, failovertest.OpenAgent(t, c.Dial(), "agent").Epoch())
		}
	}
}
