// Package reconcile changes the view: membership, drains, replacements, groups, resolvers and the cluster version.
package reconcile

import (
	"errors"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/consensus"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
	"github.com/civet-labs/cutlog/internal/server/sequencer/segments"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

const (
	MembershipCheckInterval = 100 * time.Millisecond
	replacementInterval     = time.Second
	// MaxLeaderWarmup is how long a new leader listens before it replaces
	// anyone: the silence that it measured may have been its own partition.
	MaxLeaderWarmup = 5 * time.Second
)

var errNoSpareSequencer = errors.New("no spare sequencer is ready on a suitable host; add one with `cutlog node add`")

// RaftGroup is the part of consensus.Node that changes the voters.
type RaftGroup interface {
	GetStatus() consensus.Status
	HasFlushed(id cluster.NodeID, index uint64) bool
	ChangeMembership(kind consensus.ChangeKind, id cluster.NodeID, command []byte, attachment any) error
}

// Controller moves the view and the Raft group toward the intended membership, for one term.
type Controller struct {
	*controller.Term
	raft        RaftGroup
	revocations *RevocationList

	Proposer   *ViewProposer
	Planner    *RemovalPlanner
	Drainer    *Drainer
	Groups     *GroupReconciler
	Verifier   *RecordVerifier
	resolvers  *resolverReconciler
	readProofs *readProofs

	nextMembershipCheck, nextReplacement time.Duration
}

// NewController returns a controller without proofs. Removals use recoverer to close segments.
func NewController(current *controller.Term, raft RaftGroup, revocations *RevocationList, recoverer *segments.Recoverer) *Controller {
	c := &Controller{Term: current, raft: raft, revocations: revocations, readProofs: newReadProofs(current)}
	c.Proposer = &ViewProposer{Term: current, raft: raft, readProofs: c.readProofs}
	c.Verifier = &RecordVerifier{Term: current}
	c.Planner = &RemovalPlanner{Term: current, raft: raft, recoverer: recoverer, verifier: c.Verifier}
	c.Groups = &GroupReconciler{Term: current, proposer: c.Proposer, readProofs: c.readProofs}
	c.resolvers = &resolverReconciler{Term: current, proposer: c.Proposer, readProofs: c.readProofs}
	c.Drainer = &Drainer{
		Term: current, raft: raft, proposer: c.Proposer, planner: c.Planner, groups: c.Groups, resolvers: c.resolvers, recoverer: recoverer,
		proofRounds: map[cluster.NodeID]*proofRound{},
	}
	return c
}

// HandleProof takes a Proof, a SlotProof or a HistoryProof.
func (c *Controller) HandleProof(from cluster.NodeID, message protocol.Message) {
	if proof, isFromLogServer := message.(*protocol.Proof); isFromLogServer {
		c.Verifier.handleVerificationProof(from, proof)
		c.Drainer.handleProof(from, proof)
	} else {
		c.readProofs.handleReadProof(from, message)
	}
}

// Tick takes the next step of every change that is under way.
func (c *Controller) Tick() {
	if c.Now >= c.nextMembershipCheck {
		c.nextMembershipCheck = c.Now + MembershipCheckInterval
		c.Drainer.advanceDrains()
		c.Drainer.completeReducedVoters()
		c.reconcileVoters()
		c.reconcileJoiningVoters()
		c.raiseClusterVersion()
		c.reconcileLatestTag()
		c.advanceAnchor()
		c.Groups.reconcileGroups()
		c.resolvers.promoteResolvers()
		c.resolvers.reconcileSubstitutes()
		c.readProofs.requestReadProofs()
	}
	if c.Now >= c.nextReplacement && c.Now-c.Since >= min(c.ReplaceAfter, MaxLeaderWarmup) {
		c.nextReplacement = c.Now + replacementInterval
		c.replaceDeadNode()
	}
	c.Verifier.tickVerifications()
}

// reconcileVoters moves the Raft membership one step toward the view.
func (c *Controller) reconcileVoters() {
	membership, voters := c.raft.GetStatus().Membership, c.State.View.ListVoters()
	// A dead voter leaves before its successor is promoted, or the quorum would grow to include the successor.
	hasDeadVoter := slices.ContainsFunc(membership.Voters, func(id cluster.NodeID) bool {
		return c.State.View.IsDraining(id) && c.Peers.IsDown(id)
	})
	// A node can be removed from the view while its addition as a learner is being committed.
	for _, id := range membership.Learners {
		if !slices.Contains(voters, id) {
			c.Proposer.changeMembership(consensus.RemoveMember, id)
			return
		}
	}
	for _, id := range voters {
		switch {
		case slices.Contains(membership.Voters, id) || !c.Peers.GetPeer(id).IsUp(c.Now) || c.State.View.IsDraining(id):
		case !slices.Contains(membership.Learners, id):
			c.Proposer.changeMembership(consensus.AddLearner, id)
		case !hasDeadVoter:
			c.Proposer.changeMembership(consensus.PromoteLearner, id)
		}
	}
}

// listDeadMembers returns the shard members and voters that have been down, or without a usable disk, for ReplaceAfter.
func (c *Controller) listDeadMembers() (dead []cluster.Node) {
	if c.ReplaceAfter == 0 {
		return nil
	}
	for _, node := range c.State.View.Nodes {
		isReplaceable := (node.Role == cluster.LogServer || node.Role == cluster.Sequencer) && !node.Spare && !node.Removed
		member := c.Peers.GetPeer(node.ID)
		isDead := c.Peers.IsDown(node.ID) && c.Now-member.LastSeen >= c.ReplaceAfter ||
			member.Health.DiskUnusable && c.Now-member.DiskUnusableSince >= c.ReplaceAfter
		if isReplaceable && isDead && !c.State.View.IsDraining(node.ID) {
			dead = append(dead, node)
		}
	}
	return dead
}

// planReplacement returns the view in which dead is draining, and a spare has its duty.
func (c *Controller) planReplacement(dead cluster.Node) (*cluster.View, cluster.NodeID, error) {
	view := c.State.CloneNextView()
	spare, err := c.Planner.planDrain(view, dead)
	if err != nil || spare != 0 {
		return view, spare, err
	}
	// planDrain lets a group of even size shrink, but a replacement keeps the size.
	spare, found := c.Planner.promoteSpare(view)
	if !found {
		err = errNoSpareSequencer
	}
	return view, spare, err
}

// ListBlockedReplacements yields each dead member that no spare can replace, with the cause.
func (c *Controller) ListBlockedReplacements(yield func(cluster.Node, error) bool) {
	for _, dead := range c.listDeadMembers() {
		if _, _, err := c.planReplacement(dead); err != nil && !yield(dead, err) {
			return
		}
	}
}

// replaceDeadNode replaces at most one node. The next of the same shard is
// refused until the spare has all records.
func (c *Controller) replaceDeadNode() {
	for _, dead := range c.listDeadMembers() {
		view, spare, err := c.planReplacement(dead)
		if err != nil {
			continue
		}
		// The next check repeats a refused proposal.
		_ = c.Proposer.ProposeView(&state.Command{Kind: state.CommandSetView, View: view}, func(err error) {
			if err == nil {
				c.Totals.Replacements++
				c.Logger.Warn("replacing a dead node with a spare", "dead", dead.Name, "spare", c.GetNodeName(spare))
			}
		})
		return
	}
}

// reconcileJoiningVoters commits a view after a promotion.
func (c *Controller) reconcileJoiningVoters() {
	joining := c.Proposer.listJoiningVoters(c.State.View)
	if slices.ContainsFunc(c.State.View.JoiningVoters, func(id cluster.NodeID) bool { return !slices.Contains(joining, id) }) {
		c.Proposer.proposeStep(c.State.CloneNextView())
	}
}
