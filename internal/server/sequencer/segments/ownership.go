package segments

import (
	"fmt"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

// maxSequence keeps a writer's proposed end from overflowing the next segment's first sequence.
const maxSequence = 1 << 62

// Ownership serves the writers' requests for logs and segments.
type Ownership struct {
	*controller.Term
	Placer    *Placer
	recoverer *Recoverer
	logs      logFinder
	// proposedRequests maps the requests that are proposed but not applied to their writers.
	proposedRequests map[requestKey]*protocol.Address
	// refusals wait for a tick, and for the read index of the previous batch.
	refusals             []refusal
	isConfirmingRefusals bool
}

// writerRequest is a message that HandleRequest takes again later.
type writerRequest struct {
	from    protocol.Address
	message protocol.Message
}

// HandleRequest takes a writer's AcquireLog, OpenSegment, ReleaseSegment or ProbeRoll.
func (o *Ownership) HandleRequest(from protocol.Address, message protocol.Message) {
	switch message := message.(type) {
	case *protocol.AcquireLog:
		o.findLog(message.Agent, func(found foundLog) { o.handleAcquireLog(from, message, found) })
	case *protocol.OpenSegment:
		o.findLog(message.Agent, func(found foundLog) { o.handleOpenSegment(from, message, found) })
	case *protocol.ReleaseSegment:
		o.findLog(message.Agent, func(found foundLog) { o.handleReleaseSegment(from, message, found.Log) })
	case *protocol.ProbeRoll:
		o.findLog(message.Agent, func(found foundLog) { o.handleProbeRoll(from, message, found.Log) })
	}
}

func (o *Ownership) findLog(agent string, serve func(foundLog)) {
	o.logs.findLog(o.Environment, agent, func(found foundLog) {
		if !o.HasEnded() {
			serve(found)
		}
	})
}

// requestKey is equal for all retries of one request of a writer.
type requestKey struct {
	kind              state.CommandKind
	agent             string
	writer            protocol.WriterID
	segment           protocol.SegmentID
	epoch, generation uint64
}

func makeRequestKey(request *state.Command) requestKey {
	return requestKey{request.Kind, request.Agent, request.Writer, request.Segment, request.Epoch, request.Generation}
}

// checkRequest responds to an invalid request, and returns false for it.
func (o *Ownership) checkRequest(from protocol.Address, request *state.Command) bool {
	var cause string
	switch err := change.ValidateAgentName(request.Agent); {
	case err != nil:
		cause = err.Error()
	case request.Writer == 0:
		cause = "the writer ID is 0"
	case request.End > maxSequence:
		cause = fmt.Sprintf("end %d exceeds the limit %d", request.End, uint64(maxSequence))
	case request.Kind == state.CommandOpen && request.Segment > o.State.LastSegment:
		cause = fmt.Sprintf("previous segment %d was never opened", request.Segment)
	default:
		return true
	}
	o.sendLogState(from, request, "the request is invalid: "+cause)
	return false
}

// mergeRetry reports whether request is already proposed. If so, its response
// goes to from, because the writer may have reconnected.
func (o *Ownership) mergeRetry(from protocol.Address, request *state.Command) bool {
	proposed := o.proposedRequests[makeRequestKey(request)]
	if proposed != nil {
		*proposed = from
	}
	return proposed != nil
}

// proposeRequest calls respond once request is applied. If Raft refuses the
// proposal, it returns false and the writer's retry repeats it.
func (o *Ownership) proposeRequest(from protocol.Address, request *state.Command, respond func(to protocol.Address)) bool {
	key, proposed := makeRequestKey(request), &from
	closing := o.State.Segments[request.Segment]
	err := o.Propose(request, func(error) {
		delete(o.proposedRequests, key)
		if closing != nil {
			getProgress(closing).proposedEndCount--
		}
		respond(*proposed)
	})
	if err == nil {
		o.proposedRequests[key] = proposed
		if closing != nil {
			getProgress(closing).proposedEndCount++
		}
	}
	return err == nil
}

func (o *Ownership) handleAcquireLog(from protocol.Address, message *protocol.AcquireLog, found foundLog) {
	request := &state.Command{
		Kind: state.CommandAcquire, Agent: message.Agent, Writer: message.Writer,
		Gateway: message.Gateway, Epoch: message.Epoch, Generation: message.Generation, Lookup: found.lookup, Scope: message.Scope,
	}
	if !o.checkRequest(from, request) || o.mergeRetry(from, request) {
		return
	}
	isSuspended := o.State.Suspensions.IsSuspended(request.Agent)
	if isSuspended && !found.NeedsFence(request) {
		o.queueRefusal(from, request)
		return
	}
	if found.Log == nil && o.State.CountLogs() >= uint64(o.Limits.LogCount) {
		o.sendLogState(from, request, fmt.Sprintf("the history has reached its limit of %d agent names; use an earlier name", o.Limits.LogCount))
		return
	}
	if log := found.Log; !isSuspended && log != nil && log.Generation > request.Generation && log.Epoch >= request.Epoch {
		o.sendLogState(from, request, "")
		return
	}
	o.proposeRequest(from, request, func(to protocol.Address) {
		if log := o.State.Logs[request.Agent]; log != nil && log.HasFencedSegment() {
			o.recoverer.StartRecovery(log.Last)
		}
		o.sendLogState(to, request, "")
	})
}

func (o *Ownership) handleOpenSegment(from protocol.Address, message *protocol.OpenSegment, found foundLog) {
	request := &state.Command{
		Kind: state.CommandOpen, Agent: message.Agent, Writer: message.Writer, Segment: message.Previous, End: message.End,
		Lookup: found.lookup, Scope: message.Scope,
	}
	if !o.checkRequest(from, request) || o.mergeRetry(from, request) {
		return
	}
	log := found.Log
	switch log.ClassifyOpen(request.Writer, request.Segment) {
	case state.OpenNothing:
		o.sendLogState(from, request, "")
	case state.OpenAfterRecovery:
		o.waitForRecovery(log.Last, request, writerRequest{from, message})
	case state.OpenNow:
		if log.HasLostSegment() {
			o.sendLogState(from, request, LostSegmentCause)
			return
		}
		recordBytes := message.RecordBytes
		if log.Last != nil && log.Last.GetCommitted().Last > message.End {
			recordBytes = 0 // the writer has only missed that record's acknowledgements
		}
		chosen, isPlaced := o.Placer.chooseWithAffinity(message.Affinity, o.Placer.filterAvoidList(message.Avoid, log.Last), recordBytes)
		if !isPlaced {
			o.Placer.requestSpace(recordBytes)
			o.sendLogState(from, request, o.Placer.describeMissingPlacement(recordBytes))
			return
		}
		if !o.proveEnd(log.Last, request, &message.Acknowledgements) {
			o.waitForRecovery(log.Last, request, writerRequest{from, message})
			return
		}
		request.Shard, request.Replicas = chosen.shard, chosen.replicas
		// Handling the request again responds to it as a duplicate, or places it
		// again if the view changed before it was applied.
		isProposed := o.proposeRequest(from, request, func(to protocol.Address) {
			o.Placer.placedCounts[chosen.shard]--
			o.HandleRequest(to, message)
		})
		if isProposed {
			o.Placer.placedCounts[chosen.shard]++
		}
	}
}

// waitForRecovery recovers open, and then serves waiter again. A retry learns what the recovery waits for.
func (o *Ownership) waitForRecovery(open *state.Segment, request *state.Command, waiter writerRequest) {
	r := o.recoverer.StartRecovery(open)
	if r.waiter != nil {
		o.sendLogState(waiter.from, request, o.recoverer.describeRecovery(r))
	}
	r.waiter = &waiter
}

func (o *Ownership) handleReleaseSegment(from protocol.Address, message *protocol.ReleaseSegment, log *state.Log) {
	request := &state.Command{
		Kind: state.CommandRelease, Agent: message.Agent, Writer: message.Writer, Segment: message.Segment, End: message.End,
	}
	isOwner := log.CanRelease(request.Writer, request.Segment)
	if !isOwner { // a replaced writer knows its end as well as before, but CommandRelease applies only to the owner
		request.Kind = state.CommandClose
	}
	if !o.checkRequest(from, request) || o.mergeRetry(from, request) {
		return
	}
	respond := func(to protocol.Address) { o.sendLogState(to, request, "") }
	switch {
	case !log.HasOpenSegmentOf(request.Writer, request.Segment):
		respond(from)
	case o.proveEnd(log.Last, request, &message.Acknowledgements):
		o.proposeRequest(from, request, respond)
	case isOwner:
		o.waitForRecovery(log.Last, request, writerRequest{from, message})
	default: // the recovery's waiter is the new owner
		respond(from)
	}
}

func (o *Ownership) handleProbeRoll(from protocol.Address, probe *protocol.ProbeRoll, log *state.Log) {
	if log == nil || log.Owner != probe.Writer {
		o.sendLogState(from, &state.Command{Agent: probe.Agent, Writer: probe.Writer}, "")
		return
	}
	advice := &protocol.AdviseRoll{Writer: probe.Writer, Segment: probe.Segment, Roll: true}
	// A closed or sealed segment has no usable replica.
	if probed := o.State.Segments[probe.Segment]; probed != nil && !probed.Closed && getProgress(probed).recovery == nil {
		avoided := o.Placer.filterAvoidList(probe.Avoid, probed)
		best, _ := o.Placer.choosePlacement(avoided, probe.RecordBytes)
		advice.Roll = best.trustedCount > o.Placer.countTrustedReplicas(&probed.Replicas, slices.Concat(avoided, probe.Refused))
	}
	o.Sender.Send(from, advice)
}

// sendLogState reads the log again, because a command may have changed or evicted it.
func (o *Ownership) sendLogState(to protocol.Address, request *state.Command, waiting string) {
	o.findLog(request.Agent, func(found foundLog) {
		respond := &protocol.LogState{Writer: request.Writer, Waiting: waiting, IsOutOfSpace: waiting != "" && o.Placer.isOutOfSpace()}
		respond.IsSuspended = o.State.Suspensions.IsSuspended(request.Agent)
		if log := found.Log; log != nil {
			respond.Log, respond.Epoch, respond.Generation = log.ID, log.Epoch, log.Generation
			respond.Owned = log.Owner == request.Writer
			if log.Last != nil {
				respond.Closed = log.Last.Closed
				if log.Last.Writer == request.Writer {
					respond.Grant = protocol.SignScopedGrant(o.GrantKey, &log.Last.Segment, request.Scope)
				}
			}
		}
		o.Sender.Send(to, respond)
	})
}
