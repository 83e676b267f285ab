package history

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/testutil/clocktest"
	"github.com/civet-labs/cutlog/internal/testutil/resolvertest"
)

// fixture compares a History with the naive model.
type fixture struct {
	*testing.T
	random  *rand.Rand
	source  *resolvertest.History
	history *History
}

func newFixture(t *testing.T, seed uint64, blockCount int) *fixture {
	f := &fixture{T: t, random: rand.New(rand.NewPCG(seed, 0)), source: resolvertest.NewHistory()}
	f.source.GenerateBlocks(f.random, blockCount)
	f.history = New(f.source, f.source)
	return f
}

func (f *fixture) getEnd() uint64 { return uint64(len(f.source.Changes)) }

func (f *fixture) choosePosition() uint64 { return f.random.Uint64N(f.getEnd() + 1) }

func (f *fixture) chooseFilter() (filter protocol.Filter) {
	if f.random.IntN(2) == 0 {
		filter.Agent = resolvertest.FormatAgent(f.random.Uint32N(resolvertest.AgentCount + 1))
	}
	if f.random.IntN(2) == 0 {
		filter.Prefix = resolvertest.GeneratePath(f.random)
	}
	if f.random.IntN(3) == 0 {
		filter.Path = resolvertest.GeneratePath(f.random)
	}
	return filter
}

func (f *fixture) compareChanges(query protocol.HistoryQuery, actual []change.Published) {
	var expected []change.Published
	for position := max(query.From, 1); position <= query.To; position++ {
		if f.source.MatchesFilter(query.Filter, position) {
			expected = append(expected, f.source.History[position-1])
		}
	}
	if query.NewestFirst {
		slices.Reverse(expected)
	}
	// The encoding makes nil and empty slices compare equal, and comparisons quick.
	if !bytes.Equal(
		codec.Append(nil, &protocol.HistoryPage{Changes: expected}),
		codec.Append(nil, &protocol.HistoryPage{Changes: actual}),
	) {
		assert.Equal(f, expected, actual, "%+v", query)
	}
}

func (f *fixture) checkHistory(query protocol.HistoryQuery) {
	var actual []change.Published
	for remaining := query; max(remaining.From, 1) <= remaining.To; {
		page, err := f.history.ListHistory(f.Context(), &remaining)
		require.NoError(f, err)
		require.True(f, query.Limit == 0 || uint64(len(page.Changes)) <= query.Limit)
		if actual = append(actual, page.Changes...); query.NewestFirst {
			remaining.To = page.Next
		} else {
			remaining.From = page.Next
		}
	}
	f.compareChanges(query, actual)
}

func TestQueriesAgreeWithModel(t *testing.T) {
	for seed := range uint64(4) {
		f := newFixture(t, seed, 200)
		for range 60 {
			if f.random.IntN(2) == 0 {
				f.history.ClearCaches()
			}
			position := f.choosePosition()
			head, err := f.history.GetState(t.Context(), position)
			require.NoError(t, err)
			require.Equal(t, f.source.GetHead(position), head)
			published, err := f.history.GetChange(t.Context(), max(position, 1))
			require.NoError(t, err)
			require.Equal(t, f.source.History[max(position, 1)-1], *published)
			f.checkHistory(protocol.HistoryQuery{
				Filter: f.chooseFilter(), From: f.choosePosition() / 2, To: f.choosePosition(),
				NewestFirst: f.random.IntN(2) == 0, Limit: f.random.Uint64N(2) * f.random.Uint64N(1+f.random.Uint64N(90)),
			})
		}
		f.checkHistory(protocol.HistoryQuery{To: f.getEnd(), Limit: math.MaxUint64})
	}
}

func TestBadQueriesAreRefusedWithTheirCause(t *testing.T) {
	f := newFixture(t, 0, 1)
	_, err := f.history.ListHistory(t.Context(), &protocol.HistoryQuery{To: math.MaxUint64})
	require.ErrorIs(t, err, apierror.PositionNotPublished)
	for _, filter := range []protocol.Filter{{Agent: "a b"}, {Path: "a/../b"}, {Prefix: "../a"}} {
		_, err := f.history.ListHistory(t.Context(), &protocol.HistoryQuery{Filter: filter})
		require.ErrorIs(t, err, apierror.InvalidArgument)
	}
}

func TestWinnersAreFoundWhileTheSlotsAreDown(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		f := newFixture(t, 0, 60)
		f.source.AreSlotsDown.Store(true)
		f.checkHistory(protocol.HistoryQuery{To: f.getEnd()})
		require.Greater(t, f.source.SlotCallCount.Load(), int64(20))

		t.Log("winners that take several steps of the scan")
		for range scanStepLength {
			f.source.AddBlock(1, change.Operation{Kind: change.Assert, Path: "unused"})
		}
		from := f.getEnd()
		f.source.GenerateBlocks(f.random, 15)
		f.checkHistory(protocol.HistoryQuery{From: from, To: f.getEnd()})
	})
}

func TestLargeResultsArePagedByBytes(t *testing.T) {
	f, operations := newFixture(t, 0, 0), make([]change.Operation, 12_000)
	for index := range operations {
		operations[index] = change.Operation{Kind: change.Assert, Path: fmt.Sprintf("directory/%050d", index)}
	}
	for range 3 {
		f.source.AddBlock(1, operations...)
	}
	page, err := f.history.ListHistory(t.Context(), &protocol.HistoryQuery{To: 3})
	require.NoError(t, err)
	require.Len(t, page.Changes, 1)
	require.Len(t, page.Changes[0].Operations, 12_000, "a change is delivered as one unit")
	f.checkHistory(protocol.HistoryQuery{To: 3, NewestFirst: true})
}

func TestLastChangesOfAMuchEditedPathReadOnlyTheirBlocks(t *testing.T) {
	const editCount, otherCount = 5000, 15_000
	f := newFixture(t, 0, 0)
	for version := range uint64(editCount) {
		f.source.AddBlock(1, change.Operation{Kind: change.Put, Path: "edited", BaseVersion: version})
	}
	for range otherCount {
		f.source.AddBlock(2, change.Operation{Kind: change.Assert, Path: "other"})
	}
	query := protocol.HistoryQuery{Filter: protocol.Filter{Path: "edited"}, To: f.getEnd(), NewestFirst: true, Limit: 10}
	page, err := f.history.ListHistory(t.Context(), &query)
	require.NoError(t, err)
	query.From = editCount - 9
	f.compareChanges(query, page.Changes)
	require.Equal(t, []int64{1, 10}, []int64{f.source.SlotCallCount.Load(), f.source.BlockCount.Load()})
}
