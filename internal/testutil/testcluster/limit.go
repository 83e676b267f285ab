package testcluster

// ResumeWithDiskLimit is Resume with --disk-limit, from now on.
func (c *Cluster) ResumeWithDiskLimit(size string) {
	c.t.Helper()
	c.arguments = append(c.arguments, "--disk-limit", size)
	c.Resume()
}
