package sequencing

import (
	"fmt"
	"maps"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/consensus"
)

// takeover is the state of an elected leader that serves nothing until it has compared its history with the other nodes'.
// After an ordinary election that takes no time.
type takeover struct {
	// proposedVersion is that of the last view that it proposed.
	proposedVersion uint64
	isLossProposed  bool
	isTermBegun     bool
	// survey is nil unless the cluster was restored from copies.
	survey     *tailSurvey
	waitReason string
}

// ReadIndex is consensus.Node.ReadIndex, but fails during a takeover.
func (m *Machine) ReadIndex(done func(error)) {
	if m.leader == nil {
		done(consensus.ErrNotLeader)
		return
	}
	m.node.ReadIndex(done)
}

// OverrideGate also ends a takeover's wait for the members that are down, and accepts the loss that a restore waits on.
func (m *Machine) OverrideGate() {
	m.isOverridden = m.takeover != nil || m.leadership.Leader == 0
	if t := m.takeover; t != nil && t.survey != nil && t.survey.pendingLoss != "" {
		t.survey.acceptedLosses[t.survey.pendingLoss] = true
	}
	m.node.OverrideGate()
}

func (m *Machine) stopLeading() {
	deposed := m.leader
	if m.leader, m.takeover = nil, nil; deposed != nil {
		deposed.stop()
	}
}

func (m *Machine) advanceTakeover() {
	if m.takeover == nil {
		return
	}
	if m.takeover.waitReason = m.checkTakeover(); m.takeover.waitReason == "" && m.beginTerm() {
		m.leader, m.takeover = newLeader(m), nil
		m.routeDeferredRequests()
	}
}

// beginTerm precedes every command of this leader that counts, because its log may continue a shorter prefix than an earlier leader's.
func (m *Machine) beginTerm() bool {
	if t := m.takeover; !t.isTermBegun {
		t.isTermBegun = m.node.Propose(codec.Append(nil, &command{kind: commandBeginTerm, termID: m.config.Random.Uint64() | 1}), nil) == nil
	}
	return m.takeover.isTermBegun
}

// checkTakeover takes the next step, and says what it waits for. It returns "" once the leader may serve.
func (m *Machine) checkTakeover() (waitReason string) {
	const commitWait = "it waits for its first commit as the leader"
	t := m.takeover
	if m.state.view.Version < t.proposedVersion || t.isLossProposed && m.state.loss == "" {
		return commitWait
	}
	if t.isLossProposed = false; m.state.view.HistoryID == "" {
		m.proposeInTakeover((*leader).proposeHistoryID)
		return commitWait
	}
	// Nodes that are left from an earlier history also use this time to notice the new one.
	isContinuous := m.state.view.HasVoterMajority(func(id cluster.NodeID) bool { return m.getEvidence(id).IsConfirmed })
	if !isContinuous && m.now < m.historyStartTime+m.liveness.applyStride(DownTimeout) {
		if unreported := m.listMembers(m.isUnreported); len(unreported) > 0 {
			return "it waits briefly for " + m.formatNodeNames(unreported)
		}
	}
	isRestored, waitReason := m.detectRestore()
	if missing := m.findMissingCommits(!isRestored && waitReason == ""); missing != "" {
		if m.state.loss == "" {
			m.proposeLoss(missing)
		}
		return describeLoss(missing)
	}
	switch {
	case waitReason != "":
		return waitReason
	case isRestored:
		return m.advanceRestore()
	case m.state.loss != "":
		return describeLoss(m.state.loss)
	case len(m.listMissingRevocations()) > 0:
		if m.beginTerm() {
			m.proposeInTakeover((*leader).proposeRevocations)
		}
		return commitWait
	}
	return ""
}

func (m *Machine) proposeInTakeover(proposeView func(*leader)) {
	proposer := newLeader(m)
	if proposeView(proposer); proposer.isViewProposed {
		m.takeover.proposedVersion = m.state.view.Version + 1
	}
}

func (m *Machine) listMembers(isIncluded func(cluster.NodeID) bool) (members []cluster.NodeID) {
	for _, member := range m.state.view.Nodes {
		if !member.Removed && isIncluded(member.ID) {
			members = append(members, member.ID)
		}
	}
	return members
}

func (m *Machine) isUnreported(id cluster.NodeID) bool {
	witness := m.getPeer(id)
	return witness.boot == 0 || witness.report.HistoryID != "" && witness.report.HistoryID != m.state.view.HistoryID
}

// findMissingCommits includes the nodes that the view lacks, because their addition may be among the lost commits.
// includesCopies also covers the directories that began empty, because such a node may have its view or position from a copy.
func (m *Machine) findMissingCommits(includesCopies bool) string {
	for _, id := range slices.Sorted(maps.Keys(m.liveness.peers)) {
		if seen := m.getEvidence(id); m.getPeer(id).isUp(m.now) && (includesCopies || seen.Origin == protocol.OriginInPlace) {
			if missing := m.describeMissingCommits(id, seen); missing != "" {
				return missing
			}
		}
	}
	return ""
}

