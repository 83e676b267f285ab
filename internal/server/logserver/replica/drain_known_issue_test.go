package replica

import (
	"testing"
	"time"

	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
)

func TestKnownIssueLostRecordBlocksADrain(t *testing.T) {
	shard, member, _, _ := newTestShard(t, 1)
	lost := shard.openSegment()
	lost.Closed, lost.End, lost.EndHash = true, 1, computeHash(lost, 1)
	shard.drainThirdServer()
	shard.runFor(10 * time.Second)
	proof := member.requestProofs(lost.ID)[0]
	knownissue.ExpectFailure(t, proof.IsComplete(lost.ID), "a drain does not wait for a record that no server holds", proof)
}
