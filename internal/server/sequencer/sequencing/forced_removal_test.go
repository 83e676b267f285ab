package sequencing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
)

func TestForcedRemovalOfAPossibleLastHolderNeedsConsent(t *testing.T) {
	for name, injectFault := range map[string]func(*harness){
		"":             func(*harness) {},
		"open segment": func(h *harness) { h.startNode(serverB) },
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
		err := h.submit((*Machine).RemoveNode, protocol.ControlRequest{Name: "logserver-1", Force: true, RefusesLoss: true})
		if require.Equal(t, name == "", h.isRemoved(serverA), name); name != "" {
			require.ErrorContains(t, err, "--accept-data-loss")
		}
	}
}
