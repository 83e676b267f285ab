package reconcile

import (
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// countAnchorReports returns the number of view's running resolvers that report anchor.
func (c *Controller) countAnchorReports(view *cluster.View, anchor cluster.Anchor) (reportCount int) {
	for _, id := range view.ListResolvers() {
		if peer := c.Peers.GetPeer(id); peer.IsUp(c.Now) && peer.Health.Anchor == anchor {
			reportCount++
		}
	}
	return reportCount
}

// advanceAnchor commits a later anchor that a majority of the resolvers reports.
// It can do so repeatedly, because a segment that was open during the upgrade is cut later.
func (c *Controller) advanceAnchor() {
	resolvers := c.State.View.ListResolvers()
	for _, id := range resolvers {
		reported := c.Peers.GetPeer(id).Health.Anchor
		if reported.Position > c.State.View.Anchor.Position && c.countAnchorReports(c.State.View, reported) > len(resolvers)/2 {
			view := c.State.CloneNextView()
			view.Anchor = reported
			c.Proposer.proposeStep(view)
			return
		}
	}
}

// AcceptRebuild replaces the hash of view's anchor with historyHash, which a running resolver must report.
func (c *Controller) AcceptRebuild(view *cluster.View, historyHash string) error {
	accepted := cluster.Anchor{Position: view.Anchor.Position}
	if err := accepted.HistoryHash.UnmarshalText([]byte(historyHash)); err != nil {
		return apierror.New(apierror.InvalidArgument, "the history hash is %.80q: %v", historyHash, err)
	}
	if accepted.Position == 0 || accepted != view.Anchor && c.countAnchorReports(view, accepted) == 0 {
		return apierror.New(apierror.InvalidArgument,
			"no running resolver refuses a history with hash %s; `cutlog status` names the hash of one that does", historyHash)
	}
	view.Anchor = accepted
	return nil
}
