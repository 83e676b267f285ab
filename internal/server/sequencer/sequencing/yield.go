package sequencing

import (
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// Raft keeps a leader that reaches a majority of the voters, even if it reaches no other role.
// So each follower reports what it reaches, and the leader yields to one that reaches more (journal/role-partitions.md).
const (
	reachReportInterval = 200 * time.Millisecond
	// yieldDelay is how long a follower must reach more. It exceeds the skew with which the sequencers see a node stop or start.
	yieldDelay = time.Second
	// A tick that is later than lateTickDelay restarts that delay: the heartbeats that a busy leader misses are only unread.
	lateTickDelay = 100 * time.Millisecond
	// The delay doubles with each yield, up to maxYieldBackoff times, until none has happened for yieldBackoffResetTime.
	// A follower with a slow disk hands leadership back, for example.
	maxYieldBackoff       = 5
	yieldBackoffResetTime = time.Minute
)

// yieldState outlives a term as leader.
type yieldState struct {
	nextReport time.Duration
	// candidate has reported more reach than this node's, without interruption, from candidateSince to candidateSeen.
	candidate                     cluster.NodeID
	candidateSince, candidateSeen time.Duration
	lastYield                     time.Duration
	backoff                       int
}

// isReachable reports whether messages currently pass in both directions.
func (m *Machine) isReachable(id cluster.NodeID) bool {
	observed := m.getPeer(id)
	return id == m.config.Self || observed.boot != 0 && !observed.isSilent(m.now, suspectTimeout) && !observed.isUnacknowledged
}

func (m *Machine) countReachable(nodes []cluster.NodeID) (count uint32) {
	for _, id := range nodes {
		if m.isReachable(id) {
			count++
		}
	}
	return count
}

// measureReach returns counts in order of importance. Their lexicographic order is total, so a stable partition causes no cycle of yields.
func (m *Machine) measureReach() []uint32 {
	view := m.state.view
	var shardCount, memberCount, groupCount uint32
	for _, shard := range view.Shards {
		count := m.countReachable(shard.Members[:])
		if memberCount += count; count >= cluster.Quorum {
			shardCount++
		}
	}
	for _, group := range view.Groups {
		groupCount += min(m.countReachable(group.Members), 1)
	}
	resolverCount, gatewayCount := m.countReachable(view.ListResolvers()), m.countReachable(view.ListNodes(cluster.Gateway))
	return []uint32{min(resolverCount, 1), shardCount, groupCount, resolverCount, gatewayCount, memberCount}
}

// reportReach sends nothing from a follower that could not win an election.
func (m *Machine) reportReach() {
	if m.now < m.yield.nextReport || m.leadership.Leader == 0 || m.leadership.Leader == m.config.Self {
		return
	}
	m.yield.nextReport = m.now + reachReportInterval
	status := m.node.GetStatus()
	if voters := status.Membership.Voters; status.IsCurrent && slices.Contains(voters, m.config.Self) &&
		int(m.countReachable(voters)) > len(voters)/2 {
		m.config.Sender.Send(protocol.AddressOf(m.leadership.Leader), &protocol.ReportReach{Counts: m.measureReach()})
	}
}

func (l *leader) handleReachReport(from cluster.NodeID, report *protocol.ReportReach) {
	y, ownCounts := &l.yield, l.measureReach()
	if l.now-y.lastYield >= yieldBackoffResetTime {
		y.backoff = 0
	}
	switch isBetter := slices.Compare(report.Counts, ownCounts) > 0; {
	case isBetter && (y.candidate == 0 || l.now-y.candidateSeen >= suspectTimeout):
		y.candidate, y.candidateSince, y.candidateSeen = from, l.now, l.now
	case from != y.candidate:
	case !isBetter:
		y.candidate = 0
	case l.now-y.candidateSince < l.liveness.applyStride(yieldDelay)<<y.backoff:
		y.candidateSeen = l.now
	default:
		l.config.Logger.Warn("yielding to a sequencer that reaches more nodes",
			"successor", l.getNodeName(from), "its_reach", report.Counts, "own_reach", ownCounts)
		y.candidate, y.lastYield, y.backoff = 0, l.now, min(y.backoff+1, maxYieldBackoff)
		l.node.TransferLeadershipTo(from)
	}
}
