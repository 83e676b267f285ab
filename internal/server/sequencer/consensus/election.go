package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// Only a leader's RawNode is ticked. Followers use the timers here, because
// Raft's own draw from crypto/rand and spread over twice the timeout.
// journal/raft-storage-and-timing.md has the measurements.
const (
	heartbeatTicks   = 2
	checkQuorumTicks = 20
	// leaseTimeout is how long after its leader's last message a follower refuses to vote.
	leaseTimeout = 100 * time.Millisecond
	// electionTimeout is how long the first voter waits before it campaigns.
	// Each further voter waits electionStagger longer, so that votes rarely split.
	electionTimeout = 130 * time.Millisecond
	electionStagger = 25 * time.Millisecond
	// maxElectionBackoff limits the doubling of the timeout after lost elections.
	maxElectionBackoff = 5
	// maxClockStep keeps a pause of this process from counting as silence of its peers.
	maxClockStep = 3 * TickInterval
	// responsiveTimeout is how long a follower counts as alive after a heartbeat response.
	responsiveTimeout = 100 * time.Millisecond
	// slowDiskRatio is how many times slower than its quorum a leader's disk must
	// be before it hands over. Equal disks differ by up to 2, through group commit.
	slowDiskRatio = 4
)

type electionTimers struct {
	now time.Duration
	// clock is the time during which this process ran.
	clock time.Duration

	// lastLeader was last heard from in lastLeaderTerm.
	lastLeader       cluster.NodeID
	lastLeaderTerm   uint64
	instability      instability
	leaseDeadline    time.Duration
	electionDeadline time.Duration
	backoff          int
	// wasCandidate is set from a campaign's vote request until the next timeout or leader.
	wasCandidate bool
	hasResigned  bool
	// isTransferring means that this node has begun a transfer of leadership in lastLeaderTerm.
	isTransferring  bool
	leaderTickCount uint64
	// followerContacts holds the clock at each follower's last heartbeat response.
	followerContacts map[cluster.NodeID]time.Duration
}

func (t *electionTimers) advanceClock(now time.Duration) {
	if now > t.now {
		t.clock += min(now-t.now, maxClockStep)
		t.now = now
	}
}

func (t *electionTimers) scaleTimeout(timeout time.Duration) time.Duration {
	return timeout << t.instability.getLevel(t.clock)
}

func (t *electionTimers) observeFollowerContact(peer cluster.NodeID) {
	if t.followerContacts == nil {
		t.followerContacts = map[cluster.NodeID]time.Duration{}
	}
	t.followerContacts[peer] = t.clock
}

func (t *electionTimers) isResponsive(peer cluster.NodeID) bool {
	contact, found := t.followerContacts[peer]
	return found && t.clock-contact < responsiveTimeout
}

func (n *Node) observeLeaderContact(peer cluster.NodeID, term uint64) {
	if term >= n.log.state.term {
		// A transfer of leadership ends within the lease. A deposed leader cannot tell, unless it began the transfer.
		wasDeposed := n.timers.lastLeader == n.config.Self && peer != n.config.Self && !n.timers.isTransferring
		if term > n.timers.lastLeaderTerm && n.timers.lastLeader != 0 && (wasDeposed || n.timers.clock >= n.timers.leaseDeadline) {
			n.timers.instability.recordElection(n.timers.clock)
		}
		n.timers.isTransferring = n.timers.isTransferring && term == n.timers.lastLeaderTerm
		n.timers.lastLeader, n.timers.lastLeaderTerm, n.timers.backoff, n.timers.wasCandidate = peer, term, 0, false
		n.timers.leaseDeadline = n.timers.clock + n.timers.scaleTimeout(leaseTimeout)
		n.resetElectionTimer()
		n.gate.leaderContact = n.timers.now
	}
}

// computeStagger returns this node's delay in the order of candidates, in which the last leader is last.
func (n *Node) computeStagger() time.Duration {
	rank := 0
	for _, voter := range n.applied.membership.Voters {
		if voter != n.timers.lastLeader && (voter < n.config.Self || n.config.Self == n.timers.lastLeader) {
			rank++
		}
	}
	return time.Duration(rank) * electionStagger
}

func (n *Node) resetElectionTimer() {
	timeout := max(electionTimeout<<n.timers.backoff, n.timers.scaleTimeout(electionTimeout))
	if n.timers.backoff > 0 {
		timeout -= time.Duration(n.config.Random.Int64N(int64(timeout / 2)))
	}
	n.timers.electionDeadline = n.timers.clock + timeout + n.computeStagger()
}

// postponeElection starts the timeout once a new term or vote is flushed. A term
// alone does not restart the backoff, or repeated gates would prevent every campaign.
func (n *Node) postponeElection(hasVoted bool) {
	if hasVoted {
		n.resetElectionTimer()
	} else {
		n.timers.electionDeadline = max(n.timers.electionDeadline, n.timers.clock+electionTimeout+n.computeStagger())
	}
}

