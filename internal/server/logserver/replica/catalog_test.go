package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// pausingSegmentCount exceeds the default count of closed segments at which paging pauses.
const pausingSegmentCount = 8300

// addClosedSegments opens segmentCount segments, stores one record of each on holders, and closes them.
func (h *testShard) addClosedSegments(segmentCount int, holders ...*testServer) {
	var states protocol.SegmentStates
	for range segmentCount {
		segment := h.openSegment()
		for _, holder := range holders {
			holder.sendRecords(segment, 1, 1)
		}
		closeAndCut(segment, 1)
		states.Known = append(states.Known, *segment)
	}
	states.After = noPage
	for _, holder := range holders {
		holder.Step(h.now, sequencerAddress, &states)
	}
}

func TestBackfillEndsAlthoughManySegmentsCloseAheadOfIt(t *testing.T) {
	shard, a, _, c := newTestShard(t, 1)
	shard.addClosedSegments(2000, a)
	shard.addClosedSegments(pausingSegmentCount, a, c)
	shard.runFor(3 * time.Second)
	require.Equal(t, cluster.Health{Ready: true}, c.GetHealth())
	for _, segment := range shard.segments {
		c.requireRecords(segment, 1)
	}
}

func TestSegmentsRetireAfterManyCloseBetweenTwoPages(t *testing.T) {
	shard, a, b, c := newTestShard(t, 1)
	shard.runFor(time.Second)
	shard.addClosedSegments(pausingSegmentCount, a, b, c)
	shard.runFor(3 * time.Second)
	require.Zero(t, len(a.segments.byID)) //nolint:testifylint // Empty would print every segment
}

func TestBackfillPassesSegmentsThatNoPeerHolds(t *testing.T) {
	shard, a, _, c := newTestShard(t, 1)
	const lostCount = pausingSegmentCount + 2000
	shard.addClosedSegments(lostCount)
	shard.addClosedSegments(1, a)
	shard.runFor(2 * time.Second)
	c.requireRecords(shard.segments[lostCount], 1)
	require.EqualValues(t, lostCount, c.GetHealth().UnderReplicatedSegments)
}

func TestHealthReportsStalledPaging(t *testing.T) {
	shard, a, _, c := newTestShard(t, 1)
	shard.runFor(time.Minute)
	require.Empty(t, a.GetHealth().Detail)
	shard.sequencerDown = true
	shard.addClosedSegments(3, a)
	c.restart()
	shard.runFor(15 * time.Second)
	require.Contains(t, a.GetHealth().Detail, "no page of the segment list")
	require.Contains(t, a.GetHealth().Detail, "3 closed segments")
	require.Contains(t, c.GetHealth().Detail, "no page of the segment list")
	shard.sequencerDown = false
	shard.runFor(3 * time.Second)
	require.Empty(t, a.GetHealth().Detail)
	require.Empty(t, c.GetHealth().Detail)
}

func TestHealthReportsStalledCopying(t *testing.T) {
	shard, a, b, c := newTestShard(t, 1)
	shard.addClosedSegments(3, a)
	a.down, b.down = true, true
	shard.runFor(5 * time.Second)
	require.NotContains(t, c.GetHealth().Detail, "no peer has supplied")
	shard.runFor(10 * time.Second)
	require.Contains(t, c.GetHealth().Detail, "no peer has supplied")
	a.down = false
	shard.runFor(15 * time.Second)
	require.Empty(t, c.GetHealth().Detail)
}

func TestHealthNamesAPublishedChangeThatNoServerHolds(t *testing.T) {
	shard, a, _, c := newTestShard(t, 1)
	shard.addClosedSegments(1, a)
	a.down = true
	shard.runFor(15 * time.Second)
	require.NotContains(t, c.GetHealth().Detail, "Lost content", "a server that is down may hold the record")
	a.down = false
	shard.addClosedSegments(2)
	shard.runFor(30 * time.Second)
	require.Contains(t, c.GetHealth().Detail, "2 segments have published changes that no server of its shard holds, such as change 1 of agent")
	require.Contains(t, c.GetHealth().Detail, "Lost content")
}

func TestPagingResumesAfterAPauseWithoutWaitingForAPoll(t *testing.T) {
	shard, a, b, c := newTestShard(t, 1)
	shard.limits = Limits{PageSegments: 2, ClosedSegments: 2}
	c.restart()
	shard.runFor(time.Second)
	require.False(t, c.GetHealth().Backfilling)

	const pageCount = 20
	shard.addClosedSegments(pageCount*shard.limits.PageSegments, a, b)
	shard.runFor(pageCount / 2 * idleRounds * roundLength)
	for _, segment := range shard.segments {
		c.requireRecords(segment, 1)
	}

	const pollCount = 5
	queryCount := c.catalog.queryCount
	shard.runFor(pollCount * idleRounds * roundLength)
	require.Equal(t, queryCount+pollCount, c.catalog.queryCount, "only polls follow the last page")
}
