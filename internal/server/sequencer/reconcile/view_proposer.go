package reconcile

import (
	"slices"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/server/sequencer/consensus"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

// ViewProposer completes and proposes every view of one term.
type ViewProposer struct {
	*controller.Term
	raft       RaftGroup
	readProofs *readProofs
	// isProposed is set while a view is in the Raft log but not applied.
	isProposed bool
}

// proposeStep proposes a view that a reconciler has planned, and reports whether Raft took it. The next check repeats a refused one.
func (p *ViewProposer) proposeStep(view *cluster.View) bool {
	return p.ProposeView(&state.Command{Kind: state.CommandSetView, View: view}, func(error) {}) == nil
}

// ProposeView proposes a CommandSetView. A sequencer exits when the view says
// that it is removed, so one that is still in the Raft group, as a learner is,
// leaves it in the same entry: another voter's rejoin could otherwise wait for it for ever.
// One view at a time is proposed, so the entry cannot apply only in part.
func (p *ViewProposer) ProposeView(proposed *state.Command, done func(error)) (err error) {
	if p.isProposed {
		return state.ErrViewChanged
	}
	p.retainResolvers(proposed.View)
	proposed.View.JoiningVoters = p.listJoiningVoters(proposed.View)
	finish := func(result error) {
		p.isProposed = false
		done(result)
	}
	membership := p.raft.GetStatus().Membership
	removedIndex := slices.IndexFunc(proposed.View.Nodes, func(node cluster.Node) bool { return node.Removed && membership.Contains(node.ID) })
	if removedIndex >= 0 {
		err = p.raft.ChangeMembership(consensus.RemoveMember, proposed.View.Nodes[removedIndex].ID, codec.Append(nil, proposed), finish)
	} else {
		err = p.Propose(proposed, finish)
	}
	p.isProposed = err == nil
	return err
}

// changeMembership ignores a refusal, such as that to promote a learner that is behind: the next check repeats the step.
func (p *ViewProposer) changeMembership(kind consensus.ChangeKind, id cluster.NodeID) {
	_ = p.raft.ChangeMembership(kind, id, codec.Append(nil, &state.Command{Kind: state.CommandNothing}), nil)
}

// retainResolvers makes substitutes of the indexers that would stop resolving in next without proofs from the others, or in a hold.
// The embedded resolvers depend on the groups and the drains, so any change of the view can displace one.
func (p *ViewProposer) retainResolvers(next *cluster.View) {
	remaining := next.ListResolvers()
	displaced := slices.DeleteFunc(p.State.View.ListResolvers(), func(id cluster.NodeID) bool {
		node, _ := next.FindNode(id)
		return node.Removed || slices.Contains(remaining, id)
	})
	if len(displaced) > 0 && (!p.readProofs.haveRegularResolversProved(next) || p.State.HoldsTrimming()) {
		next.SubstituteResolvers = slices.Concat(next.SubstituteResolvers, displaced)
	}
}

// listJoiningVoters returns the voters of view that are not in the Raft group's quorum. An added node takes its
// first view from a majority of the voters, so a majority that included the added sequencers might never respond.
func (p *ViewProposer) listJoiningVoters(view *cluster.View) []cluster.NodeID {
	promoted := p.raft.GetStatus().Membership.Voters
	return slices.DeleteFunc(view.ListVoters(), func(id cluster.NodeID) bool { return slices.Contains(promoted, id) })
}
