package cuts

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

func TestPollCutsWaitsForEveryRecordThatMayBeDurable(t *testing.T) {
	type tails map[cluster.NodeID]uint64
	for name, test := range map[string]struct {
		tails     tails
		edit      func(*state.Segment, *protocol.CutProgressRequest)
		isWaiting bool
	}{
		"no report":                 {isWaiting: true},
		"one report":                {tails: tails{1: 5}, isWaiting: true},
		"two cut tails":             {tails: tails{1: 5, 2: 0}},
		"one uncut tail of two":     {tails: tails{1: 5, 2: 6}, isWaiting: true},
		"one uncut tail of three":   {tails: tails{1: 5, 2: 6, 3: 5}},
		"two uncut tails of three":  {tails: tails{1: 5, 2: 6, 3: 7}, isWaiting: true},
		"restarted replica":         {tails{1: 5, 2: 0}, func(s *state.Segment, _ *protocol.CutProgressRequest) { s.Replicas[1].Boot = 2 }, true},
		"replica that was unusable": {tails{1: 5}, func(s *state.Segment, _ *protocol.CutProgressRequest) { s.Replicas[1].Boot = 0 }, false},
		"closed at the cut":         {nil, func(s *state.Segment, _ *protocol.CutProgressRequest) { s.Closed, s.End = true, 5 }, false},
		"closed above the cut":      {nil, func(s *state.Segment, _ *protocol.CutProgressRequest) { s.Closed, s.End = true, 6 }, true},
		"opened after first poll":   {nil, func(_ *state.Segment, r *protocol.CutProgressRequest) { r.Goal = 8 }, false},
		"other partition":           {nil, func(_ *state.Segment, r *protocol.CutProgressRequest) { r.PartitionMask, r.Partition = 1, 1 }, false},
	} {
		t.Run(name, func(t *testing.T) {
			live, request, current := new(state.Segment), new(protocol.CutProgressRequest), state.New()
			live.ID, live.Cut, current.LastSegment, current.LiveSegments = 8, 5, 8, []*state.Segment{live}
			for index := range live.Replicas {
				live.Replicas[index] = protocol.Replica{Node: cluster.NodeID(index + 1), Boot: 1}
			}
			for node, tail := range test.tails {
				report := protocol.UncutTails{Node: node, Boot: 1, Tails: []protocol.SegmentTail{{Segment: 8, Tail: tail}}}
				request.Reports = append(request.Reports, report)
			}
			if test.edit != nil {
				test.edit(live, request)
			}
			require.Equal(t, test.isWaiting, PollCuts(current, request).WaitsFor != "")
		})
	}
}
