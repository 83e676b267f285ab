package sequencing

import (
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/consensus"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
	"github.com/civet-labs/cutlog/internal/server/sequencer/liveness"
)

// Raft keeps a leader that reaches a majority of the voters, even if it reaches no other role.
// So each follower reports what it reaches, and the leader yields to one that reaches more (journal/role-partitions.md).
const (
	connectivityReportInterval = 200 * time.Millisecond
	// yieldDelay is how long a follower must reach more. It exceeds the skew with which the sequencers see a node stop or start.
	yieldDelay = time.Second
	// A tick that is later than lateTickDelay restarts that delay: the heartbeats that a busy leader misses are only unread.
	lateTickDelay = 100 * time.Millisecond
	// The delay doubles with each yield, up to maxYieldBackoff times, until none has happened for yieldBackoffResetTime.
	// A follower with a slow disk hands leadership back, for example.
	maxYieldBackoff       = 5
	yieldBackoffResetTime = time.Minute
)

// yielder exchanges connectivity scores. It outlives a term as leader.
type yielder struct {
	*controller.Environment
	raft       *consensus.Node
	archive    archiveProbe
	lastTick   time.Duration
	nextReport time.Duration
	// candidate has reported a higher score than this node's, without interruption, from candidateSince to candidateSeen.
	candidate                     cluster.NodeID
	candidateSince, candidateSeen time.Duration
	lastYield                     time.Duration
	backoff                       int
}

// computeConnectivityScore returns counts in order of importance.
// Their lexicographic order is total, so a stable partition causes no cycle of yields.
func (y *yielder) computeConnectivityScore() []uint32 {
	view := y.State.View
	var shardCount, memberCount, groupCount uint32
	for _, shard := range view.Shards {
		count := y.Peers.CountReachable(shard.Members[:])
		if memberCount += count; count >= cluster.Quorum {
			shardCount++
		}
	}
	for _, group := range view.Groups {
		groupCount += min(y.Peers.CountReachable(group.Members), 1)
	}
	resolverCount, gatewayCount := y.Peers.CountReachable(view.ListResolvers()), y.Peers.CountReachable(view.ListNodes(cluster.Gateway))
	return []uint32{min(resolverCount, 1), shardCount, groupCount, resolverCount, gatewayCount, memberCount, y.archive.computeScore()}
}

func (y *yielder) tick() {
	if y.Now-y.lastTick > lateTickDelay {
		y.candidate = 0
	}
	y.lastTick = y.Now
	y.archive.tick()
	y.reportConnectivity()
}

// reportConnectivity sends nothing from a follower that could not win an election.
func (y *yielder) reportConnectivity() {
	if y.Now < y.nextReport || y.Leadership.Leader == 0 || y.Leadership.Leader == y.Self {
		return
	}
	y.nextReport = y.Now + connectivityReportInterval
	status := y.raft.GetStatus()
	if voters := status.Membership.Voters; status.IsCurrent && slices.Contains(voters, y.Self) &&
		int(y.Peers.CountReachable(voters)) > len(voters)/2 {
		y.Sender.Send(protocol.AddressOf(y.Leadership.Leader), &protocol.ReportReach{Counts: y.computeConnectivityScore()})
	}
}

func (y *yielder) handleConnectivityReport(from cluster.NodeID, report *protocol.ReportReach) {
	ownCounts := y.computeConnectivityScore()
	if y.Now-y.lastYield >= yieldBackoffResetTime {
		y.backoff = 0
	}
	switch isBetter := slices.Compare(report.Counts, ownCounts) > 0; {
	case isBetter && (y.candidate == 0 || y.Now-y.candidateSeen >= liveness.SuspectTimeout):
		y.candidate, y.candidateSince, y.candidateSeen = from, y.Now, y.Now
	case from != y.candidate:
	case !isBetter:
		y.candidate = 0
	case y.Now-y.candidateSince < y.Peers.ScaleTimeout(yieldDelay)<<y.backoff:
		y.candidateSeen = y.Now
	default:
		y.Logger.Warn("yielding to a sequencer that reaches more nodes",
			"successor", y.GetNodeName(from), "its_reach", report.Counts, "own_reach", ownCounts)
		y.candidate, y.lastYield, y.backoff = 0, y.Now, min(y.backoff+1, maxYieldBackoff)
		y.raft.TransferLeadershipTo(from)
	}
}
