package reconcile

import (
	"slices"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/server/sequencer/consensus"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

// A draining voter leaves the Raft group once the other voters have flushed a new entry, and
// so all before it. A later entry marks it as removed, and only they can commit that one.

// describeSuccessorWait returns "" if the group is complete without the voter leaving.
// A voter that is down needs no successor, because the group gains nothing from keeping it.
func (d *Drainer) describeSuccessorWait(leaving cluster.NodeID) string {
	if d.Peers.IsDown(leaving) {
		return ""
	}
	remaining, voters := listRemainingNodes(d.State.View, cluster.Sequencer), d.raft.GetStatus().Membership.Voters
	if len(remaining) < MinVoterCount {
		return "another sequencer; add one with `cutlog node add`"
	}
	if learners := slices.DeleteFunc(remaining, func(id cluster.NodeID) bool { return slices.Contains(voters, id) }); len(learners) > 0 {
		return d.FormatNodeNames(learners) + " to catch up and vote"
	}
	return ""
}

func (d *Drainer) describeVoterWait(leaving cluster.NodeID) string {
	membership := d.raft.GetStatus().Membership
	if !membership.Contains(leaving) {
		return ""
	}
	if wait := d.describeSuccessorWait(leaving); wait != "" {
		return wait
	}
	round := d.getProofRound(leaving)
	isProbed := round.probeIndex != 0 && d.Now < round.deadline
	awaited := slices.DeleteFunc(slices.Clone(membership.Voters), func(id cluster.NodeID) bool {
		return id == leaving || isProbed && d.raft.HasFlushed(id, round.probeIndex) && d.Peers.IsResponsive(id)
	})
	otherCount := len(membership.Voters) - 1
	if len(awaited) == 0 || d.Peers.IsDown(leaving) && otherCount-len(awaited) >= controller.GetMajority(otherCount) {
		return ""
	}
	return d.FormatNodeNames(awaited) + " to flush the newest cuts"
}

// proposeSuccessor promotes a spare that was not ready when the drain began.
func (d *Drainer) proposeSuccessor() {
	if len(listRemainingNodes(d.State.View, cluster.Sequencer)) >= MinVoterCount {
		return
	}
	view := d.State.CloneNextView()
	if _, found := d.planner.promoteSpare(view); found {
		d.proposer.proposeStep(view)
	}
}

// completeReducedVoters promotes a spare that was not ready when a dead voter left without a successor.
// It leaves a sole voter alone, because two voters tolerate no more failures than one.
func (d *Drainer) completeReducedVoters() {
	if HasRemovedVoter(d.State.View) && len(listRemainingNodes(d.State.View, cluster.Sequencer)) == MinVoterCount-1 {
		d.proposeSuccessor()
	}
}

// HasRemovedVoter reports whether view has ever lost a voter.
func HasRemovedVoter(view *cluster.View) bool {
	return slices.ContainsFunc(view.Nodes, func(node cluster.Node) bool {
		return node.Role == cluster.Sequencer && node.Removed && !node.Spare
	})
}

func (d *Drainer) probeVoters(leaving cluster.NodeID) {
	if d.Now < d.getProofRound(leaving).deadline || d.describeSuccessorWait(leaving) != "" {
		return
	}
	round := &proofRound{deadline: d.Now + ProofTimeout}
	err := d.Propose(&state.Command{Kind: state.CommandNothing}, func(error) {
		round.probeIndex, round.deadline = d.raft.GetStatus().Applied, d.Now+ProofTimeout
		d.proofRounds[leaving] = round // a commit may take longer than ProofTimeout
	})
	if err == nil {
		d.proofRounds[leaving] = round
	}
}

// removeVoter makes a draining leader transfer its leadership. It first removes
// the other draining voters, which could otherwise transfer it back.
func (d *Drainer) removeVoter(leaving cluster.NodeID) {
	isOtherDraining := func(id cluster.NodeID) bool { return id != leaving && d.State.View.IsDraining(id) }
	if leaving != d.Self || !slices.ContainsFunc(d.State.View.ListVoters(), isOtherDraining) {
		d.proposer.changeMembership(consensus.RemoveMember, leaving)
	}
}
