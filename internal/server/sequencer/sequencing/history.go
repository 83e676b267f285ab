package sequencing

import (
	"fmt"

	"github.com/civet-labs/cutlog/internal/protocol"
)

// proposeHistoryID names a history that has no ID yet. The sequencers are bootstrapped
// separately, so only a leader can draw a value on which all of them agree.
func (l *leader) proposeHistoryID() {
	if l.state.view.HistoryID != "" || l.isViewProposed {
		return
	}
	view := l.cloneNextView()
	view.HistoryID = fmt.Sprintf("%016x%016x", l.config.Random.Uint64(), l.config.Random.Uint64())
	view.ClusterVersion = max(view.ClusterVersion, l.findCommonVersion())
	_, view.HasLatestTag = l.state.tags[protocol.LatestName]
	for _, tokenID := range l.config.RevokedTokens {
		if err := revokeToken(view, tokenID); err != nil {
			l.config.Logger.Error("only the hosts that recorded the remaining earlier revocations enforce them", "error", err)
			break
		}
	}
	_ = l.proposeView(&command{kind: commandSetView, view: view}, func(error) {}) // the next tick repeats a refused proposal
}
