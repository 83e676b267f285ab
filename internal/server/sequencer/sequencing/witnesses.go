package sequencing

import (
	"fmt"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// Raft cannot notice that a majority of its voters has lost commits. The other nodes have seen them, and say so in each heartbeat.

func describeLoss(missingCommits string) string {
	return "the sequencers have lost commits: " + missingCommits + `; see "Lost commits" in docs/backup.md`
}

// GetCommits returns the history and the progress of the applied state, and a test for its prefixes that is valid until the next Process.
func (m *Machine) GetCommits() (historyID string, progress protocol.CommitProgress, includesPoint func(protocol.CommitPoint) bool) {
	return m.state.view.HistoryID, m.state.terms.progress, m.state.terms.includesPoint
}

// evidence is what one heartbeat shows to have been committed.
type evidence struct {
	protocol.WitnessReport
	viewVersion, position uint64
}

// getEvidence returns none for a node that has no history, or that has yet to join this restored one.
func (m *Machine) getEvidence(id cluster.NodeID) evidence {
	witness, view := m.getPeer(id), m.state.view
	if witness.report.HistoryID == "" {
		return evidence{WitnessReport: protocol.WitnessReport{Origin: witness.report.Origin}}
	}
	if witness.report.HistoryID != view.HistoryID && witness.viewVersion < view.Version {
		return evidence{}
	}
	if member, _ := view.FindNode(id); member.Role == cluster.Sequencer { // its position may be from before a restore
		return evidence{witness.report, witness.viewVersion, 0}
	}
	return evidence{witness.report, witness.viewVersion, witness.health.Position}
}

// describeMissingCommits returns "" if the applied state includes what the node id has seen.
func (m *Machine) describeMissingCommits(id cluster.NodeID, seen evidence) string {
	var missing string
	switch {
	case seen.position > m.state.lastPosition:
		missing = fmt.Sprint("position ", seen.position)
	case seen.viewVersion > m.state.view.Version || !m.state.terms.includesPoint(seen.Point):
		missing = "commits that they lack"
	default:
		return ""
	}
	return fmt.Sprintf("they end at position %d, and %s has seen %s", m.state.lastPosition, m.getNodeName(id), missing)
}

// checkWitness responds to the report in the heartbeat that the node id has just sent.
func (m *Machine) checkWitness(id cluster.NodeID) {
	witness, seen, progress := m.getPeer(id), m.getEvidence(id), m.state.terms.progress
	switch isLost := m.state.loss != ""; {
	case m.leader == nil && !isLost:
	case !isLost && m.describeMissingCommits(id, seen) != "":
		// A follower may have applied more than this node, and a successor may have deposed it.
		m.node.ReadIndex(func(err error) {
			if missing := m.describeMissingCommits(id, seen); err == nil && missing != "" && m.leader != nil {
				m.stopLeading()
				m.takeover = &takeover{}
				m.proposeLoss(missing)
			}
		})
	case seen.HistoryID == m.state.view.HistoryID && (isLost || !seen.IsConfirmed || seen.Point != progress.Last):
		m.config.Sender.Send(protocol.AddressOf(id), &protocol.HistoryVerdict{
			Boot: witness.boot, HistoryID: seen.HistoryID, IsLost: isLost, Checked: seen.Point, Progress: progress,
		})
	}
}

// proposeLoss commits the finding, so that it outlives the witness's directory.
func (m *Machine) proposeLoss(description string) {
	m.config.Logger.Error("stopping the cluster", "cause", describeLoss(description))
	m.takeover.isLossProposed = m.node.Propose(codec.Append(nil, &command{kind: commandRecordLoss, loss: description}), nil) == nil
}

// isStateServable is false while the applied state may give positions another meaning than the other nodes' history has.
func (m *Machine) isStateServable() bool {
	stored := m.state.view.HistoryID
	return m.state.loss == "" && (stored == "" || stored == m.config.Views.Get().HistoryID)
}

// mayRespondToGate keeps a voter with lost commits at its start gate, where no leader overwrites them.
// Without a leader this sequencer may only lag, and cannot catch up before that voter has passed.
func (m *Machine) mayRespondToGate(query *protocol.QueryGate) bool {
	isStopped := m.state.loss != "" && m.state.view.HistoryID == m.config.Views.Get().HistoryID
	return m.state.terms.includesPoint(query.Applied) ||
		!isStopped && !m.state.terms.excludesPoint(query.Applied) && (m.leadership.Leader == 0 || !m.node.GetStatus().IsCurrent)
}

// isLostPoint reports whether point is not in the state, and is not among the commands that may follow it either.
func (m *Machine) isLostPoint(point protocol.CommitPoint) bool {
	isStopped := m.state.loss != "" && m.takeover != nil && !m.takeover.isTermBegun
	return m.state.terms.excludesPoint(point) || isStopped && !m.state.terms.includesPoint(point)
}

// describeHistoryWait says why this member of the Raft group serves nothing, or returns "".
func (m *Machine) describeHistoryWait() string {
	switch {
	case m.takeover != nil:
		return m.takeover.waitReason
	case m.state.loss != "":
		return describeLoss(m.state.loss)
	case !m.isStateServable():
		return "it has yet to apply the restore"
	case m.state.terms.progress.Last.TermID == 0 && m.leadership.Leader != 0:
		return "the first leader waits for the members to join the history"
	}
	return ""
}
