package sequencing

import (
	"errors"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/server/sequencer/consensus"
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
		l.advanceDrains()
		l.completeReducedVoters()
		l.reconcileVoters()
		l.reconcileJoiningVoters()
		l.raiseClusterVersion()
		l.reconcileLatestTag()
		l.reconcileGroups()
		l.promoteResolvers()
		l.reconcileSubstitutes()
		l.requestReadProofs()
	}
	if l.now >= l.nextReplacement && l.now-l.since >= min(l.config.ReplaceAfter, maxLeaderWarmup) {
		l.nextReplacement = l.now + replacementInterval
		l.replaceDeadNode()
	}
}

// changeMembership ignores a refusal, such as that to promote a learner that is behind: the next check repeats the step.
func (l *leader) changeMembership(kind consensus.ChangeKind, id cluster.NodeID) {
	_ = l.node.ChangeMembership(kind, id, codec.Append(nil, &command{kind: commandNothing}), nil)
}

// reconcileVoters moves the Raft membership one step toward the view.
func (l *leader) reconcileVoters() {
	membership, voters := l.node.GetStatus().Membership, l.state.view.ListVoters()
	// A dead voter leaves before its successor is promoted, or the quorum would grow to include the successor.
	hasDeadVoter := slices.ContainsFunc(membership.Voters, func(id cluster.NodeID) bool {
		return l.state.view.IsDraining(id) && l.isDown(id)
	})
	// A node can be removed from the view while its addition as a learner is being committed.
	for _, id := range membership.Learners {
		if !slices.Contains(voters, id) {
			l.changeMembership(consensus.RemoveMember, id)
			return
		}
	}
	for _, id := range voters {
		switch {
		case slices.Contains(membership.Voters, id) || !l.getPeer(id).isUp(l.now) || l.state.view.IsDraining(id):
		case !slices.Contains(membership.Learners, id):
			l.changeMembership(consensus.AddLearner, id)
		case !hasDeadVoter:
			l.changeMembership(consensus.PromoteLearner, id)
		}
	}
}

// listDeadMembers returns the shard members and voters that have been down, or without a usable disk, for ReplaceAfter.
func (l *leader) listDeadMembers() (dead []cluster.Node) {
	if l.config.ReplaceAfter == 0 {
		return nil
	}
	for _, node := range l.state.view.Nodes {
		isReplaceable := (node.Role == cluster.LogServer || node.Role == cluster.Sequencer) && !node.Spare && !node.Removed
		member := l.getPeer(node.ID)
		isDead := l.isDown(node.ID) && l.now-member.lastSeen >= l.config.ReplaceAfter ||
			member.health.DiskUnusable && l.now-member.diskUnusableSince >= l.config.ReplaceAfter
		if isReplaceable && isDead && !l.state.view.IsDraining(node.ID) {
			dead = append(dead, node)
		}
	}
	return dead
}

// planReplacement returns the view in which dead is draining, and a spare has its duty.
func (l *leader) planReplacement(dead cluster.Node) (*cluster.View, cluster.NodeID, error) {
	view := l.cloneNextView()
	spare, err := l.planDrain(view, dead)
	if err != nil || spare != 0 {
		return view, spare, err
	}
	// planDrain lets a group of even size shrink, but a replacement keeps the size.
	spare, found := l.promoteSpare(view)
	if !found {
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
		_ = l.proposeView(&command{kind: commandSetView, view: view}, func(err error) { // the next check repeats a refused proposal
			if err == nil {
				l.totals.Replacements++
				l.config.Logger.Warn("replacing a dead node with a spare", "dead", dead.Name, "spare", l.getNodeName(spare))
			}
		})
		return
	}
}

// proposeView proposes a commandSetView. A sequencer exits when the view says
// that it is removed, so one that is still in the Raft group, as a learner is,
// leaves it in the same entry: the start gate could otherwise wait for it for ever.
// One view at a time is proposed, so the entry cannot apply only in part.
func (l *leader) proposeView(proposed *command, done func(error)) (err error) {
	if l.isViewProposed {
		return errViewChanged
	}
	l.retainResolvers(proposed.view)
	proposed.view.JoiningVoters = l.listJoiningVoters(proposed.view)
	finish := func(result error) {
		l.isViewProposed = false
		done(result)
	}
	membership, encoded := l.node.GetStatus().Membership, codec.Append(nil, proposed)
	removedIndex := slices.IndexFunc(proposed.view.Nodes, func(node cluster.Node) bool { return node.Removed && membership.Contains(node.ID) })
	if removedIndex >= 0 {
		err = l.node.ChangeMembership(consensus.RemoveMember, proposed.view.Nodes[removedIndex].ID, encoded, finish)
	} else {
		err = l.node.Propose(encoded, finish)
	}
	l.isViewProposed = err == nil
	return err
}

// cloneNextView returns a view to edit. It applies only directly after the current one.
func (l *leader) cloneNextView() *cluster.View {
	view := l.state.view.Clone()
	view.Version++
	view.Groups = view.ListGroups() // derived groups would change with the nodes
	return view
}
