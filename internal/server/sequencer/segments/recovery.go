package segments

import (
	"fmt"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
	"github.com/civet-labs/cutlog/internal/server/sequencer/cuts"
	"github.com/civet-labs/cutlog/internal/server/sequencer/liveness"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

const (
	minSealRetryInterval = 50 * time.Millisecond
	maxSealRetryInterval = 800 * time.Millisecond
	// FillTimeout restarts an attempt: the only holder of the longest tail may
	// be gone. A fill that is merely slow continues in the next attempt.
	FillTimeout = time.Second
)

// Recoverer runs the recoveries.
type Recoverer struct {
	*controller.Term
	pacer      *cuts.Pacer
	recoveries []*recovery
	// suspended has the segments of suspended agents whose recoveries have yet to start.
	suspended []*state.Segment
}

// CountRecoveries returns the number of recoveries under way.
func (c *Recoverer) CountRecoveries() int { return len(c.recoveries) }

// recovery closes an open segment without its writer, at an end that covers
// every record that the writer has acknowledged or ever will.
//
// An attempt seals the replicas and waits for two whose boot IDs match, because
// every quorum of the writer includes one of them; or else for every replica
// that is not removed, because a restarted one may have lost its disk. It then
// compares their records, copies the chosen prefix to a majority and proposes it as the end.
type recovery struct {
	segment *state.Segment
	since   time.Duration
	// waiter is the OpenSegment to serve after the close, or nil.
	waiter *writerRequest
	// hasFillExpired means that an earlier attempt could not copy its end to a majority.
	hasFillExpired bool
	// respondedAt is the end of the last attempt in which every replica responded.
	respondedAt time.Duration
	// writerEnd is 0, or the sequence at which the writer asks to close a frozen segment.
	writerEnd uint64
	// hasDroppedRecords has the replicas that have said so in any attempt. They count as restarted.
	hasDroppedRecords [cluster.ReplicaCount]bool
	attempt
}

type attempt struct {
	id        uint64
	responses [cluster.ReplicaCount]sealResponse
	phase     recoveryPhase
	// followsFreeze means that the segment was frozen at the start. A partial attempt ends in a cut, not in a close.
	followsFreeze, isPartial bool
	// cut is the segment's at the start. Every tail above it in a response extends it.
	cut protocol.Prefix
	// probes are the sequences whose hashes the attempt waits for.
	probes []uint64
	// end is set from phaseFilling on, and fillDeadline from phaseComparing on.
	end           protocol.Prefix
	fillDeadline  time.Duration
	nextRetry     time.Duration
	retryInterval time.Duration
}

type recoveryPhase uint8

const (
	phaseSealing recoveryPhase = iota
	phaseComparing
	phaseFilling
	phaseCutting
	phaseClosing
)

// StartRecovery returns the recovery of an open segment, and starts it if there is none.
func (c *Recoverer) StartRecovery(open *state.Segment) *recovery {
	if getProgress(open).recovery == nil {
		getProgress(open).recovery = &recovery{segment: open, since: c.Now}
		c.recoveries = append(c.recoveries, getProgress(open).recovery)
		c.Totals.Recoveries++
		c.startAttempt(getProgress(open).recovery)
	}
	return getProgress(open).recovery
}

func (c *Recoverer) startAttempt(r *recovery) {
	if !slices.ContainsFunc(r.responses[:], func(response sealResponse) bool { return !response.isReceived }) {
		r.respondedAt = c.Now
	}
	// A random ID also rules out responses to the attempts of earlier leaders.
	r.attempt = attempt{id: c.Random.Uint64(), cut: r.segment.GetCutPrefix(), retryInterval: minSealRetryInterval}
	r.followsFreeze = r.segment.IsFrozen
	c.sendSeals(r)
}

// listAwaitedReplicas returns the replicas that have yet to complete the current phase.
func (c *Recoverer) listAwaitedReplicas(r *recovery) (awaited []cluster.NodeID) {
	for index, replica := range r.segment.Replicas {
		if !r.responses[index].holdsPrefix(r.end) && !c.State.IsRemoved(replica.Node) {
			awaited = append(awaited, replica.Node)
		}
	}
	return awaited
}

func (c *Recoverer) sendSeals(r *recovery) {
	awaited, probes := c.listAwaitedReplicas(r), r.probes
	if r.writerEnd != 0 {
		probes = append(slices.Clip(probes), r.writerEnd)
	}
	for index, replica := range r.segment.Replicas {
		if response := &r.responses[index]; slices.Contains(awaited, replica.Node) || slices.ContainsFunc(probes, response.lacksHash) {
			c.Sender.Send(protocol.AddressOf(replica.Node), &protocol.Seal{
				Segment: r.segment.Segment, Attempt: r.id, Cut: r.cut, Probes: probes, Fill: r.end, FillBoot: response.boot,
			})
		}
	}
	r.nextRetry = c.Now + r.retryInterval
	r.retryInterval = min(2*r.retryInterval, maxSealRetryInterval)
}

// HandleSealed takes a replica's response to a seal.
func (c *Recoverer) HandleSealed(from cluster.NodeID, sealed *protocol.Sealed) {
	open := c.State.Segments[sealed.Segment]
	if open != nil && open.Closed && sealed.Attempt == 0 {
		c.compareRequestedTail(open, sealed)
	}
	if open == nil || getProgress(open).recovery == nil || getProgress(open).recovery.id != sealed.Attempt {
		return
	}
	index := open.FindReplica(from)
	if index < 0 {
		return
	}
	response := &getProgress(open).recovery.responses[index]
	response.addMessage(sealed)
	hasDropped := &getProgress(open).recovery.hasDroppedRecords[index]
	*hasDropped = *hasDropped || sealed.HasDroppedRecords
	response.hasMatchingBoot = response.boot != 0 && response.boot == open.Replicas[index].Boot && !*hasDropped
	c.advanceRecovery(getProgress(open).recovery)
}

func (c *Recoverer) advanceRecovery(r *recovery) {
	if r.phase == phaseSealing && c.isSealed(r) {
		r.phase, r.fillDeadline = phaseComparing, c.Now+FillTimeout
	} else if r.phase == phaseSealing {
		c.beginPartialAttempt(r)
	}
	if r.phase == phaseComparing {
		c.advanceComparison(r)
	}
	if r.phase == phaseFilling && r.hasFillExpired && !c.isFilled(r) {
		r.dropUnacknowledgedTail()
	}
	if r.phase == phaseFilling && r.isPartial && c.isFilled(r) {
		r.phase, r.fillDeadline = phaseCutting, c.Now+FillTimeout
		c.pacer.EnqueueSegment(r.segment)
	}
	if r.phase == phaseFilling && c.isFilled(r) && r.canCommit() &&
		c.Propose(&state.Command{Kind: state.CommandClose, Segment: r.segment.ID, End: r.end.Last, EndHash: r.end.Hash}, nil) == nil {
		r.phase = phaseClosing
	}
}

func (c *Recoverer) advanceComparison(r *recovery) {
	switch result := compareResponses(r.cut, &r.responses); {
	case len(result.probes) > 0 && !slices.Equal(result.probes, r.probes):
		r.probes, r.fillDeadline, r.retryInterval = result.probes, c.Now+FillTimeout, minSealRetryInterval
		c.sendSeals(r)
	case len(result.probes) > 0:
	case result.isAmbiguous && slices.ContainsFunc(c.listAwaitedReplicas(r), c.mayReturn):
	default:
		r.phase, r.end, r.probes = phaseFilling, result.end, []uint64{result.end.Last}
		if r.fillDeadline, r.retryInterval = c.Now+FillTimeout, minSealRetryInterval; !c.isFilled(r) {
			c.sendSeals(r)
		}
	}
}

// dropUnacknowledgedTail lowers the end to the shared prefix if at most one replica can have acknowledged a later record.
// A full disk, or a partition between the replicas, then does not block the agent.
func (r *recovery) dropUnacknowledgedTail() {
	result, signerCount := compareResponses(r.cut, &r.responses), 0
	for index, response := range r.responses {
		if r.segment.Replicas[index].Boot != 0 && (!response.hasMatchingBoot || response.tail.Last > result.shared.Last) {
			signerCount++
		}
	}
	if len(result.probes) == 0 && signerCount < cluster.Quorum {
		r.end = result.shared
	}
	// A partial attempt leaves the segment open, so a later attempt can still cut the longer tail.
	if r.isPartial && len(result.probes) == 0 && result.shared.Last > r.cut.Last {
		r.end = result.shared
	}
	r.probes = append(result.probes, r.end.Last)
}

// mayReturn is false for a server that is down and being replaced. Waiting for it would let a broken writer block that drain.
func (c *Recoverer) mayReturn(server cluster.NodeID) bool {
	return !c.State.View.IsDraining(server) || c.Now-c.Peers.GetPeer(server).LastSeen < liveness.LongDownTimeout
}

func (c *Recoverer) isSealed(r *recovery) bool {
	matchingCount := 0
	for _, response := range r.responses {
		if response.hasMatchingBoot {
			matchingCount++
		}
	}
	return matchingCount >= cluster.Quorum || len(c.listAwaitedReplicas(r)) == 0
}

// isFilled reports whether the end is cut already, or held by a majority, or
// by all replicas that remain after forced removals.
func (c *Recoverer) isFilled(r *recovery) bool {
	holderCount := 0
	for index := range r.responses {
		if r.responses[index].holdsPrefix(r.end) && !c.State.IsRemoved(r.segment.Replicas[index].Node) {
			holderCount++
		}
	}
	return r.end.Last <= r.segment.Cut || holderCount >= cluster.Quorum || len(c.listAwaitedReplicas(r)) == 0
}

func (c *Recoverer) tickRecoveries() {
	c.recoveries = slices.DeleteFunc(c.recoveries, func(r *recovery) bool { return r.segment.Closed })
	for _, r := range c.recoveries {
		if r.phase == phaseClosing || c.Now < r.nextRetry {
			continue
		}
		r.hasFillExpired = r.hasFillExpired || r.phase == phaseFilling && c.Now >= r.fillDeadline
		// A removal, a cut or free capacity in the proposal queue may have unblocked it.
		c.advanceRecovery(r)
		switch {
		case r.phase != phaseSealing && r.phase != phaseClosing && c.Now >= r.fillDeadline:
			c.startAttempt(r)
		case r.phase != phaseClosing:
			c.sendSeals(r)
		}
	}
}

func (c *Recoverer) describeRecovery(r *recovery) string {
	awaited := c.listAwaitedReplicas(r)
	if r.phase == phaseClosing || len(awaited) == 0 {
		return fmt.Sprintf("the recovery of segment %d waits for the sequencers to commit its end", r.segment.ID)
	}
	return fmt.Sprintf("the recovery of segment %d waits for log servers: %s", r.segment.ID, c.FormatNodeNames(awaited))
}
