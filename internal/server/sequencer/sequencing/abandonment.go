package sequencing

import (
	"math/bits"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// maxAbandonedRecoveries is the count of running recoveries at which the sweep closes no abandoned segment. Nobody waits for those.
const maxAbandonedRecoveries = 64

// handleAbandoned only marks segments; the sweep closes them at its own pace. A wrong report costs the writer one roll.
func (l *leader) handleAbandoned(from cluster.NodeID, report *protocol.ReportAbandoned) {
	l.markLostSegments(from, report.Lost)
	for _, id := range report.Segments {
		if open := l.state.segments[id]; open != nil && open.FindReplica(from) >= 0 && !l.mayResume(open.log.gateway) {
			open.leader.abandonedOn |= 1 << open.FindReplica(from)
		}
	}
}

// mayResume reports whether gateway, which is 0 for a Go client, may only be paused or cut off. Its
// writers then keep their segments until it is heard from or removed, so that they need no leader when it resumes.
func (l *leader) mayResume(gateway cluster.NodeID) bool {
	node, found := l.state.view.FindNode(gateway)
	return found && node.Role == cluster.Gateway && !node.Removed && l.isDown(gateway)
}

// isAbandoned needs a quorum of reports, because one replica may be cut off from a writer that still runs.
func (l *leader) isAbandoned(open *segment) bool {
	return bits.OnesCount8(open.leader.abandonedOn) >= cluster.Quorum && l.assessSegment(open).isRecoverable
}
