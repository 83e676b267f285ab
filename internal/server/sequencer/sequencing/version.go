package sequencing

import "github.com/civet-labs/cutlog/internal/model/cluster"

// findCommonVersion returns the highest cluster version that every member is known to support. A member that is down
// may return with an older release, but the handshake refuses one below cluster.MinPeerVersion.
func (l *leader) findCommonVersion() uint32 {
	common := ^uint32(0)
	for _, member := range l.state.view.Nodes {
		switch observed := l.getPeer(member.ID); {
		case member.Removed:
		case !observed.isUp(l.now) || observed.isSuspect(l.now) || observed.health.Stopping:
			return cluster.MinPeerVersion
		default:
			common = min(common, observed.health.SupportedVersion)
		}
	}
	return max(common, cluster.MinPeerVersion)
}

// raiseClusterVersion never lowers the version: data may have been written under it.
func (l *leader) raiseClusterVersion() {
	if common := l.findCommonVersion(); common > l.state.view.ClusterVersion {
		view := l.cloneNextView()
		view.ClusterVersion = common
		_ = l.proposeView(&command{kind: commandSetView, view: view}, func(error) {}) // the next check repeats a refused proposal
	}
}