func (m *Machine) getOwnOrigin() protocol.DirectoryOrigin {
	if self := m.liveness.peers[m.config.Self]; self != nil && self.boot != 0 {
		return self.report.Origin
	}
	return m.origin
}

func (m *Machine) hasOrigin(id cluster.NodeID, origin protocol.DirectoryOrigin) bool {
	if witness := m.getPeer(id); witness.boot == 0 {
		return id == m.config.Self && m.origin == origin || origin != protocol.OriginInPlace && witness.report.Origin == origin
	}
	return m.getEvidence(id).Origin == origin
}

// isMove reports whether copiedVoters were copied after a clean stop, while a quorum of each shard kept running. Any later
// commit would then follow a new term, which those log servers would have seen. The nodes in assumed count as such evidence.
func (m *Machine) isMove(copiedVoters, assumed []cluster.NodeID) bool {
	for _, shard := range m.state.view.Shards {
		uninterrupted := slices.DeleteFunc(slices.Clone(shard.Members[:]), func(id cluster.NodeID) bool {
			return !m.getEvidence(id).IsConfirmed && !slices.Contains(assumed, id)
		})
		if len(uninterrupted) < cluster.Quorum {
			return false
		}
	}
	return !slices.ContainsFunc(copiedVoters, func(id cluster.NodeID) bool {
		return !m.getEvidence(id).IsFinal && !slices.Contains(assumed, id)
	})
}

// hasSeenInPlaceMajority reports whether the voter id is up, and found a majority of the voters on their own directories at its start gate.
// That covers the voters that this node cannot reach.
func (m *Machine) hasSeenInPlaceMajority(id cluster.NodeID) bool {
	if id == m.config.Self {
		return m.node.IsMajorityInPlace()
	}
	return m.getPeer(id).isUp(m.now) && m.getPeer(id).isMajorityInPlace
}

// detectRestore reports whether the voters run on copies, and too few nodes remain that would have seen any later commit.
func (m *Machine) detectRestore() (isRestored bool, waitReason string) {
	voters := m.node.GetStatus().Membership.Voters
	// A member may have seen any commit, or changed its disk, since its last heartbeat.
	isAbsent := func(id cluster.NodeID) bool { return id != m.config.Self && !m.getPeer(id).isUp(m.now) }
	isInPlace := func(id cluster.NodeID) bool { return !isAbsent(id) && m.hasOrigin(id, protocol.OriginInPlace) }
	replaced := slices.DeleteFunc(slices.Clone(voters), isInPlace)
	hasCopy := slices.ContainsFunc(replaced, func(id cluster.NodeID) bool { return m.hasOrigin(id, protocol.OriginCopy) })
	if !hasCopy || len(replaced) < getMajority(len(voters)) {
		return false, ""
	}
	absent := m.listMembers(isAbsent)
	inPlaceCount := len(m.listMembers(isInPlace))
	replacedCount := len(m.listMembers(func(id cluster.NodeID) bool { return !isAbsent(id) && !isInPlace(id) }))
	if m.isMove(replaced, nil) {
		return false, ""
	}
	// A restore discards state, so silence can cause a wait, but never completes the majority.
	isMajorityInPlace := slices.ContainsFunc(replaced, m.hasSeenInPlaceMajority)
	unreported := slices.DeleteFunc(slices.Clone(replaced), func(id cluster.NodeID) bool {
		isOutdated := isMajorityInPlace && isAbsent(id)
		return !isOutdated && (m.hasOrigin(id, protocol.OriginCopy) || m.hasOrigin(id, protocol.OriginEmpty))
	})
	if len(replaced)-len(unreported) < getMajority(len(voters)) {
		if isMajorityInPlace || m.isOverridden {
			return false, ""
		}
		return false, fmt.Sprintf("a voter runs on a copy of its directory, so it waits for %s, which may run on copies too; "+
			"start them, or override its gate", m.formatNodeNames(unreported))
	}
	isUndecided := replacedCount < inPlaceCount+len(absent)
	if silent := m.listMembers(func(id cluster.NodeID) bool { return m.getPeer(id).boot == 0 }); m.isMove(replaced, silent) {
		absent, isUndecided = silent, true
	}
	if len(absent) > 0 && !m.isOverridden && isUndecided {
		return false, fmt.Sprintf("the sequencers run on copies of their directories, so it waits for %s, which may have seen later commits; "+
			"start them, or override its gate", m.formatNodeNames(absent))
	}
	return replacedCount >= inPlaceCount, ""
}
