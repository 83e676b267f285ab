package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
)

type pullDroppingSender struct{ protocol.Sender }

func (s pullDroppingSender) Send(to protocol.Address, message protocol.Message) bool {
	_, isPull := message.(*protocol.PullRecords)
	return isPull || s.Sender.Send(to, message)
}

// The segment stays open and uncut, so only the peers' tails show what c lacks.
func TestHealthListsMissingRecordsOfAnOpenSegment(t *testing.T) {
	for _, isWriterActive := range []bool{false, true} {
		t.Run(fmt.Sprint("isWriterActive=", isWriterActive), func(t *testing.T) {
			shard, a, b, c := newTestShard(t, 1)
			segment, last := shard.openSegment(), uint64(0)
			sendNextRecord := func(servers ...*testServer) {
				last++
				for _, server := range servers {
					server.sendRecords(segment, last, last)
				}
			}
			for shard.runFor(time.Second); shard.now < 3*time.Second; shard.runFor(tickLength) {
				sendNextRecord(a, b, c)
				require.Empty(t, c.GetHealth().Detail, "records in flight are no backlog")
			}

			c.Sender = pullDroppingSender{c}
			sendNextRecord(a, b)
			for ; shard.now < 6*time.Second; shard.runFor(tickLength) {
				if isWriterActive {
					sendNextRecord(a, b)
				}
				if shard.now >= 4*time.Second {
					require.Contains(t, c.GetHealth().Detail, "it is copying records of 1 segments")
				}
			}

			c.Sender = c
			shard.runFor(2 * maxPullTimeout)
			c.requireRecords(segment, last)
			require.Equal(t, "1 open segments, such as one of agent agent1, hold saves that have had no position for over 5s", c.GetHealth().Detail)

			segment.Cut, segment.CutHash = last, computeHash(segment, last)
			shard.runFor(time.Second)
			require.Empty(t, c.GetHealth().Detail)
		})
	}
}
