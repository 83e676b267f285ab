package checkpoint

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
)

func advanceMarker(marker *Marker, plan PointPlan) {
	plan.Next.Number, plan.Interval = marker.Number+1, time.Hour
	*marker = Marker{plan.Next, marker.RestorePoints.Advance(plan)}
}

// Each checkpoint has one object of its own, which it alone names.
func TestObjectIsDeletedOnlyAfterItsRetentionAndTheGracePeriod(t *testing.T) {
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		var marker Marker
		var now time.Duration
		// unnamedAt is the time from which no restorable checkpoint names an object that still exists.
		unnamedAt, isRetained := map[uint64]time.Duration{}, map[uint64]bool{}
		for range 3000 {
			elapsed := time.Duration(random.IntN(1+int(seed*200))) * time.Second
			now += elapsed
			advanceMarker(&marker, PointPlan{Elapsed: elapsed, IsBackup: random.IntN(3) == 0})
			wasRetained := isRetained
			isRetained = map[uint64]bool{}
			for _, point := range marker.ListRestorable() {
				require.True(t, wasRetained[point.Number] || point.Number == marker.Number, "seed %d: a dropped point has returned", seed)
				isRetained[point.Number] = true
			}
			for number := range wasRetained {
				if !isRetained[number] {
					unnamedAt[number] = now
				}
			}
			protected := marker.ListProtected()
			require.LessOrEqual(t, len(protected), 3*MaxBackupCount+HourlyLifetime+3)
			for number, since := range unnamedAt {
				if number <= marker.RestorePoints.Horizon && !slices.ContainsFunc(protected, func(c Checkpoint) bool { return c.Number == number }) {
					require.GreaterOrEqual(t, now-since, time.Hour, "seed %d", seed)
					delete(unnamedAt, number)
				} else if now-since > 3*time.Hour {
					t.Fatalf("seed %d: the object of checkpoint %d is not deleted", seed, number)
				}
			}
		}
	}
}

func TestOutageExpiresAtMostOnePoint(t *testing.T) {
	var marker Marker
	for range 30 {
		advanceMarker(&marker, PointPlan{Elapsed: time.Hour})
	}
	require.Len(t, marker.ListRestorable(), HourlyLifetime)
	advanceMarker(&marker, PointPlan{Elapsed: 1000 * time.Hour})
	require.Len(t, marker.ListRestorable(), HourlyLifetime)
}

func TestPurgeReplacesOnlyThePointsWithItsContent(t *testing.T) {
	var marker Marker
	advanceMarker(&marker, PointPlan{IsBackup: true})
	advanceMarker(&marker, PointPlan{IsBackup: true, Next: Checkpoint{CollectedGeneration: 1}})
	advanceMarker(&marker, PointPlan{Purges: cluster.Purges{{Generation: 2}}, Next: Checkpoint{CollectedGeneration: 1}})
	require.Len(t, marker.RestorePoints.Points, 2, "generation 2 is not collected yet")
	advanceMarker(&marker, PointPlan{Purges: cluster.Purges{{Generation: 1}}, Next: Checkpoint{CollectedGeneration: 1}})
	require.Equal(t, RestorePoints{Horizon: 4, PurgeGeneration: 1, Points: []RestorePoint{
		{Checkpoint: Checkpoint{Number: 2, CollectedGeneration: 1}, IsBackup: true},
		{Checkpoint: marker.Checkpoint, IsHourly: true, IsBackup: true},
	}}, marker.RestorePoints)
}

func TestPositionSelectsThePointBeforeACollection(t *testing.T) {
	var marker Marker
	for _, generation := range []uint64{0, 0, 1} {
		advanceMarker(&marker, PointPlan{IsBackup: true, Next: Checkpoint{Head: change.Head{Position: 7}, RetentionGeneration: generation}})
	}
	advanceMarker(&marker, PointPlan{Next: Checkpoint{Head: change.Head{Position: 7}, RetentionGeneration: 1}})
	var numbers []uint64
	for _, point := range marker.ListByPreference() {
		numbers = append(numbers, point.Number)
	}
	require.Equal(t, []uint64{2, 1, 3, 4}, numbers)
}

func TestLastIntactPointStaysWhileTheLastCheckpointIsDamaged(t *testing.T) {
	var marker Marker
	for range 3 {
		advanceMarker(&marker, PointPlan{Elapsed: time.Hour})
	}
	plan := PointPlan{
		Elapsed: time.Hour, Damage: Damage{Description: "lost", Points: []uint64{3}},
		Purges: cluster.Purges{{Generation: 1}}, Next: Checkpoint{CollectedGeneration: 1},
	}
	for range 2 * HourlyLifetime {
		advanceMarker(&marker, plan)
	}
	require.EqualValues(t, 2, marker.ListRestorable()[0].Number)
	plan.IsRebuilt = true
	advanceMarker(&marker, plan)
	require.EqualValues(t, 1, marker.RestorePoints.PurgeGeneration)
}
