package segments

import (
	"math/bits"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

// maxAbandonedRecoveries is the count of running recoveries at which the sweep closes no abandoned segment. Nobody waits for those.
const maxAbandonedRecoveries = 64

// HandleAbandoned only marks segments; the sweep closes them at its own pace. A wrong report costs the writer one roll.
func (s *Sweeper) HandleAbandoned(from cluster.NodeID, report *protocol.ReportAbandoned) {
	s.markLostSegments(from, report.Lost)
	for _, id := range report.Segments {
		if open := s.State.Segments[id]; open != nil && open.FindReplica(from) >= 0 && !s.mayResume(open.AgentLog.Gateway) {
			getProgress(open).abandonedOn |= 1 << open.FindReplica(from)
		}
	}
}

// mayResume reports whether gateway, which is 0 for a Go client, may only be paused or cut off. Its
// writers then keep their segments until it is heard from or removed, so that they need no leader when it resumes.
func (s *Sweeper) mayResume(gateway cluster.NodeID) bool {
	node, found := s.State.View.FindNode(gateway)
	return found && node.Role == cluster.Gateway && !node.Removed && s.Peers.IsDown(gateway)
}

// isAbandoned needs a quorum of reports, because one replica may be cut off from a writer that still runs.
func (s *Sweeper) isAbandoned(open *state.Segment) bool {
	return bits.OnesCount8(getProgress(open).abandonedOn) >= cluster.Quorum && s.recoverer.IsRecoverable(open)
}
