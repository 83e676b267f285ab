package consensus

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/raftstore"
)

// Raft assumes that a node remembers its votes and acknowledgements. One that
// starts cannot know that, so it handles no Raft message until it has:
//
//  1. learned the highest term from enough other voters;
//  2. moved itself and enough voters to a far higher term, which voids whatever
//     it may have forgotten, and taken the highest of their logs as its floor;
//  3. done both in every membership that a response names.
//  4. Until its own log reaches the floor it votes for no candidate below the
//     floor, and does not campaign.
//
// journal/start-gate.md gives the argument and the simulation's results.
const (
	fenceTermDistance = 1024
	gateRetryInterval = 30 * time.Millisecond
	// An attempt that has not passed in its time starts again with twice the time.
	minAttemptTimeout = 300 * time.Millisecond
	maxAttemptTimeout = 16 * minAttemptTimeout
	idlePollInterval  = time.Second
	// A node that stays below its floor with no leader for floorTimeout repeats
	// the gate: the voter that supplied the floor may be gone. Each repetition
	// voids a running election, so the timeout doubles, up to maxFloorBackoff times.
	floorTimeout    = 10 * electionTimeout
	maxFloorBackoff = 3
	// stragglerTimeout is how long a round waits for responses that it does not require.
	stragglerTimeout = 4 * gateRetryInterval
)

// gateHost is what the gate asks of its Raft node.
type gateHost interface {
	raiseTerm(term uint64)
	listPendingMemberships() []Membership
	handleGatePassed()
	observeIncarnations(incarnations []protocol.Incarnation)
}

// gateInputs is what the gate reads, and never changes.
type gateInputs struct {
	config  *Config
	clocks  *clocks
	log     *logWriter
	applied *raftstore.AppliedState
}

// gate is the start gate. isCurrent implies hasPassed, and only observeIncarnations clears them.
type gate struct {
	gateInputs
	// sharedPoint, unless nil, is a commit point of this node that a current voter's state includes.
	sharedPoint *protocol.CommitPoint
	host        gateHost

	// processID is the nonce of this process's first round.
	processID    uint64
	incarnations incarnationTable

	hasPassed    bool
	floorBackoff int
	floor        protocol.EntryID
	isCurrent    bool
	// leaderContact is when the node passed or last heard from a leader.
	leaderContact time.Duration

	// query is that of the round in progress; its nonce is 0 if there is none.
	query     protocol.QueryGate
	responses map[cluster.NodeID]*protocol.GateResponse
	// mismatchedPeers have responded to this round with another initial state, and so count as unresponsive.
	mismatchedPeers []cluster.NodeID
	// isBootstrapObsolete means that this node has only its initial state, and that the group has formed from another.
	isBootstrapObsolete bool
	// needsEvaluation is set when the round must be evaluated again.
	needsEvaluation bool
	roundStart      time.Duration
	sendTime        time.Duration
	attemptDeadline time.Duration
	attemptTimeout  time.Duration

	// committed is the newest committed membership and entry that any response has
	// named, and pending the later memberships in this attempt's responses.
	committed raftstore.AppliedState
	pending   []Membership
	// committedSource is the last peer whose response raised committed, or 0.
	committedSource cluster.NodeID
	// isIdle is set while the node is in none of those memberships.
	isIdle       bool
	isOverridden bool
	// sharesOverride is set from the operator's command on this node until a leader is heard. The voters that still wait adopt it.
	sharesOverride bool
	// waitReason says what the last evaluation after a full retry interval lacked.
	waitReason string

	// outstanding holds each peer's latest query until its term is flushed.
	outstanding []peerQuery
}

// OverrideGate makes the node, and the voters that query it before there is a leader, pass the start gate with the voters that respond.
// Committed entries that only the others hold may be lost. It has no effect on a current node.
func (n *Node) OverrideGate() { n.gate.overrideQuorum() }

// overrideQuorum restarts only an attempt that lacks the override: each round waits for stragglers, and each fence voids an election,
// so repeated calls would prevent progress. A node that has passed uses the override if it repeats the gate after floorTimeout.
func (g *gate) overrideQuorum() {
	if g.isCurrent {
		return
	}
	g.config.Logger.Warn("the operator overrides the start gate")
	if !g.isOverridden && g.query.Nonce != 0 {
		g.attemptTimeout = 0
		g.startAttempt()
	}
	g.isOverridden, g.sharesOverride = true, true
}

