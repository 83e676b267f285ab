package reconcile

// reconcileLatestTag gives protocol.LatestName its usual meaning once an earlier release's tag of that name is deleted.
func (c *Controller) reconcileLatestTag() {
	if c.State.View.HasLatestTag && !c.State.HasLatestTag() {
		view := c.State.CloneNextView()
		view.HasLatestTag = false
		c.Proposer.proposeStep(view)
	}
}
