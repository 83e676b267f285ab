package checkpoints

import (
	"context"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/server/archive"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
)

// TaskStarter is sequencing.Config.StartArchiveTask.
type TaskStarter func(run func(context.Context, archive.Store) error, finish func(error))

// Controller is the leader's work on the archive for one term.
type Controller struct {
	*controller.Term
	startTask TaskStarter
	// stopSequencer takes a permanent error.
	stopSequencer func(error)

	Archiver *Archiver
	trimmer  trimmer
	pressure diskPressure
}

// NewController returns a controller that is idle until the view has an archive. It calls stopSequencer with ErrBehindArchive.
func NewController(current *controller.Term, startTask TaskStarter, stopSequencer func(error)) *Controller {
	return &Controller{Term: current, startTask: startTask, stopSequencer: stopSequencer, trimmer: trimmer{Term: current}}
}

// Tick advances the checkpoints and the trimming.
func (c *Controller) Tick() {
	if a := c.GetArchiver(); a != nil {
		c.pressure.advanceNextAttempt(a)
		a.tick()
		c.trimmer.startTrimming(a.attempt)
	}
}

// GetArchiver returns nil until the cluster can write checkpoints.
func (c *Controller) GetArchiver() *Archiver {
	view := c.State.View
	if view.ArchiveURL == "" || view.HistoryID == "" || view.ClusterVersion < cluster.ArchiveVersion {
		return nil
	}
	if c.Archiver == nil || c.Archiver.url != view.ArchiveURL {
		c.Archiver = newArchiver(c)
	}
	return c.Archiver
}

// ListBlockingDisks returns the nodes whose disks every save fills, and which can trim no more until a stalled checkpoint
// commits. While there are any, the leader closes the open segments and opens none. A log server refuses appends by itself.
func (c *Controller) ListBlockingDisks() (blocking []cluster.NodeID) {
	if a := c.GetArchiver(); a == nil || a.FindFailure() == "" && a.GetLag() < MaxArchiveLag {
		return nil
	}
	for _, node := range c.State.View.Nodes {
		if node.Role == cluster.LogServer || node.Spare || node.Removed {
			continue
		}
		if member := c.Peers.GetPeer(node.ID); member.IsHealthy(c.Now) && member.Health.DiskNearlyFull {
			blocking = append(blocking, node.ID)
		}
	}
	return blocking
}