// admitMessage applies the gate to an incoming Raft message.
func (g *gate) admitMessage(message *raftpb.Message) bool {
	if !g.hasPassed {
		if g.isIdle { // a leader has added this spare
			g.attemptDeadline = min(g.attemptDeadline, g.roundStart+gateRetryInterval)
		}
		return false
	}
	switch message.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		candidate := protocol.EntryID{Term: message.GetLogTerm(), Index: message.GetIndex()}
		return g.isCurrent || !candidate.IsBefore(g.floor)
	case raftpb.MsgTimeoutNow:
		return g.mayCampaign()
	default:
		return true
	}
}

func (g *gate) observeLeader() {
	g.leaderContact, g.isOverridden, g.sharesOverride = g.clocks.now, false, false
}

func (g *gate) mayCampaign() bool { return g.isCurrent }

func (g *gate) handleResponse(peer cluster.NodeID, response *protocol.GateResponse) {
	if g.query.Nonce == 0 || response.Query != g.query || g.isOfAnotherBootstrap(response) {
		return
	}
	if !g.admitInitialState(peer, response) {
		return
	}
	if g.host.observeIncarnations(response.Incarnations); g.query.Nonce == 0 {
		return
	}
	if peer == g.committedSource && response.Applied.IsBefore(g.committed.Entry) {
		g.forgetCommitted()
		g.startAttempt()
		return
	}
	if g.committed.Entry.IsBefore(response.Applied) {
		g.committedSource = peer
	}
	g.responses[peer], g.needsEvaluation = response, true
	if response.IsCurrent && response.IncludesQueryPoint {
		g.sharedPoint = new(response.Query.Applied)
	}
	g.isOverridden = g.isOverridden || response.IsOverridden
	if g.learnMemberships(response) {
		if g.query.FenceTerm != 0 {
			g.startRound(0) // the terms of the new voters are unknown
		}
		g.sendTime = g.clocks.now
	}
}

// learnMemberships merges the memberships in response, and reports whether one was new.
func (g *gate) learnMemberships(response *protocol.GateResponse) (isNew bool) {
	if g.committed.Entry.IsBefore(response.Applied) {
		isNew = response.Membership.Index > g.committed.Membership.Index
		g.committed = raftstore.AppliedState{Entry: response.Applied, Membership: response.Membership}
	}
	// A change at or before a committed entry is part of its membership, or has been overwritten.
	isObsolete := func(m Membership) bool { return m.Index <= g.committed.Entry.Index }
	g.pending = slices.DeleteFunc(g.pending, isObsolete)
	for _, membership := range response.Pending {
		isKnown := slices.ContainsFunc(g.pending, func(m Membership) bool {
			return slices.Equal(m.Voters, membership.Voters) && slices.Equal(m.Learners, membership.Learners)
		})
		if !isKnown && !isObsolete(membership) {
			g.pending, isNew = append(g.pending, membership), true
		}
	}
	return isNew
}

// forgetCommitted is as safe as a restart. The source may have discarded a log from before a restore, whose entries no voter has.
func (g *gate) forgetCommitted() { g.committed, g.committedSource = raftstore.AppliedState{}, 0 }

func (g *gate) listMemberships() []Membership {
	return append([]Membership{g.committed.Membership}, g.pending...)
}

func (g *gate) startAttempt() {
	g.attemptTimeout = max(2*g.attemptTimeout, minAttemptTimeout)
	if g.query.FenceTerm == 0 { // a fence round waits for flushes, whose duration has no bound
		g.attemptTimeout = min(g.attemptTimeout, maxAttemptTimeout)
	}
	if g.isIdle {
		g.attemptTimeout = idlePollInterval
	}
	g.attemptDeadline = g.clocks.now + g.attemptTimeout
	g.pending = nil
	g.startRound(0)
}

func (g *gate) startRound(fenceTerm uint64) {
	g.query = protocol.QueryGate{Nonce: g.config.Random.Uint64() | 1, FenceTerm: fenceTerm, Applied: g.config.GetCommitPoint()}
	g.processID = cmp.Or(g.processID, g.query.Nonce)
	g.query.Process = g.processID
	g.responses, g.mismatchedPeers = map[cluster.NodeID]*protocol.GateResponse{}, nil
	g.roundStart, g.sendTime, g.needsEvaluation = g.clocks.now, g.clocks.now, true
}

