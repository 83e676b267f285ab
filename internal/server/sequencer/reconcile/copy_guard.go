package reconcile

import (
	"fmt"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
)

// A successor skips what a checkpoint covers, and an indexer's proof omits its cached content.
// So the proofs of a drain or move show only that nothing is lost if the archive and the logs have the rest.

// checkLifetime is how long a finished check of the archive counts, and how long an unfinished one outlasts its step's last request.
const checkLifetime = 10 * time.Second

// ArchiveChecker is the part of checkpoints.Controller that finds lost objects.
type ArchiveChecker interface {
	RequestCheck(readsFiles bool) (describeWait func() string)
}

// abandonment identifies a change of the view after which some node deletes data. Only one field is set.
type abandonment struct {
	removedNode, regroupedIndexer cluster.NodeID
	retiredShard                  cluster.ShardID
	receivingGroup                cluster.GroupID
	stopsEmbeddedResolvers        bool
}

type guardedStep struct {
	// describeCheckWait is nil until a check is requested.
	describeCheckWait func() string
	expiresAt         time.Duration
	lastWait          string
}

// recordLack is the number of segments of which one process of a log server lacks records.
type recordLack struct {
	boot         protocol.BootID
	segmentCount uint64
}

// copyGuard delays each abandonment until the data is known to be elsewhere.
type copyGuard struct {
	*controller.Term
	archive ArchiveChecker
	steps   map[abandonment]*guardedStep
	// isLossAccepted has the nodes that an operator has given up in this term.
	isLossAccepted map[cluster.NodeID]bool
	// acceptedLacks has what each log server lacked when an operator accepted its shard's loss in this term.
	acceptedLacks map[cluster.NodeID]recordLack
}

// describeHold returns "" unless the disk of a node with role is known to be needed as a last copy.
func (g *copyGuard) describeHold(role cluster.Role) string {
	switch {
	case role != cluster.LogServer && role != cluster.Indexer && role != cluster.Resolver:
		return ""
	case g.State.Damage.HoldsTrimming():
		return "an intact archive"
	case g.State.Outage.HoldsTrimming():
		return "the end of the archive's outage"
	}
	for _, shard := range g.State.View.Shards {
		if role == cluster.Indexer && !slices.ContainsFunc(shard.Members[:], g.hasRemainingRecords) {
			wait := fmt.Sprintf("a log server of shard %d to hold all its records", shard.ID)
			if g.State.View.ArchiveURL == "" {
				wait += fmt.Sprintf(" (if they are lost, `cutlog cluster accept-data-loss %d` gives up the indexers' copies)", shard.ID)
			}
			return wait
		}
	}
	return ""
}

// hasRemainingRecords reports whether a log server is complete, or has lost nothing since a consent that no checkpoint will act on.
func (g *copyGuard) hasRemainingRecords(server cluster.NodeID) bool {
	peer := g.Peers.GetPeer(server)
	accepted, isAccepted := g.acceptedLacks[server]
	return g.Peers.IsComplete(server) || isAccepted && g.State.View.ArchiveURL == "" && g.Peers.IsResponsive(server) &&
		peer.Boot == accepted.boot && !peer.Health.Backfilling && peer.Health.UnderReplicatedSegments <= accepted.segmentCount
}

// describeWait returns "" once a check that began after its first call has found the archive intact. role is that of the nodes that delete.
// Slots move after a listing, because the resolvers keep their rows. Any other step waits until every file is read.
func (g *copyGuard) describeWait(planned abandonment, role cluster.Role) string {
	if g.isLossAccepted[planned.removedNode] {
		delete(g.steps, planned)
		return ""
	}
	step := g.findStep(planned)
	if step == nil {
		step = new(guardedStep)
		g.steps[planned] = step
	}
	if step.lastWait = g.describeHold(role); step.lastWait != "" {
		if g.State.HoldsTrimming() { // a shard that is briefly incomplete must not restart a long read
			step.describeCheckWait = nil
		}
		if step.describeCheckWait == nil || step.describeCheckWait() != "" {
			step.expiresAt = g.Now + checkLifetime
		}
		return step.lastWait
	}
	if step.describeCheckWait == nil {
		step.describeCheckWait = g.archive.RequestCheck(planned.removedNode != 0 || planned.retiredShard != 0 || planned.stopsEmbeddedResolvers)
	}
	if step.lastWait = step.describeCheckWait(); step.lastWait != "" {
		step.expiresAt = g.Now + checkLifetime
	}
	return step.lastWait
}

// findStep returns nil unless describeWait was recently called for planned.
func (g *copyGuard) findStep(planned abandonment) *guardedStep {
	if step := g.steps[planned]; step != nil && g.Now >= step.expiresAt {
		delete(g.steps, planned)
	}
	return g.steps[planned]
}

// getLastWait returns the recent result of describeWait, or "". Unlike the proofs that precede a step, it does not change with each round.
func (g *copyGuard) getLastWait(planned abandonment) string {
	if step := g.findStep(planned); step != nil {
		return step.lastWait
	}
	return ""
}

// getRemovalWait is getLastWait for the removal of a node, with the command that gives its data up.
func (g *copyGuard) getRemovalWait(id cluster.NodeID) string {
	wait := g.getLastWait(abandonment{removedNode: id})
	if wait == "" || !g.Peers.IsDown(id) {
		return wait
	}
	return fmt.Sprintf("%s, or, if its disk is gone for good, `cutlog node remove %s --force --accept-data-loss --assume-stopped %[2]s`",
		wait, g.GetNodeName(id))
}

// CheckRejoin refuses to let any of nodes delete its directory during a hold.
func (c *Controller) CheckRejoin(nodes []cluster.Node) error {
	for _, requested := range nodes {
		node, _ := c.State.View.FindNode(requested.ID)
		if hold := c.guard.describeHold(node.Role); hold != "" && c.State.View.IsReplaced(node.ID) {
			return newRefusal("%s may have the last copy of some data, so its rejoin waits for %s", node.Name, hold)
		}
	}
	return nil
}
