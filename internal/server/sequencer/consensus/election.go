package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/raftstore"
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

// clocks holds the two times of a Node. Neither decreases.
type clocks struct {
	now time.Duration
	// clock is the time during which this process ran.
	clock time.Duration
}

// electionTimers decides when a follower's lease ends and when it campaigns.
type electionTimers struct {
	clocks
	config *Config
	// applied is only read.
	applied *raftstore.AppliedState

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

func (t *clocks) advanceClock(now time.Duration) {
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
	if term >= n.log.state.Term {
		n.timers.observeLeader(peer, term)
		n.gate.observeLeader()
	}
}

func (t *electionTimers) observeLeader(peer cluster.NodeID, term uint64) {
	// A transfer of leadership ends within the lease. A deposed leader cannot tell, unless it began the transfer.
	wasDeposed := t.lastLeader == t.config.Self && peer != t.config.Self && !t.isTransferring
	if term > t.lastLeaderTerm && t.lastLeader != 0 && (wasDeposed || t.clock >= t.leaseDeadline) {
		t.instability.recordElection(t.clock)
	}
	t.isTransferring = t.isTransferring && term == t.lastLeaderTerm
	t.lastLeader, t.lastLeaderTerm, t.backoff, t.wasCandidate = peer, term, 0, false
	t.leaseDeadline = t.clock + t.scaleTimeout(leaseTimeout)
	t.resetElectionTimer()
}

// computeStagger returns this node's delay in the order of candidates, in which the last leader is last.
func (t *electionTimers) computeStagger() time.Duration {
	rank := 0
	for _, voter := range t.applied.Membership.Voters {
		if voter != t.lastLeader && (voter < t.config.Self || t.config.Self == t.lastLeader) {
			rank++
		}
	}
	return time.Duration(rank) * electionStagger
}

func (t *electionTimers) resetElectionTimer() {
	timeout := max(electionTimeout<<t.backoff, t.scaleTimeout(electionTimeout))
	if t.backoff > 0 {
		timeout -= time.Duration(t.config.Random.Int64N(int64(timeout / 2)))
	}
	t.electionDeadline = t.clock + timeout + t.computeStagger()
}

// postponeElection starts the timeout once a new term or vote is flushed. A term
// alone does not restart the backoff, or repeated gates would prevent every campaign.
func (t *electionTimers) postponeElection(hasVoted bool) {
	if hasVoted {
		t.resetElectionTimer()
	} else {
		t.electionDeadline = max(t.electionDeadline, t.clock+electionTimeout+t.computeStagger())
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
	n.timers.backOffIfLost()
	n.startCampaign()
}

func (t *electionTimers) backOffIfLost() {
	if t.wasCandidate {
		t.wasCandidate = false
		// The votes split, or the voters' flushes take longer than the timeout.
		t.backoff = min(t.backoff+1, maxElectionBackoff)
	}
}

func (n *Node) startCampaign() {
	n.timers.resetElectionTimer()
	if n.gate.mayCampaign() && !n.timers.hasResigned && slices.Contains(n.applied.Membership.Voters, n.config.Self) {
		n.recordError(n.raw.Campaign())
	}
}

// raiseTerm moves the node to term if that is higher. A leader or candidate that
// is deposed this way campaigns at once, unless it has chosen a successor, whose term this may be.
func (n *Node) raiseTerm(term uint64) {
	if term <= n.log.state.Term {
		return
	}
	status := n.raw.BasicStatus()
	if term <= status.GetTerm() {
		return
	}
	// Raft accepts a response from a local address even with an empty membership.
	n.stepRaft(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(raft.LocalAppendThread), Term: &term})
	if status.RaftState != raft.StateFollower && status.LeadTransferee == raft.None {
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
		n.timers.electionDeadline = n.timers.clock + TickInterval/2 + n.timers.computeStagger()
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
	n.observeLeaderContact(n.config.Self, n.log.state.Term)
	if n.timers.hasResigned || n.log.isDiskSlow(n.timers.clock) {
		n.transferLeadership()
	}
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
