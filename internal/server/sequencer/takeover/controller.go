// Package takeover compares a sequencer's history with what the other nodes have seen, before and while it leads.
// It stops the cluster after lost commits, and begins a new history on restored copies.
package takeover

import (
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/consensus"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
	"github.com/civet-labs/cutlog/internal/server/sequencer/liveness"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

// RaftMember is the part of consensus.Node that describes this sequencer's log and its rejoin.
type RaftMember interface {
	GetStatus() consensus.Status
	IsMajorityInPlace() bool
	ListUnappliedCommands() [][]byte
	ListEmptySequencers() []cluster.NodeID
	OverrideGate()
}

// Host owns the leader's other controllers.
type Host interface {
	// StartServing sets the environment's serving term, and StopServing ends it.
	StartServing()
	StopServing()
	HasMissingRevocations() bool
	// These propose a view before the term is served, and report whether Raft took it.
	ProposeRevocations() bool
	ProposeHistoryID() bool
}

// Controller lets a sequencer serve only a history that includes every commit which the other nodes have seen.
type Controller struct {
	*controller.Environment
	raft      RaftMember
	host      Host
	inspector *inspector
	// pending is set from an election until the term is served. Before the election's first commit, MayCommitInherited may set it.
	pending *attempt
	// historyStartTime is when this process loaded or applied the state's history ID.
	historyStartTime time.Duration
}

// NewController takes the origin of the data directory at the start of the process.
func NewController(env *controller.Environment, raft RaftMember, host Host, origin protocol.DirectoryOrigin) *Controller {
	return &Controller{Environment: env, raft: raft, host: host, inspector: &inspector{Environment: env, raft: raft, origin: origin}}
}

// IsPending reports whether this sequencer is elected, but does not serve yet.
func (c *Controller) IsPending() bool { return c.pending != nil }

// StartTakeover follows an election.
func (c *Controller) StartTakeover() {
	c.pending = &attempt{}
	c.AdvanceTakeover()
}

// CancelTakeover follows the loss of the leadership.
func (c *Controller) CancelTakeover() { c.pending = nil }

// ObserveHistoryID follows a change of the applied history ID.
func (c *Controller) ObserveHistoryID() { c.historyStartTime = c.Now }

// EndOverride follows the start of any leader's term.
func (c *Controller) EndOverride() { c.inspector.isOverridden = false }

// GetOrigin returns the origin of this node's directory.
func (c *Controller) GetOrigin() protocol.DirectoryOrigin { return c.inspector.getOwnOrigin() }

// IsUnreported reports whether the node id has sent no heartbeat, or one of another history.
func (c *Controller) IsUnreported(id cluster.NodeID) bool { return c.inspector.isUnreported(id) }

// SetOrigin replaces the origin that counts until this node's own heartbeat arrives.
func (c *Controller) SetOrigin(origin protocol.DirectoryOrigin) { c.inspector.origin = origin }

// attempt is the state of an elected leader that serves nothing until it has compared its history with the other nodes'.
// After an ordinary election that takes no time.
type attempt struct {
	// proposedVersion is that of the last view that it proposed.
	proposedVersion uint64
	isLossProposed  bool
	isTermBegun     bool
	// survey is nil unless the cluster was restored from copies.
	survey     *tailSurvey
	waitReason string
}

// OverrideWaits overrides Raft's rejoin. It also ends the wait for the members that are down,
// and accepts the loss that a restore waits on.
func (c *Controller) OverrideWaits() {
	c.inspector.isOverridden = c.pending != nil || c.Leadership.Leader == 0
	if t := c.pending; t != nil && t.survey != nil && t.survey.pendingLoss != "" {
		t.survey.acceptedLosses[t.survey.pendingLoss] = true
	}
	c.raft.OverrideGate()
}

// AdvanceTakeover takes the next step of a pending takeover, and starts to serve if none is left.
func (c *Controller) AdvanceTakeover() {
	if c.pending == nil {
		return
	}
	if c.pending.waitReason = c.checkTakeover(); c.pending.waitReason == "" && c.beginTerm() {
		c.pending = nil
		c.host.StartServing()
	}
}

// beginTerm precedes every command of this leader that counts, because its log may continue a shorter prefix than an earlier leader's.
func (c *Controller) beginTerm() bool {
	if t := c.pending; !t.isTermBegun {
		t.isTermBegun = c.Propose(&state.Command{Kind: state.CommandBeginTerm, TermID: c.Random.Uint64() | 1}, nil) == nil
	}
	return c.pending.isTermBegun
}

// checkTakeover takes the next step, and says what it waits for. It returns "" once the leader may serve.
func (c *Controller) checkTakeover() (waitReason string) {
	const commitWait = "it waits for its first commit as the leader"
	t := c.pending
	if c.State.View.Version < t.proposedVersion || t.isLossProposed && c.State.Loss == "" {
		return commitWait
	}
	if t.isLossProposed = false; c.State.View.HistoryID == "" {
		c.awaitProposedView(c.host.ProposeHistoryID())
		return commitWait
	}
	// Nodes that are left from an earlier history also use this time to notice the new one.
	isContinuous := c.State.View.HasVoterMajority(func(id cluster.NodeID) bool { return c.inspector.getEvidence(id).IsConfirmed })
	if !isContinuous && c.Now < c.historyStartTime+c.Peers.ScaleTimeout(liveness.DownTimeout) {
		if unreported := c.inspector.listMembers(c.inspector.isUnreported); len(unreported) > 0 {
			return "it waits briefly for " + c.FormatNodeNames(unreported)
		}
	}
	isRestored, waitReason := c.inspector.detectRestore()
	if missing := c.inspector.findMissingCommits(!isRestored && waitReason == ""); missing != "" {
		if c.State.Loss == "" {
			c.proposeLoss(missing)
		}
		return describeLoss(missing)
	}
	switch {
	case waitReason != "":
		return waitReason
	case isRestored:
		return c.advanceRestore()
	case c.State.Loss != "":
		return describeLoss(c.State.Loss)
	case c.host.HasMissingRevocations():
		if c.beginTerm() {
			c.awaitProposedView(c.host.ProposeRevocations())
		}
		return commitWait
	}
	return ""
}

func (c *Controller) awaitProposedView(isProposed bool) {
	if isProposed {
		c.pending.proposedVersion = c.State.View.Version + 1
	}
}

// MayCommitInherited applies a takeover's wait for the members before the leader commits the entries of earlier terms.
// Voters on copies may have forgotten a leader that replaced those entries, and every voter publishes the cuts and views
// that it applies. During the wait c.pending is set, so that the status shows the reason and OverrideWaits ends it.
func (c *Controller) MayCommitInherited() bool {
	c.pending = nil
	// As in checkTakeover, a high-water mark of later commits precedes the wait: only a commit can stop the other nodes.
	_, waitReason := c.inspector.detectRestore()
	if waitReason != "" && c.State.View.HistoryID != "" && c.inspector.findMissingCommits(false) == "" {
		c.pending = &attempt{waitReason: waitReason}
	}
	return c.pending == nil
}
