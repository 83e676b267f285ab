package sequencing

import (
	"slices"

	"github.com/civet-labs/cutlog/internal/protocol"
)

// A token that was signed offline outlives a history, and so must its revocation. Each host records the revocations that
// it has seen beside its credentials, and its nodes report those that the view lacks, as after a bootstrap or a restore.

// listMissingRevocations returns the recorded token IDs that the view lacks and has room for.
func (m *Machine) listMissingRevocations() []string {
	if len(m.recordedRevocations) == 0 {
		return nil
	}
	m.recordedRevocations = m.state.view.ListUnrevokedTokens(m.recordedRevocations)
	capacity := max(protocol.MaxRevokedTokenCount-len(m.state.view.RevokedTokens), 0)
	return m.recordedRevocations[:min(len(m.recordedRevocations), capacity)]
}

func (l *leader) proposeRevocations() {
	if missing := l.listMissingRevocations(); len(missing) > 0 {
		view := l.cloneNextView()
		view.RevokedTokens = slices.Concat(view.RevokedTokens, missing)
		_ = l.proposeView(&command{kind: commandSetView, view: view}, func(error) {}) // the next tick repeats a refused proposal
	}
}
