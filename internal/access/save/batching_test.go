package save

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
)

func TestRelayedAppendIsHeldOnlyIfItMayShareAPacket(t *testing.T) {
	const server = 1
	flushTime := time.Unix(1, 0)
	sender := batchSender{hints: map[protocol.Address]batchHint{server: {interval: 8 * time.Millisecond, expiry: flushTime.Add(time.Second)}}}
	require.Equal(t, 6*time.Millisecond, sender.computeDelay(flushTime, server, false))
	require.Zero(t, sender.computeDelay(flushTime, server, true))
	require.Equal(t, 3*time.Millisecond, sender.computeDelay(flushTime.Add(time.Millisecond), server, true))
	require.Zero(t, sender.computeDelay(flushTime.Add(81*time.Millisecond), server, true))
}
