package state

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
)

// newTaggedState has count users' tags, and an unfinished import at the last position.
func newTaggedState(t testing.TB, count uint64) (*State, mapStore) {
	s, store := newLoadedState(t)
	s.LastPosition = count + 1
	for position := uint64(1); position <= count; position++ {
		require.Nil(t, s.putTag(store, fmt.Sprint("build-", position), position))
	}
	require.Nil(t, s.putTag(store, "git-"+strings.Repeat("1", 40)+"-started", count+1))
	return s, store
}

// The allocated bytes stand for the work, since a test asserts no speed.
func TestSearchForAnUnfinishedImportReadsNoUsersTag(t *testing.T) {
	const tagCount = protocol.MaxTagCount - 1
	written, store := newTaggedState(t, tagCount)
	loaded, err := Load(store, MaxReplayedCuts)
	require.NoError(t, err)
	for _, s := range []*State{written, loaded} {
		s.LimitCollection(0) // compiles the patterns
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		limit := s.LimitCollection(2 * tagCount)
		runtime.ReadMemStats(&after)
		require.EqualValues(t, tagCount+1, limit)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(16*tagCount))
		require.Len(t, s.PlanRetention(limit, false).Tagged, tagCount)
	}
}

func BenchmarkPlanRetention(b *testing.B) {
	s, _ := newTaggedState(b, protocol.MaxTagCount-1)
	for b.Loop() {
		s.PlanRetention(s.LastPosition, false)
	}
}
