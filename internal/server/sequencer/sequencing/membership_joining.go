package sequencing

import (
	"slices"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// listJoiningVoters returns the voters of view that are not in the Raft group's quorum. An added node takes its
// first view from a majority of the voters, so a majority that included the added sequencers might never respond.
func (l *leader) listJoiningVoters(view *cluster.View) []cluster.NodeID {
	promoted := l.node.GetStatus().Membership.Voters
	return slices.DeleteFunc(view.ListVoters(), func(id cluster.NodeID) bool { return slices.Contains(promoted, id) })
}

// reconcileJoiningVoters commits a view after a promotion.
func (l *leader) reconcileJoiningVoters() {
	joining := l.listJoiningVoters(l.state.view)
	if slices.ContainsFunc(l.state.view.JoiningVoters, func(id cluster.NodeID) bool { return !slices.Contains(joining, id) }) {
		_ = l.proposeView(&command{kind: commandSetView, view: l.cloneNextView()}, func(error) {}) // the next check repeats a refused proposal
	}
}