// advanceRound runs when Raft has no Ready, so the log is up to date.
func (g *gate) advanceRound() {
	now := g.clocks.now
	g.checkFloor()
	g.respondToQueries()
	if g.isCurrent {
		return
	}
	if g.query.Nonce == 0 && g.hasPassed && now-g.leaderContact < floorTimeout<<g.floorBackoff {
		return
	}
	if g.query.Nonce == 0 && g.hasPassed {
		g.forgetCommitted()
	}
	if g.query.Nonce == 0 || now >= g.attemptDeadline {
		g.startAttempt()
	}
	// The node's own term comes first: if its disk is stuck, it deposes no leader.
	for g.log.flushedTerm >= g.query.FenceTerm && g.query.Nonce != 0 && (g.needsEvaluation || now >= g.sendTime) {
		g.needsEvaluation = false
		if !g.completeRound() && now >= g.sendTime {
			g.sendQueries()
		}
	}
}

func (g *gate) checkFloor() {
	if g.hasPassed && !g.isCurrent && !g.log.flushedLast.IsBefore(g.floor) {
		g.isCurrent, g.query = true, protocol.QueryGate{}
		g.config.Logger.Info("the Raft log is current", "index", g.log.flushedLast.Index)
	}
}

func (g *gate) sendQueries() {
	g.sendTime = g.clocks.now + gateRetryInterval
	if g.isIdle {
		g.sendTime = g.attemptDeadline
	}
	var peers []cluster.NodeID
	if g.query.FenceTerm == 0 {
		peers = slices.Clone(g.config.ListSequencers())
	}
	for _, membership := range g.listMemberships() {
		peers = append(peers, membership.Voters...)
	}
	slices.Sort(peers)
	query := g.query
	for _, peer := range slices.Compact(peers) {
		if peer != g.config.Self && !g.hasCurrentResponse(peer) {
			g.config.send(peer, &query)
		}
	}
}

// completeRound starts the next round, or passes the gate, if the responses suffice.
func (g *gate) completeRound() bool {
	g.learnMemberships(g.buildResponse(g.query))
	isMember := slices.ContainsFunc(g.listMemberships(), func(m Membership) bool { return m.Contains(g.config.Self) })
	if isIdle := !isMember && g.committed.Membership.Index != 0; isIdle != g.isIdle {
		g.isIdle, g.sendTime = isIdle, g.clocks.now
	}
	if g.isIdle {
		return false
	}
	if waitReason := g.findWaitReason(); waitReason != "" {
		if g.clocks.now-g.roundStart >= gateRetryInterval {
			g.waitReason = waitReason
		}
		return false
	}
	highestTerm, floor := max(g.log.state.Term, g.incarnations.getIncarnation(g.config.Self).Term), g.committed.Entry
	for peer, response := range g.responses { // maxima do not depend on the order
		highestTerm = max(highestTerm, response.Term)
		// A node that does not know of its promotion cannot campaign, so a floor from
		// it might never be reached. No commit has counted it: an entry that the new
		// voters commit arrives with the commit index of the promotion.
		if floor.IsBefore(response.Last) && slices.Contains(response.Membership.Voters, peer) {
			floor = response.Last
		}
	}
	if g.query.FenceTerm == 0 {
		g.host.raiseTerm(highestTerm + fenceTermDistance)
		g.startRound(highestTerm + fenceTermDistance)
		g.mergeIncarnations(protocol.Incarnation{Node: g.config.Self, Term: g.query.FenceTerm, Process: g.processID})
	} else if g.isSuperseded() {
		g.startRound(0)
	} else {
		g.renewIncarnations()
		g.passGate(floor)
	}
	return true
}

func (g *gate) passGate(floor protocol.EntryID) {
	passed := gate{hasPassed: true, floor: floor, leaderContact: g.clocks.now, committed: g.committed, outstanding: g.outstanding}
	passed.gateInputs, passed.host, passed.sharesOverride = g.gateInputs, g.host, g.sharesOverride
	passed.processID, passed.incarnations = g.processID, g.incarnations
	if g.hasPassed {
		passed.floorBackoff = min(g.floorBackoff+1, maxFloorBackoff)
	}
	passed.sharedPoint = g.sharedPoint
	*g = passed
	g.config.Logger.Info("passed the start gate", "term", g.log.state.Term, "floor", floor.Index, "last", g.log.flushedLast.Index)
	g.checkFloor()
	g.host.handleGatePassed()
}

func (n *Node) handleGatePassed() {
	n.timers.resetElectionTimer()
	if len(n.applied.Membership.Voters) == 1 {
		n.startCampaign()
	}
}
