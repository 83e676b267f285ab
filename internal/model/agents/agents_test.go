package agents

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
)

func TestDroppedRulesChangeNoDecision(t *testing.T) {
	patterns := []Pattern{"*", "a*", "ab*", "b*", "*b", "a?", "[ab]b", "[^a]*", "a*b", "a", "ab", "abb", "b", "bb"}
	names := []string{"a", "aa", "ab", "abb", "aba", "b", "ba", "bb", "c", "cb"}
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		var compacted, complete Rules
		for range 12 {
			rule := Rule{patterns[random.IntN(len(patterns))], random.IntN(2) == 0}
			compacted, complete = compacted.Add(rule), append(complete, rule)
			for _, name := range names {
				if complete.IsSuspended(name) != compacted.IsSuspended(name) {
					t.Fatalf("%v and %v differ for agent %s", complete, compacted, name)
				}
			}
		}
		require.Empty(t, compacted.Add(Rule{Pattern: "*"}))
	}
	require.Equal(t, Rules{{"a*", true}}, Rules{{"a*", true}, {"b", true}}.Add(Rule{Pattern: "b"}))
}

func TestPatternValidation(t *testing.T) {
	for _, pattern := range []Pattern{"*", "night-17", "team-?.[0-9]*", "[^a]*"} {
		require.NoError(t, pattern.Validate())
	}
	for _, pattern := range []Pattern{"", "a[", "a b", "a/*", "^a.*$", "[!a]", `a\*`, Pattern(strings.Repeat("*", 129))} {
		require.ErrorIs(t, pattern.Validate(), apierror.InvalidArgument, pattern)
	}
}

func TestRateCoversTheLastTwoPeriods(t *testing.T) {
	var activity Activity
	const start = 1_000_000
	for milliseconds := uint64(start); milliseconds < start+35_000; milliseconds += 100 {
		activity.AddChange(change.StatusConflict, milliseconds, 3)
	}
	activity.AddChange(change.StatusInvalid, 0, 0)
	require.Equal(t, [2]uint64{350, 1050}, [2]uint64{activity.ConflictCount, activity.ByteCount})
	for elapsed, expected := range map[int64]float64{35_000: 10, 40_000: 5, 50_000: 0} {
		require.InDelta(t, expected, activity.ComputeRate(time.UnixMilli(start+elapsed)), 0.001, elapsed)
	}
}
