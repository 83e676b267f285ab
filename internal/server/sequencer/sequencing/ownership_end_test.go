package sequencing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
)

func TestUnprovedEndIsReplacedByRecovery(t *testing.T) {
	edits := map[string]func(signed *protocol.Acknowledgements, opened protocol.Segment){
		"no acknowledgement":  func(signed *protocol.Acknowledgements, _ protocol.Segment) { clear(signed[:]) },
		"one acknowledgement": func(signed *protocol.Acknowledgements, _ protocol.Segment) { clear(signed[1:]) },
		"one replica twice":   func(signed *protocol.Acknowledgements, _ protocol.Segment) { signed[1] = signed[0] },
		"lower tail":          func(signed *protocol.Acknowledgements, opened protocol.Segment) { *signed = signEnd(opened, 4) },
		"edited tail":         func(signed *protocol.Acknowledgements, _ protocol.Segment) { signed[0].Tail++ },
		"other segment": func(signed *protocol.Acknowledgements, opened protocol.Segment) {
			opened.ID++
			*signed = signEnd(opened, 5)
		},
		"other boot": func(signed *protocol.Acknowledgements, opened protocol.Segment) {
			opened.Replicas[0].Boot++
			*signed = signEnd(opened, 5)
		},
	}
	for name, edit := range edits {
		for _, kind := range []string{"release", "roll"} {
			t.Run(kind+" with "+name, func(t *testing.T) {
				h := newHarness(t, 1)
				opened := h.openAgent("a")
				signed := signEnd(opened, 5)
				edit(&signed, opened)
				h.sendToLeader(clientAddress, map[string]protocol.Message{
					"release": &protocol.ReleaseSegment{Agent: "a", Writer: 1, Segment: opened.ID, End: 5, Acknowledgements: signed},
					"roll":    &protocol.OpenSegment{Agent: "a", Writer: 1, Previous: opened.ID, End: 5, Acknowledgements: signed},
				}[kind])
				require.Empty(t, h.inboxes[clientAddress])
				h.respondToSeal(serverA, 2)
				h.respondToSeal(serverB, 2)
				takeOneMessage[*protocol.LogState](h, clientAddress)
				require.EqualValues(t, 2, h.waitForLeader().env.State.Segments[opened.ID].End)
			})
		}
	}
}

func TestProvedEndNeedsNoReplica(t *testing.T) {
	h := newHarness(t, 2)
	opened := h.openAgent("a")
	for _, replica := range opened.Replicas {
		h.stopNode(replica.Node)
	}
	h.advanceTime(2 * time.Second)
	require.EqualValues(t, 6, h.rollSegment(opened, 5).First)
}
