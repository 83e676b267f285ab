package sequencing

import (
	"fmt"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// Health omits the segments that a log server has not learned of, and damage that it has not read.
// So before a forced removal, the shard's running servers read between them every committed record that no checkpoint covers.

const (
	// verificationRetryInterval of silence makes the leader ask the next server.
	verificationRetryInterval = 500 * time.Millisecond
	// verificationIdleTimeout without a request for the removal ends its verification.
	verificationIdleTimeout = 5 * time.Second
)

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
func (l *leader) findVerification(leaving cluster.NodeID) *recordVerification {
	l.verifications = slices.DeleteFunc(l.verifications, l.isVerificationOutdated)
	if index := slices.IndexFunc(l.verifications, func(v *recordVerification) bool { return v.leaving == leaving }); index >= 0 {
		return l.verifications[index]
	}
	return nil
}

func (l *leader) isVerificationOutdated(v *recordVerification) bool {
	for holder, boot := range v.holders {
		if l.isRemoved(holder) || l.isDown(holder) || l.getPeer(holder).boot != boot {
			return true
		}
	}
	return l.now >= v.expiresAt || !l.isDown(v.leaving) || l.isRemoved(v.leaving)
}

// verifyRemainingCopies returns nil once other servers have read all committed records that leaving may hold.
// Until then it returns a retryable error, or a refusal if no running server can read one of them.
func (l *leader) verifyRemainingCopies(leaving cluster.Node) error {
	v := l.findVerification(leaving.ID)
	if v == nil {
		shard, _ := l.state.view.FindShardOf(leaving.ID)
		v = &recordVerification{
			leaving: leaving.ID, shard: shard.ID, lastSegment: l.state.newestSegments[shard.ID],
			lackedBy: map[cluster.NodeID]protocol.BootID{}, holders: map[cluster.NodeID]protocol.BootID{},
		}
		if drain, isDraining := l.state.view.FindDrain(leaving.ID); isDraining {
			v.lastSegment = min(v.lastSegment, drain.LastSegment)
		}
		l.verifications = append(l.verifications, v)
		l.advanceVerification(v)
	}
	v.expiresAt = l.now + verificationIdleTimeout
	switch {
	case v.isComplete():
		return nil
	case len(v.ranges) > 0 && len(l.listPossibleHolders(v)) == 0 && v.listedCheckpoint != l.state.committed.Number:
		v.ranges, v.listedThrough = nil, v.ranges[0].Segment-1 // the record may have been trimmed since it was listed
		clear(v.lackedBy)
	case len(v.ranges) > 0 && len(l.listPossibleHolders(v)) == 0:
		v.expiresAt = 0 // the next request starts again, because the record may be repaired by then
		return newLastCopyRefusal(leaving.Name,
			fmt.Sprintf("no running log server can read record %d of segment %d", v.ranges[0].First, v.ranges[0].Segment))
	}
	return apierror.New(apierror.Unavailable, "the removal of %s waits for %s", leaving.Name, l.describeVerificationWait(v))
}

// listPossibleHolders returns the servers that may yet read the first record of v.ranges.
func (l *leader) listPossibleHolders(v *recordVerification) []cluster.NodeID {
	return slices.DeleteFunc(l.state.view.ListShardServers(v.shard), func(id cluster.NodeID) bool {
		server := l.getPeer(id)
		boot, hasFailed := v.lackedBy[id]
		return hasFailed && boot == server.boot || !server.isHealthy(l.now) && !server.isUnknown(l.now)
	})
}

func (l *leader) describeVerificationWait(v *recordVerification) string {
	servers := l.listPossibleHolders(v)
	if len(v.ranges) == 0 || len(servers) == 0 {
		return fmt.Sprintf("the verification of the records of shard %d", v.shard)
	}
	return fmt.Sprintf("one of %s to read record %d of segment %d (the last segment is %d)",
		l.formatNodeNames(servers), v.ranges[0].First, v.ranges[0].Segment, v.lastSegment)
}

func (l *leader) tickVerifications() {
	l.verifications = slices.DeleteFunc(l.verifications, l.isVerificationOutdated)
	for _, v := range l.verifications {
		if servers := l.listPossibleHolders(v); l.now >= v.retryAt && len(servers) > 0 {
			v.server = servers[(slices.Index(servers, v.server)+1)%len(servers)]
			l.advanceVerification(v)
		}
	}
}

// advanceVerification sends the next request, or lists the next page of segments.
func (l *leader) advanceVerification(v *recordVerification) {
	v.retryAt = l.now + verificationRetryInterval
	switch servers := l.listPossibleHolders(v); {
	case v.isComplete():
	case len(v.ranges) == 0:
		l.listNextRanges(v)
	case len(servers) > 0:
		if !slices.Contains(servers, v.server) {
			v.server = servers[0]
		}
		l.config.Sender.Send(protocol.AddressOf(v.server), &protocol.VerifyRecords{Nonce: v.nonce, Ranges: slices.Clone(v.ranges)})
	}
}

func (l *leader) listNextRanges(v *recordVerification) {
	states := &protocol.SegmentStates{After: v.listedThrough}
	l.config.ReadInBackground(func() error {
		return readSegments(l.config.Storage, v.shard, nil, l.config.Limits.PageSegmentCount, states)
	}, func() {
		if l.leader != l || v.listedThrough != states.After || len(states.Page) == 0 {
			return // a read that was repeated, or that preceded the write of the rows
		}
		l.completePage(v.shard, states)
		for _, listed := range states.Page {
			first := l.state.committed.getCoveredPrefix(&listed).Last + 1
			if committed := listed.GetCommitted(); listed.ID <= v.lastSegment && committed.Last >= first {
				v.ranges = append(v.ranges, protocol.SegmentRange{Segment: listed.ID, First: first, Last: committed.Last, Anchor: committed})
			}
			v.listedThrough = listed.ID
		}
		v.nonce, v.listedCheckpoint = l.config.Random.Uint64(), l.state.committed.Number
		l.advanceVerification(v)
	})
}

func (l *leader) handleVerificationProof(from cluster.NodeID, response *protocol.Proof) {
	index := slices.IndexFunc(l.verifications, func(v *recordVerification) bool { return v.nonce == response.Nonce })
	if index < 0 || response.Boot != l.getPeer(from).boot {
		return
	}
	v := l.verifications[index]
	if l.isVerificationOutdated(v) {
		return // from may have restarted, and its new boot ID must not replace the one in v.holders
	}
	if requestedCount := protocol.CountRecords(v.ranges); response.MissingRecords >= requestedCount {
		v.lackedBy[from] = response.Boot
	} else {
		v.dropRecords(requestedCount - response.MissingRecords)
		v.holders[from], v.server, v.nonce = response.Boot, from, l.config.Random.Uint64()
		clear(v.lackedBy)
	}
	l.advanceVerification(v)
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
