package state

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// listCoveredPrefixes omits the segments of which coverage covers no record.
func listCoveredPrefixes(t *testing.T, coverage *Coverage, store mapStore) map[protocol.SegmentID]protocol.Prefix {
	prefixes := map[protocol.SegmentID]protocol.Prefix{}
	require.NoError(t, ScanSegments(store, SegmentKey{}, func(stored *protocol.SegmentState) bool {
		if prefix := coverage.GetCoveredPrefix(stored); prefix.Last >= stored.First {
			prefixes[stored.ID] = prefix
		}
		return true
	}))
	return prefixes
}

func TestPartialAttemptCoversWhatAnAttemptAtItsCutWould(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	s, store := newLoadedState(t)
	applyCuts := func(count uint64) {
		for end := s.LastCut + count; s.LastCut < end; {
			agent := fmt.Sprint("agent-", random.IntN(12))
			if log := s.Logs[agent]; log == nil {
				openNextSegment(s, store, agent, 0)
			} else if random.IntN(5) == 0 {
				openNextSegment(s, store, agent, log.Last.Cut)
			} else {
				s.applyCut(store, []protocol.SegmentTail{{Segment: log.Live[0].ID, Tail: log.getCut() + 2, Hash: change.RunningHash(random.Uint64())}})
			}
		}
	}
	for range 50 {
		applyCuts(1 + random.Uint64N(20))
		s.beginAttempt(store)
		expected := s.Begun
		applyCuts(random.Uint64N(20))
		search := s.StartCoverageSearch()
		applyCuts(random.Uint64N(3))
		coverage, err := search.FindCoverage(store, expected.Head.Position+1)
		require.NoError(t, err)
		applyEncoded(t, s, store, Command{Kind: CommandBeginPartialAttempt, Coverage: coverage})
		require.False(t, s.IsUnchanged)
		require.Equal(t, []uint64{expected.Number + 1, expected.Cut, expected.Head.Position},
			[]uint64{s.Begun.Number, s.Begun.Cut, s.Begun.Head.Position})
		require.Equal(t, listCoveredPrefixes(t, &expected, store), listCoveredPrefixes(t, &s.Begun, store))
		prepareAndCommit(s, store, s.Begun.Checkpoint)
		applyEncoded(t, s, store, Command{Kind: CommandBeginPartialAttempt, Coverage: coverage})
		require.Zero(t, s.Begun.Number, "the cut is covered already")
	}
}

func TestRewoundStateNamesNoLaterPosition(t *testing.T) {
	previous := &Archived{Tags: []protocol.Tag{{Name: "moved", Position: 4}, {Name: "expired", Position: 1}, {Name: "deleted", Position: 4}}}
	current := &Archived{
		Retention: cluster.Retention{Oldest: 3}, Ages: AgeClock{Samples: []AgeSample{{Position: 5}, {Position: 6}}},
		Tags: []protocol.Tag{{Name: "moved", Position: 9}, {Name: "expired", Position: 9}, {Name: "new", Position: 5}, {Name: "v2", Position: 6}},
	}
	current.Tags = append(current.Tags, protocol.Tag{Name: protocol.FormatSettlementTagName(strings.Repeat("0", 40), 6), Position: 4})
	current.Rewind(2, 5, previous)
	require.Equal(t, []protocol.Tag{{Name: "moved", Position: 4}, {Name: "new", Position: 5}}, current.Tags)
	require.Equal(t, []AgeSample{{Position: 5}}, current.Ages.Samples)
}
