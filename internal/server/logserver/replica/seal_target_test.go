package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestASealTargetThatNoPeerHoldsIsWithdrawn(t *testing.T) {
	shard, a, b, c := newTestShard(t, 1)
	segment := shard.openSegment()
	for _, server := range []*testServer{a, b, c} {
		server.sendRecords(segment, 1, 1)
	}
	a.seal(segment, 6)
	shard.runFor(2 * time.Second)
	require.Empty(t, a.GetHealth().Detail)
}
