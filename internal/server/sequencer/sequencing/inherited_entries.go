package sequencing

// mayCommitInherited applies a takeover's wait for the members before the leader commits the entries of earlier terms.
// Voters on copies may have forgotten a leader that replaced those entries, and every voter publishes the cuts and views
// that it applies. During the wait m.takeover is set, so that the status shows the reason and OverrideGate ends it.
func (m *Machine) mayCommitInherited() bool {
	m.takeover = nil
	// As in checkTakeover, a witness of later commits precedes the wait: only a commit can stop the other nodes.
	if _, waitReason := m.detectRestore(); waitReason != "" && m.state.view.HistoryID != "" && m.findMissingCommits(false) == "" {
		m.takeover = &takeover{waitReason: waitReason}
	}
	return m.takeover == nil
}
