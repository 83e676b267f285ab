package reconcile

import (
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/consensus"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
	"github.com/civet-labs/cutlog/internal/server/sequencer/segments"
)

const (
	MembershipCheckInterval = 100 * time.Millisecond
	replacementInterval     = time.Second
	// MaxLeaderWarmup is how long a new leader listens before it replaces
	// anyone: the silence that it measured may have been its own partition.
	MaxLeaderWarmup = 5 * time.Second
)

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
	Repairer   *Repairer
	Verifier   *RecordVerifier
	resolvers  *resolverReconciler
	readProofs *readProofs
	guard      *copyGuard

	nextMembershipCheck, nextReplacement time.Duration
}

// NewController returns a controller without proofs. Removals use recoverer to close segments.
func NewController(
	current *controller.Term, raft RaftGroup, revocations *RevocationList, recoverer *segments.Recoverer, archive ArchiveChecker,
) *Controller {
	c := &Controller{Term: current, raft: raft, revocations: revocations, readProofs: newReadProofs(current)}
	c.guard = &copyGuard{current, archive, map[abandonment]*guardedStep{}, map[cluster.NodeID]bool{}, map[cluster.NodeID]recordLack{}}
	c.Proposer = &ViewProposer{Term: current, raft: raft, readProofs: c.readProofs}
	c.Verifier = &RecordVerifier{Term: current, guard: c.guard}
	c.Planner = &RemovalPlanner{Term: current, raft: raft, recoverer: recoverer, verifier: c.Verifier, guard: c.guard}
	c.Repairer = &Repairer{
		Term: current, proposer: c.Proposer, planner: c.Planner, budget: repairBudget{current, map[string]int{}}, guard: c.guard,
	}
	c.Groups = &GroupReconciler{Term: current, proposer: c.Proposer, readProofs: c.readProofs, guard: c.guard}
	c.resolvers = &resolverReconciler{Term: current, proposer: c.Proposer, readProofs: c.readProofs, guard: c.guard}
	c.Drainer = &Drainer{
		Term: current, raft: raft, proposer: c.Proposer, planner: c.Planner, groups: c.Groups, resolvers: c.resolvers, recoverer: recoverer,
		guard: c.guard, proofRounds: map[cluster.NodeID]*proofRound{},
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
		c.Repairer.repair()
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

// reconcileJoiningVoters commits a view after a promotion.
func (c *Controller) reconcileJoiningVoters() {
	joining := c.Proposer.listJoiningVoters(c.State.View)
	if slices.ContainsFunc(c.State.View.JoiningVoters, func(id cluster.NodeID) bool { return !slices.Contains(joining, id) }) {
		c.Proposer.proposeStep(c.State.CloneNextView())
	}
}
