package sequencing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

func TestForcedRemovalOfAPossibleLastHolderNeedsConsent(t *testing.T) {
	for name, injectFault := range map[string]func(*harness){
		"":                 func(*harness) {},
		"open segment":     func(h *harness) { h.startNode(serverB) },
		"stalled recovery": func(h *harness) { h.advanceTime(longDownTimeout + rollGracePeriod + removalRecoveryTimeout) },
		"committed records": func(h *harness) {
			h.heartbeats[serverB].Health.UnderReplicatedSegments, h.heartbeats[serverC].Health.UnderReplicatedSegments = 1, 1
		},
	} {
		h := newHarness(t, 1)
		h.addNode("logserver-4", nil)
		h.openAgent("a")
		h.stopNode(serverA)
		injectFault(h)
		h.advanceTime(3 * time.Second)
		request := protocol.ControlRequest{Name: "logserver-1", Force: true, RefusesLoss: true}
		err := h.submit((*Machine).RemoveNode, request)
		if name == "" {
			require.True(t, transport.IsRetryable(err), "the open segment is not recovered yet: %v", err)
			h.serveSeals(map[cluster.NodeID]string{serverB: "a", serverC: "a"}, fillTimeout)
			err = h.submit((*Machine).RemoveNode, request)
		}
		if require.Equal(t, name == "", h.isRemoved(serverA), name); name != "" {
			require.ErrorContains(t, err, "--accept-data-loss")
		}
	}
}
