package sequencer

import (
	"errors"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/cluster"
	"github.com/civet-labs/cutlog/internal/codec"
	"github.com/civet-labs/cutlog/internal/consensus"
)

const (
	membershipCheckInterval = 100 * time.Millisecond
	replacementInterval     = time.Second
	// maxLeaderWarmup is how long a new leader listens before it replaces
	// anyone: the silence that it measured may have been its own partition.
	maxLeaderWarmup = 5 * time.Second
)

var errNoSpareSequencer = errors.New("no spare sequencer is ready on a suitable host; add one with `cutlog node add`")

func (l *leader) tickMembership() {
	if l.now >= l.nextMembershipCheck {
		l.nextMembershipCheck = l.now + membershipCheckInterval
		l.reconcileVoters()
	}
	if l.now >= l.nextReplacement && l.now-l.since >= min(l.config.ReplaceAfter, maxLeaderWarmup) {
		l.nextReplacement = l.now + replacementInterval
		l.replaceDeadNode()
	}
}

// reconcileVoters moves the Raft membership one step toward the view. Removal
// comes first, because a dead voter raises the quorum of the start gate.
// A refused step, such as the promotion of a learner that is behind, is repeated later.
func (l *leader) reconcileVoters() {
	membership, voters := l.node.GetStatus().Membership, listVoters(l.state.view)
	changeMembership := func(kind consensus.ChangeKind, id cluster.NodeID) {
		_ = l.node.ChangeMembership(kind, id, codec.Append(nil, &command{kind: commandNothing}), nil)
	}
	for _, id := range slices.Concat(membership.Voters, membership.Learners) {
		if !slices.Contains(voters, id) && id != l.config.Self {
			changeMembership(consensus.RemoveMember, id)
			return
		}
	}
	for _, id := range voters {
		switch {
		case slices.Contains(membership.Voters, id) || !l.getPeer(id).isUp(l.now):
		case slices.Contains(membership.Learners, id):
			changeMembership(consensus.PromoteLearner, id)
		default:
			changeMembership(consensus.AddLearner, id)
		}
	}
}

// listDeadMembers returns the shard members and voters that have been down for ReplaceAfter.
func (l *leader) listDeadMembers() (dead []cluster.Node) {
	if l.config.ReplaceAfter == 0 {
		return nil
	}
	for _, node := range l.state.view.Nodes {
		isReplaceable := (node.Role == cluster.LogServer || node.Role == cluster.Sequencer) && !node.Spare && !node.Removed
		if isReplaceable && node.ID != l.config.Self && l.now-l.getPeer(node.ID).lastSeen >= max(l.config.ReplaceAfter, downTimeout) {
			dead = append(dead, node)
		}
	}
	return dead
}

// planReplacement returns the view in which a spare has replaced dead.
func (l *leader) planReplacement(dead cluster.Node) (*cluster.View, cluster.NodeID, error) {
	view := l.cloneNextView()
	spare, err := l.planRemoval(view, dead, false)
	if err == nil && spare == 0 {
		err = errNoSpareSequencer
	}
	return view, spare, err
}

// replaceDeadNode replaces at most one node. The next of the same shard is
// refused until the spare has all records.
func (l *leader) replaceDeadNode() {
	for _, dead := range l.listDeadMembers() {
		view, spare, err := l.planReplacement(dead)
		if err != nil {
			continue
		}
		_ = l.propose(&command{kind: commandSetView, view: view}, func(err error) { // the next check repeats a refused proposal
			if err == nil {
				l.totals.Replacements++
				l.config.Logger.Warn("replaced a dead node with a spare", "dead", dead.Name, "spare", l.getNodeName(spare))
			}
		})
		return
	}
}

// cloneNextView returns a view to edit. It applies only directly after the current one.
func (l *leader) cloneNextView() *cluster.View {
	view := l.state.view.Clone()
	view.Version++
	return view
}
