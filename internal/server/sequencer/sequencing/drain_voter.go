package sequencing

import (
	"slices"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/server/sequencer/consensus"
)

// A draining voter leaves the Raft group once the other voters have flushed a new entry, and
// so all before it. A later entry marks it as removed, and only they can commit that one.

// describeSuccessorWait returns "" if the group is complete without the voter leaving.
// A voter that is down needs no successor, because the group gains nothing from keeping it.
func (l *leader) describeSuccessorWait(leaving cluster.NodeID) string {
	if l.isDown(leaving) {
		return ""
	}
	remaining, voters := listRemainingNodes(l.state.view, cluster.Sequencer), l.node.GetStatus().Membership.Voters
	if len(remaining) < minVoterCount {
		return "another sequencer; add one with `cutlog node add`"
	}
	if learners := slices.DeleteFunc(remaining, func(id cluster.NodeID) bool { return slices.Contains(voters, id) }); len(learners) > 0 {
		return l.formatNodeNames(learners) + " to catch up and vote"
	}
	return ""
}

func (l *leader) describeVoterWait(leaving cluster.NodeID) string {
	membership := l.node.GetStatus().Membership
	if !membership.Contains(leaving) {
		return ""
	}
	if wait := l.describeSuccessorWait(leaving); wait != "" {
		return wait
	}
	round := l.getProofRound(leaving)
	isProbed := round.probeIndex != 0 && l.now < round.deadline
	awaited := slices.DeleteFunc(slices.Clone(membership.Voters), func(id cluster.NodeID) bool {
		return id == leaving || isProbed && l.node.HasFlushed(id, round.probeIndex) && l.isResponsive(id)
	})
	otherCount := len(membership.Voters) - 1
	if len(awaited) == 0 || l.isDown(leaving) && otherCount-len(awaited) >= getMajority(otherCount) {
		return ""
	}
	return l.formatNodeNames(awaited) + " to flush the newest cuts"
}

// proposeSuccessor promotes a spare that was not ready when the drain began.
func (l *leader) proposeSuccessor() {
	if len(listRemainingNodes(l.state.view, cluster.Sequencer)) >= minVoterCount {
		return
	}
	view := l.cloneNextView()
	if _, found := l.promoteSpare(view); found {
		_ = l.proposeView(&command{kind: commandSetView, view: view}, func(error) {})
	}
}

// completeReducedVoters promotes a spare that was not ready when a dead voter left without a successor.
// It leaves a sole voter alone, because two voters tolerate no more failures than one.
func (l *leader) completeReducedVoters() {
	if hasRemovedVoter(l.state.view) && len(listRemainingNodes(l.state.view, cluster.Sequencer)) == minVoterCount-1 {
		l.proposeSuccessor()
	}
}

func hasRemovedVoter(view *cluster.View) bool {
	return slices.ContainsFunc(view.Nodes, func(node cluster.Node) bool {
		return node.Role == cluster.Sequencer && node.Removed && !node.Spare
	})
}

func (l *leader) probeVoters(leaving cluster.NodeID) {
	if l.now < l.getProofRound(leaving).deadline || l.describeSuccessorWait(leaving) != "" {
		return
	}
	round := &proofRound{deadline: l.now + proofTimeout}
	err := l.propose(&command{kind: commandNothing}, func(error) {
		round.probeIndex, round.deadline = l.node.GetStatus().Applied, l.now+proofTimeout
		l.proofRounds[leaving] = round // a commit may take longer than proofTimeout
	})
	if err == nil {
		l.proofRounds[leaving] = round
	}
}

// removeVoter makes a draining leader transfer its leadership. It first removes
// the other draining voters, which could otherwise transfer it back.
func (l *leader) removeVoter(leaving cluster.NodeID) {
	isOtherDraining := func(id cluster.NodeID) bool { return id != leaving && l.state.view.IsDraining(id) }
	if leaving != l.config.Self || !slices.ContainsFunc(l.state.view.ListVoters(), isOtherDraining) {
		l.changeMembership(consensus.RemoveMember, leaving)
	}
}
