package segments

import (
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
	"github.com/civet-labs/cutlog/internal/server/sequencer/cuts"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

// Controller is the leader's work on logs and segments for one term.
type Controller struct {
	Ownership *Ownership
	Recoverer *Recoverer
	Sweeper   *Sweeper
	Placer    *Placer
	evictor   logEvictor
}

// NewController drops the soft state of earlier terms. pacer must limit tails with GetCuttableTail.
func NewController(current *controller.Term, pacer *cuts.Pacer) *Controller {
	for _, live := range current.State.LiveSegments {
		if live.RepairProgress = nil; live.Closed {
			getProgress(live).wasClosedBeforeTerm = true
		}
	}
	c := &Controller{
		Placer: &Placer{Term: current, placedCounts: map[cluster.ShardID]int{}}, Recoverer: &Recoverer{Term: current, pacer: pacer},
	}
	c.Ownership = &Ownership{Term: current, Placer: c.Placer, recoverer: c.Recoverer, proposedRequests: map[requestKey]*protocol.Address{}}
	c.evictor.Term = current
	c.Sweeper = &Sweeper{Term: current, Placer: c.Placer, recoverer: c.Recoverer}
	return c
}

// Tick takes the nodes whose full disks must stop all saves.
func (c *Controller) Tick(blockingDisks []cluster.NodeID) {
	c.Recoverer.tickRecoveries()
	c.Recoverer.startSuspendedRecoveries()
	c.Placer.weighShards()
	c.evictor.proposeEviction()
	c.Ownership.sendRefusals()
	c.Sweeper.sweepSegments(blockingDisks)
}

// ObserveClose ends the segment's recovery, whichever command closed it.
func (c *Controller) ObserveClose(closed *state.Segment) {
	ended := getProgress(closed).recovery
	getProgress(closed).recovery, getProgress(closed).hasDeadline = nil, false
	getProgress(closed).isEndReplicated = ended != nil && ended.phase >= phaseCutting && ended.end == closed.GetCommitted()
	c.Sweeper.announceEnd(closed) // a replica with many idle segments would take long to query this one
	if ended != nil && ended.waiter != nil {
		c.Ownership.HandleRequest(ended.waiter.from, ended.waiter.message)
	}
}

// segmentProgress is the soft state about one live segment.
type segmentProgress struct {
	recovery *recovery
	// abandonedOn has a bit for each replica that has sent ReportAbandoned.
	abandonedOn uint8
	// lostOn has a bit for each member of the shard that has found the end of this closed segment on no peer.
	lostOn                           uint8
	isFreezeProposed, isLossProposed bool
	// isEndReplicated, in a frozen and closed segment, means that a majority holds the end.
	isEndReplicated bool
	// comparedTail, in such a segment, is a requested tail that a replica has shown to be a prefix of the end.
	comparedTail protocol.Prefix
	// hasDeadline is set while the sweep has something to do at deadline: recover
	// a degraded open segment, or announce the end of a closed one.
	hasDeadline bool
	deadline    time.Duration
	// announcementCount is the number of announcements since the segment was closed.
	announcementCount int
	// wasClosedBeforeTerm means that this leader cannot know how long the end has waited for its cut.
	wasClosedBeforeTerm bool
	// proposedEndCount counts the writer's rolls and releases that are proposed and not yet applied.
	proposedEndCount int
}

func getProgress(s *state.Segment) *segmentProgress {
	if s.RepairProgress == nil {
		s.RepairProgress = new(segmentProgress)
	}
	return s.RepairProgress.(*segmentProgress)
}
