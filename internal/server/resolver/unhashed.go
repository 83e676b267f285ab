package resolver

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/resolver/ordering"
)

const maxComparedRangeCount = 512

// unhashedVerifier admits a change that has neither a running hash nor an anchor only if all of its replicas have the same header.
// If they differ, only an existing history can tell which one was published, so the resolver waits to copy a peer's.
type unhashedVerifier struct {
	headers   *headerClient
	probeOnce sync.Once
	// splitPosition, unless 0, has replicas that differ. A member that falls silent does not end that.
	splitPosition uint64
	// waitReason is for GetHealth; nil if there is none.
	waitReason atomic.Pointer[string]
}

func isUnhashed(taken ordering.Change) bool { return taken.RecordHash == 0 }

// selectVerifiedPrefix returns the changes, which are consecutive, up to the first that must wait.
func (v *unhashedVerifier) selectVerifiedPrefix(view *cluster.View, changes []ordering.Change) []ordering.Change {
	v.probeOnce.Do(func() { v.probeServers(view, &changes[0]) })
	failures := v.compareReplicas(view, changes)
	if len(failures) == 0 {
		v.waitReason.Store(nil)
		return changes
	}
	for _, failure := range failures {
		if failure.differs || failure.position == v.splitPosition {
			v.splitPosition = failure.position
			break
		}
	}
	first := failures[0]
	for _, failure := range failures {
		if failure.differs && failure.position == first.position {
			first = failure
			break
		}
	}
	member, _ := view.FindNode(first.server)
	waitReason := fmt.Sprintf("position %d waits for a header from %s", first.position, member.Name)
	if first.differs {
		waitReason = fmt.Sprintf("it stops before position %d, where %s and another member of its shard hold different changes; "+
			`see "Split records" in docs/operations.md`, first.position, member.Name)
	}
	v.waitReason.Store(&waitReason)
	return changes[:first.position-changes[0].Position]
}

// probeServers starts the timeout of every silent server, so that shards which first appear in later batches do not each add one.
func (v *unhashedVerifier) probeServers(view *cluster.View, sample *ordering.Change) {
	ranges := []protocol.SegmentRange{{Segment: sample.Segment, First: sample.Sequence, Last: sample.Sequence}}
	for _, server := range view.ListNodes(cluster.LogServer) {
		go v.headers.fetchHeaders(server, ranges)
	}
}

// comparisonFailure is a result of compareReplica other than 0.
type comparisonFailure struct {
	server   cluster.NodeID
	position uint64
	differs  bool
}

// compareReplicas asks all servers concurrently, and returns the failures in position order.
func (v *unhashedVerifier) compareReplicas(view *cluster.View, changes []ordering.Change) (failures []comparisonFailure) {
	var group sync.WaitGroup
	var mutex sync.Mutex
	for _, shard := range view.Shards {
		for _, server := range view.ListShardServers(shard.ID) {
			group.Go(func() {
				if position, differs := v.compareReplica(server, shard.ID, changes); position != 0 {
					mutex.Lock()
					defer mutex.Unlock()
					failures = append(failures, comparisonFailure{server, position, differs})
				}
			})
		}
	}
	group.Wait()
	slices.SortFunc(failures, func(a, b comparisonFailure) int {
		return cmp.Or(cmp.Compare(a.position, b.position), cmp.Compare(a.server, b.server))
	})
	return failures
}

// compareReplica returns 0, or the first position at which server differs or has not responded.
// A silent server stops only one pass, which gives precedence to a peer's history, and still allows a rebuild without that server.
func (v *unhashedVerifier) compareReplica(
	server cluster.NodeID, shard cluster.ShardID, changes []ordering.Change,
) (position uint64, differs bool) {
	wasSilent := v.headers.isSilent(server)
	var segments []protocol.SegmentID
	pending := map[protocol.SegmentID][]*ordering.Change{}
	for index := range changes {
		if next := &changes[index]; isUnhashed(*next) && next.Shard == shard && (!wasSilent || next.Position == v.splitPosition) {
			if pending[next.Segment] = append(pending[next.Segment], next); len(pending[next.Segment]) == 1 {
				segments = append(segments, next.Segment)
			}
		}
	}
	if len(segments) == 0 {
		return 0, false
	}
	for firstPosition := pending[segments[0]][0].Position; len(segments) > 0; {
		var ranges []protocol.SegmentRange
		for _, segment := range segments[:min(len(segments), maxComparedRangeCount)] {
			records := pending[segment]
			ranges = append(ranges, protocol.SegmentRange{Segment: segment, First: records[0].Sequence, Last: records[len(records)-1].Sequence})
		}
		runs, hasResponded := v.headers.fetchHeaders(server, ranges)
		if !hasResponded {
			return firstPosition, false
		} else if len(runs) == 0 {
			segments = segments[len(ranges):]
		}
		for _, run := range runs {
			for offset, header := range run.Headers {
				if compared := pending[run.Segment][offset]; (!differs || compared.Position < position) && !hasSameEffect(compared, header) {
					position, differs = compared.Position, true
				}
			}
			pending[run.Segment] = pending[run.Segment][len(run.Headers):]
		}
		segments = slices.DeleteFunc(segments, func(segment protocol.SegmentID) bool { return len(pending[segment]) == 0 })
	}
	return position, differs
}

func hasSameEffect(taken *ordering.Change, header []byte) bool {
	return bytes.Equal(taken.Header, header) || isInvalidHeader(taken.Header, taken.Sequence) && isInvalidHeader(header, taken.Sequence)
}
