package reconcile

import (
	"fmt"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
)

// findCommonVersion returns the highest cluster version that every member is known to support. A member that is down
// may return with an older release, but the handshake refuses one below cluster.MinPeerVersion.
func (c *Controller) findCommonVersion() uint32 {
	common := ^uint32(0)
	for _, member := range c.State.View.Nodes {
		switch observed := c.Peers.GetPeer(member.ID); {
		case member.Removed:
		case !observed.IsUp(c.Now) || observed.IsSuspect(c.Now) || observed.Health.Stopping:
			return cluster.MinPeerVersion
		default:
			common = min(common, observed.Health.SupportedVersion)
		}
	}
	return max(common, cluster.MinPeerVersion)
}

// raiseClusterVersion never lowers the version: data may have been written under it.
func (c *Controller) raiseClusterVersion() {
	if common := c.findCommonVersion(); common > c.State.View.ClusterVersion {
		view := c.State.CloneNextView()
		view.ClusterVersion = common
		c.Proposer.proposeStep(view)
	}
}

// ProposeHistoryID names a history that has no ID yet. The sequencers are bootstrapped
// separately, so only a leader can draw a value on which all of them agree.
func (c *Controller) ProposeHistoryID(peerBootstrapIDs []string) (isProposed bool) {
	view := c.State.CloneNextView()
	view.HistoryID = fmt.Sprintf("%016x%016x", c.Random.Uint64(), c.Random.Uint64())
	if c.IsRestorePending() { // the copies are from a release without history IDs
		view.HistoryID = cluster.GetHistoryRoot(c.Views.Get().HistoryID)
	}
	view.BootstrapIDs = controller.MergeSorted(view.BootstrapIDs, peerBootstrapIDs)
	view.ClusterVersion = max(view.ClusterVersion, c.findCommonVersion())
	_, view.HasLatestTag = c.State.Tags[protocol.LatestName]
	view.RevokedTokens = append(view.RevokedTokens, c.revocations.ListMissingRevocations()...)
	return c.Proposer.proposeStep(view)
}
