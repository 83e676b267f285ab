package sequencing

import "github.com/civet-labs/cutlog/internal/protocol"

func (s *state) hasLatestTag() bool {
	_, exists := s.tags[protocol.LatestName]
	return exists
}

// reconcileLatestTag gives protocol.LatestName its usual meaning once an earlier release's tag of that name is deleted.
func (l *leader) reconcileLatestTag() {
	if l.state.view.HasLatestTag && !l.state.hasLatestTag() {
		view := l.cloneNextView()
		view.HasLatestTag = false
		_ = l.proposeView(&command{kind: commandSetView, view: view}, func(error) {}) // the next check repeats a refused proposal
	}
}