func (n *Node) tickElection() {
	if n.leader != 0 && n.timers.clock >= n.timers.leaseDeadline {
		n.recordError(n.raw.ForgetLeader())
	}
	// A campaign needs this node's disk, and a new one would void the votes that wait for it.
	if n.timers.clock < n.timers.electionDeadline || len(n.log.writes) > 0 {
		return
	}
	if n.timers.wasCandidate {
		n.timers.wasCandidate = false
		// The votes split, or the voters' flushes take longer than the timeout.
		n.timers.backoff = min(n.timers.backoff+1, maxElectionBackoff)
	}
	n.startCampaign()
}

func (n *Node) startCampaign() {
	n.resetElectionTimer()
	if n.mayCampaign() && !n.timers.hasResigned && slices.Contains(n.applied.membership.Voters, n.config.Self) {
		n.recordError(n.raw.Campaign())
	}
}

// raiseTerm moves the node to term if that is higher. A leader or candidate that
// is deposed this way has no known rival, so it campaigns at once.
func (n *Node) raiseTerm(term uint64) {
	if term <= n.log.state.term {
		return
	}
	status := n.raw.BasicStatus()
	if term <= status.GetTerm() {
		return
	}
	// Raft accepts a response from a local address even with an empty membership.
	n.stepRaft(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(raft.LocalAppendThread), Term: &term})
	if status.RaftState != raft.StateFollower {
		n.startCampaign()
	}
}

// HandleDisconnect reports that a connection to peer broke. It speeds up
// failover: if the leader is alive, the other voters refuse the pre-vote.
func (n *Node) HandleDisconnect(now time.Duration, peer protocol.Address) {
	if n.err != nil || peer.GetNode() == 0 {
		return
	}
	n.timers.advanceClock(now)
	if n.role == raft.StateLeader {
		n.raw.ReportUnreachable(uint64(peer))
	} else if peer.GetNode() == n.leader {
		n.recordError(n.raw.ForgetLeader())
		n.timers.electionDeadline = n.timers.clock + TickInterval/2 + n.computeStagger()
	}
}

func (n *Node) tickLeader() {
	// Raft may have stepped down since its last Ready.
	if n.raw.BasicStatus().RaftState != raft.StateLeader {
		return
	}
	// Raft checks the quorum after a fixed number of its ticks, so a longer timeout needs fewer ticks, and heartbeats without them.
	n.timers.leaderTickCount++
	level := n.timers.instability.getLevel(n.timers.clock)
	if level > 0 && n.timers.leaderTickCount%heartbeatTicks == 0 {
		n.stepRaft(&raftpb.Message{Type: raftpb.MsgBeat.Enum(), From: new(raft.LocalAppendThread)})
	}
	if n.timers.leaderTickCount%(1<<level) == 0 {
		n.raw.Tick()
	}
	n.observeLeaderContact(n.config.Self, n.log.state.term)
	if n.timers.hasResigned || n.isDiskSlow() {
		n.transferLeadership()
	}
}

// isDiskSlow reports whether the leader's oldest write has outlasted the election
// timeout although the other voters committed it much sooner.
func (n *Node) isDiskSlow() bool {
	if len(n.log.writes) == 0 {
		return false
	}
	write := n.log.writes[0]
	age := n.timers.clock - write.startTime
	if write.quorumLatency == 0 && write.record.getLastEntry().Index <= n.log.state.commit {
		write.quorumLatency = age
	}
	return write.quorumLatency > 0 && age > max(electionTimeout, slowDiskRatio*write.quorumLatency)
}

// transferLeadership hands over to the responsive voter with the longest log.
func (n *Node) transferLeadership() {
	if n.raw.BasicStatus().LeadTransferee != raft.None {
		return
	}
	var target, longest uint64
	n.raw.WithProgress(func(id uint64, kind raft.ProgressType, progress tracker.Progress) {
		if kind == raft.ProgressTypePeer && progress.Match > longest && n.timers.isResponsive(cluster.NodeID(id)) {
			target, longest = id, progress.Match
		}
	})
	if target != raft.None {
		n.timers.isTransferring = true
		n.raw.TransferLeader(target)
	}
}

// TransferLeadershipTo hands over to a voter. Raft abandons the transfer if that voter does not catch up within an election timeout.
func (n *Node) TransferLeadershipTo(voter cluster.NodeID) {
	if n.err == nil && n.raw.BasicStatus().RaftState == raft.StateLeader && n.timers.isResponsive(voter) {
		n.timers.isTransferring = true
		n.raw.TransferLeader(uint64(voter))
	}
}

// Resign hands leadership over and stops campaigning, for a graceful stop.
// Wait, with a timeout, until GetLeadership().Leader is not this node.
func (n *Node) Resign() {
	n.timers.hasResigned = true
	if n.role == raft.StateLeader {
		n.transferLeadership()
	}
}
