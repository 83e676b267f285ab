package transport

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/retry"
)

func TestCallIsHedgedOnlyOnceItsResponseStopsArriving(t *testing.T) {
	startedAt, dialer := time.Now(), NewDialer(nil, 0, nil)
	defer dialer.Close()
	peer := new(link)
	peer.updateState(func() { peer.receivingAt = startedAt.Add(time.Minute) })
	call := &hedgedCall{outboundCall: outboundCall{dialer: dialer}, latency: new(retry.Latency)}
	call.newest = &attempt{link: peer, startedAt: startedAt}
	delay, _ := call.planHedge(peer.receivingAt, new(candidate))
	require.Positive(t, delay)
	delay, _ = call.planHedge(peer.receivingAt.Add(transferTimeout), new(candidate))
	require.Negative(t, delay)
}

func TestSlowerOfTwoSlowResponsesIsEnded(t *testing.T) {
	startedAt, dialer := time.Now(), NewDialer(nil, 0, nil)
	defer dialer.Close()
	now, call := startedAt.Add(transferTimeout), &hedgedCall{outboundCall: outboundCall{dialer: dialer}}
	for node := cluster.NodeID(1); node <= 2; node++ {
		peer := dialer.getEndpoint().openLink(call.getLinkKey(node))
		call.newest = &attempt{link: peer, startedAt: startedAt}
		peer.updateState(func() { peer.calls[0], peer.receivingAt, peer.receivedByteCount = call.newest, now, 1000/int(node) })
		call.candidates = append(call.candidates, candidate{node: node, running: call.newest})
		peer.queue.attach(io.Discard, nil) // so that the link does not dial
	}
	call.observeTransfers(t.Context(), now)
	require.Same(t, call.findLink(1), call.newest.link)
	require.Nil(t, call.findLink(2))
}
