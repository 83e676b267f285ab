// Package expiry measures the age of positions, and collects those that exceed the retention's maximum.
package expiry

import (
	"fmt"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

// A collection rewrites the oldest tree, so it waits until a position exceeds the maximum age by a step. A step is a
// fraction of that age, and the clock advances several times in each.
const (
	stepDivisor       = 4
	maxStep           = time.Hour
	samplesPerStep    = 2
	maxSampleInterval = time.Minute
)

// Controller is the leader's work on the maximum age for one term.
type Controller struct {
	*controller.Term
	proposeView func(*state.Command, func(error)) error
	// The time through measuredAt is in a command.
	measuredAt time.Duration
	// postponedUntil spares reading all tags at each tick while an unfinished import prevents a collection.
	postponedUntil time.Duration
}

// NewController returns a controller that is idle until the view has an archive.
func NewController(current *controller.Term, proposeView func(*state.Command, func(error)) error) *Controller {
	return &Controller{Term: current, proposeView: proposeView, measuredAt: current.Since}
}

// Tick advances the clock, and starts a collection if one is due.
func (c *Controller) Tick() {
	view := c.State.View
	oldest := max(view.Retention.Oldest, 1)
	if view.ArchiveURL == "" || view.ClusterVersion < cluster.ArchiveVersion || c.State.LastPosition <= oldest {
		return
	}
	maxAge := time.Duration(view.Retention.MaxAgeSeconds) * time.Second
	if maxAge == 0 {
		// A maximum that is set later needs the earlier ages. An idle cluster commits nothing for them.
		if c.State.LastPosition > c.State.Ages.FindPosition(0) {
			c.recordAge(maxSampleInterval)
		}
		return
	}
	step := computeStep(maxAge)
	c.recordAge(min(step/samplesPerStep, maxSampleInterval))
	isIdle := c.State.Committed.CollectedGeneration == view.Retention.Generation
	if c.findPosition(maxAge+step) > oldest && isIdle && c.Now >= c.postponedUntil {
		if c.State.LimitCollection(c.findPosition(maxAge)) <= oldest {
			c.postponedUntil = c.Now + min(step, maxSampleInterval)
			return
		}
		next := c.State.CloneNextView()
		next.Retention = c.State.PlanRetention(c.findPosition(maxAge), false)
		_ = c.proposeView(&state.Command{Kind: state.CommandSetView, View: next}, func(error) {}) // the next tick repeats it
	}
}

func computeStep(maxAge time.Duration) time.Duration { return min(maxAge/stepDivisor, maxStep) }

// DescribeProblems names an unfinished import that keeps the retention from a collection that is due.
func (c *Controller) DescribeProblems() []string {
	retention := &c.State.View.Retention
	maxAge, oldest := time.Duration(retention.MaxAgeSeconds)*time.Second, max(retention.Oldest, 1)
	if maxAge == 0 || c.findPosition(maxAge+computeStep(maxAge)) <= oldest {
		return nil
	}
	unfinished, exists := c.State.FindUnfinishedImport()
	if !exists || unfinished.Position > oldest {
		return nil
	}
	return []string{fmt.Sprintf("the retention removes nothing from position %d on, because an unfinished import needs that history; "+
		"to finish it, run `cutlog import REPOSITORY --ref %s`", oldest, unfinished.Commit)}
}

func (c *Controller) findPosition(age time.Duration) uint64 {
	return c.State.Ages.FindPosition(uint64(age.Milliseconds()))
}

// recordAge loses the time of a command that does not commit, which only delays a collection.
func (c *Controller) recordAge(interval time.Duration) {
	elapsed := c.Now - c.measuredAt
	sample := state.Command{Kind: state.CommandRecordAge, ElapsedMilliseconds: uint64(elapsed.Milliseconds()), Position: c.State.LastPosition}
	if elapsed >= interval && c.Propose(&sample, nil) == nil {
		c.measuredAt = c.Now
	}
}
