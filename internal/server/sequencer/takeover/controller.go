package takeover

import (
	"context"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/server/archive"
	"github.com/civet-labs/cutlog/internal/server/sequencer/consensus"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
	"github.com/civet-labs/cutlog/internal/server/sequencer/liveness"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

// RaftMember is the part of consensus.Node that describes this sequencer's log and its rejoin.
type RaftMember interface {
	GetStatus() consensus.Status
	ListUnappliedCommands() [][]byte
	ListEmptySequencers() []cluster.NodeID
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
	// StartArchiveTask is sequencing.Config.StartArchiveTask.
	StartArchiveTask(run func(context.Context, archive.Store) error, finish func(error))
}

// Controller lets a sequencer serve only a history that includes every commit which the other nodes have seen.
type Controller struct {
	*controller.Environment
	raft RaftMember
	host Host
	// pending is set from an election until the term is served.
	pending *attempt
	// historyStartTime is when this process loaded or applied the state's history ID.
	historyStartTime time.Duration
}

// NewController returns the controller of one process.
func NewController(env *controller.Environment, raft RaftMember, host Host) *Controller {
	return &Controller{Environment: env, raft: raft, host: host}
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

// attempt is the state of an elected leader that serves nothing until it has compared its history with the other nodes'.
// After an ordinary election that takes no time.
type attempt struct {
	// proposedVersion is that of the last view that it proposed.
	proposedVersion uint64
	isLossProposed  bool
	isTermBegun     bool
	// marker is nil unless the leader must read the archive.
	marker *markerCheck
	// restore is nil unless a restore is pending.
	restore    *restorePlan
	waitReason string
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
	if c.IsRestorePending() {
		return c.advanceRestore()
	}
	// Nodes that are left from an earlier history also use this time to notice the new one.
	isContinuous := c.State.View.HasVoterMajority(func(id cluster.NodeID) bool { return c.getHighWaterMark(id).IsConfirmed })
	if !isContinuous && c.Now < c.historyStartTime+c.Peers.ScaleTimeout(liveness.DownTimeout) {
		if unreported := c.listMembers(func(peer *liveness.Peer) bool { return peer.Boot == 0 }); len(unreported) > 0 {
			return "it waits briefly for " + c.FormatNodeNames(unreported)
		}
	}
	if missing := c.findMissingCommits(); missing != "" {
		if c.State.Loss == "" {
			c.proposeLoss(missing)
		}
		return c.describeLoss(missing)
	}
	if c.State.Loss != "" {
		return c.describeLoss(c.State.Loss)
	}
	if waitReason := c.checkMarker(); waitReason != "" {
		return waitReason
	}
	if c.host.HasMissingRevocations() {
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

func (c *Controller) listMembers(isIncluded func(*liveness.Peer) bool) (members []cluster.NodeID) {
	for _, member := range c.State.View.Nodes {
		if !member.Removed && isIncluded(c.Peers.GetPeer(member.ID)) {
			members = append(members, member.ID)
		}
	}
	return members
}
