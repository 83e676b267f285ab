package reconcile

import (
	"fmt"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

// Health omits the segments that a log server has not learned of, and damage that it has not read.
// So before a forced removal, the shard's running servers read between them every committed record that no checkpoint covers.

const (
	// VerificationRetryInterval of silence makes the leader ask the next server.
	VerificationRetryInterval = 500 * time.Millisecond
	// VerificationIdleTimeout without a request for the removal ends its verification.
	VerificationIdleTimeout = 5 * time.Second
)

// RecordVerifier has one verification for each forced removal under way.
type RecordVerifier struct {
	*controller.Term
	guard         *copyGuard
	verifications []*recordVerification
}

// DescribeRemovalWait returns "" unless the forced removal of leaving waits for a verification.
func (r *RecordVerifier) DescribeRemovalWait(leaving cluster.NodeID) string {
	if v := r.findVerification(leaving); v != nil {
		return r.describeVerificationWait(v)
	}
	return ""
}

// recordVerification is the state of that scan for one leaving log server.
type recordVerification struct {
	leaving cluster.NodeID
	shard   cluster.ShardID
	// lastSegment is fixed at the start, so that the scan ends while agents save. The leaving server acknowledges no later segment.
	lastSegment protocol.SegmentID
	// ranges has the unverified records of the segments through listedThrough.
	ranges        []protocol.SegmentRange
	listedThrough protocol.SegmentID
	// listedCheckpoint was the committed checkpoint when ranges were listed.
	listedCheckpoint uint64
	// nonce changes with the first record of ranges.
	nonce uint64
	// lackedBy has the servers that failed to read that record, and holders those that have read any, with their boot IDs.
	lackedBy, holders map[cluster.NodeID]protocol.BootID
	// server was asked last.
	server             cluster.NodeID
	retryAt, expiresAt time.Duration
}

func (v *recordVerification) isComplete() bool {
	return len(v.ranges) == 0 && v.listedThrough >= v.lastSegment
}

// findVerification returns nil if the log server leaving has no verification that is still valid.
func (r *RecordVerifier) findVerification(leaving cluster.NodeID) *recordVerification {
	r.verifications = slices.DeleteFunc(r.verifications, r.isVerificationOutdated)
	if index := slices.IndexFunc(r.verifications, func(v *recordVerification) bool { return v.leaving == leaving }); index >= 0 {
		return r.verifications[index]
	}
	return nil
}

func (r *RecordVerifier) isVerificationOutdated(v *recordVerification) bool {
	for holder, boot := range v.holders {
		if r.State.IsRemoved(holder) || r.Peers.IsDown(holder) || r.Peers.GetPeer(holder).Boot != boot {
			return true
		}
	}
	return r.Now >= v.expiresAt || !r.Peers.IsDown(v.leaving) || r.State.IsRemoved(v.leaving)
}

// verifyRemainingCopies returns nil once other servers have read all committed records that leaving may hold.
// Until then it returns a retryable error, or a refusal if no running server can read one of them.
func (r *RecordVerifier) verifyRemainingCopies(leaving cluster.Node) error {
	v := r.findVerification(leaving.ID)
	if v == nil {
		shard, _ := r.State.View.FindShardOf(leaving.ID)
		v = &recordVerification{
			leaving: leaving.ID, shard: shard.ID, lastSegment: r.State.NewestSegments[shard.ID],
			lackedBy: map[cluster.NodeID]protocol.BootID{}, holders: map[cluster.NodeID]protocol.BootID{},
		}
		if drain, isDraining := r.State.View.FindDrain(leaving.ID); isDraining {
			v.lastSegment = min(v.lastSegment, drain.LastSegment)
		}
		r.verifications = append(r.verifications, v)
		r.advanceVerification(v)
	}
	v.expiresAt = r.Now + VerificationIdleTimeout
	switch {
	case v.isComplete() && r.State.Damage.HoldsTrimming():
		v.expiresAt = 0
		return newLastCopyRefusal(leaving.Name, "the archive is not intact")
	case v.isComplete():
		if r.guard.describeWait(abandonment{removedNode: leaving.ID}, leaving.Role) == "" {
			return nil
		}
	case len(v.ranges) > 0 && len(r.listPossibleHolders(v)) == 0 && v.listedCheckpoint != r.State.Committed.Number:
		v.ranges, v.listedThrough = nil, v.ranges[0].Segment-1 // the record may have been trimmed since it was listed
		clear(v.lackedBy)
	case len(v.ranges) > 0 && len(r.listPossibleHolders(v)) == 0:
		v.expiresAt = 0 // the next request starts again, because the record may be repaired by then
		return newLastCopyRefusal(leaving.Name,
			fmt.Sprintf("no running log server can read record %d of segment %d", v.ranges[0].First, v.ranges[0].Segment))
	}
	return apierror.New(apierror.Unavailable, "the removal of %s waits for %s", leaving.Name, r.describeVerificationWait(v))
}

// listPossibleHolders returns the servers that may yet read the first record of v.ranges.
func (r *RecordVerifier) listPossibleHolders(v *recordVerification) []cluster.NodeID {
	return slices.DeleteFunc(r.State.View.ListShardServers(v.shard), func(id cluster.NodeID) bool {
		server := r.Peers.GetPeer(id)
		boot, hasFailed := v.lackedBy[id]
		return hasFailed && boot == server.Boot || !server.IsHealthy(r.Now) && !server.IsUnknown(r.Now)
	})
}

func (r *RecordVerifier) describeVerificationWait(v *recordVerification) string {
	if wait := r.guard.getRemovalWait(v.leaving); wait != "" && v.isComplete() {
		return wait
	}
	servers := r.listPossibleHolders(v)
	if len(v.ranges) == 0 || len(servers) == 0 {
		return fmt.Sprintf("the verification of the records of shard %d", v.shard)
	}
	return fmt.Sprintf("one of %s to read record %d of segment %d (the last segment is %d)",
		r.FormatNodeNames(servers), v.ranges[0].First, v.ranges[0].Segment, v.lastSegment)
}

func (r *RecordVerifier) tickVerifications() {
	r.verifications = slices.DeleteFunc(r.verifications, r.isVerificationOutdated)
	for _, v := range r.verifications {
		if servers := r.listPossibleHolders(v); r.Now >= v.retryAt && len(servers) > 0 {
			v.server = servers[(slices.Index(servers, v.server)+1)%len(servers)]
			r.advanceVerification(v)
		}
	}
}

// advanceVerification sends the next request, or lists the next page of segments.
func (r *RecordVerifier) advanceVerification(v *recordVerification) {
	v.retryAt = r.Now + VerificationRetryInterval
	switch servers := r.listPossibleHolders(v); {
	case v.isComplete():
	case len(v.ranges) == 0:
		r.listNextRanges(v)
	case len(servers) > 0:
		if !slices.Contains(servers, v.server) {
			v.server = servers[0]
		}
		r.Sender.Send(protocol.AddressOf(v.server), &protocol.VerifyRecords{Nonce: v.nonce, Ranges: slices.Clone(v.ranges)})
	}
}

func (r *RecordVerifier) listNextRanges(v *recordVerification) {
	states := &protocol.SegmentStates{After: v.listedThrough}
	r.ReadInBackground(func() error {
		return state.ReadSegments(r.Storage, v.shard, nil, r.Limits.PageSegmentCount, states)
	}, func() {
		if r.HasEnded() || v.listedThrough != states.After || len(states.Page) == 0 {
			return // a read that was repeated, or that preceded the write of the rows
		}
		r.State.CompletePage(v.shard, states)
		for _, listed := range states.Page {
			first := r.State.Committed.GetCoveredPrefix(&listed).Last + 1
			if committed := listed.GetCommitted(); listed.ID <= v.lastSegment && committed.Last >= first {
				v.ranges = append(v.ranges, protocol.SegmentRange{Segment: listed.ID, First: first, Last: committed.Last, Anchor: committed})
			}
			v.listedThrough = listed.ID
		}
		v.nonce, v.listedCheckpoint = r.Random.Uint64(), r.State.Committed.Number
		r.advanceVerification(v)
	})
}

func (r *RecordVerifier) handleVerificationProof(from cluster.NodeID, response *protocol.Proof) {
	index := slices.IndexFunc(r.verifications, func(v *recordVerification) bool { return v.nonce == response.Nonce })
	if index < 0 || response.Boot != r.Peers.GetPeer(from).Boot {
		return
	}
	v := r.verifications[index]
	if r.isVerificationOutdated(v) {
		return // from may have restarted, and its new boot ID must not replace the one in v.holders
	}
	if requestedCount := protocol.CountRecords(v.ranges); response.MissingRecords >= requestedCount {
		v.lackedBy[from] = response.Boot
	} else {
		v.dropRecords(requestedCount - response.MissingRecords)
		v.holders[from], v.server, v.nonce = response.Boot, from, r.Random.Uint64()
		clear(v.lackedBy)
	}
	r.advanceVerification(v)
}

// dropRecords removes the first recordCount records from v.ranges.
func (v *recordVerification) dropRecords(recordCount uint64) {
	for recordCount > 0 && len(v.ranges) > 0 {
		first := &v.ranges[0]
		droppedCount := min(recordCount, first.Last-first.First+1)
		if first.First, recordCount = first.First+droppedCount, recordCount-droppedCount; first.First > first.Last {
			v.ranges = v.ranges[1:]
		}
	}
}
