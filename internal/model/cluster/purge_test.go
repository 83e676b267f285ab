package cluster

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/platform/codec"
)

func TestPurgesAffectExactlyTheCheckpointsWithTheirContent(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	retention := Retention{Redactions: Redactions{{Path: "key", From: 1, Through: 1}}}
	var all []Purge
	for retention.Generation = 1; retention.Generation <= 30; retention.Generation++ {
		for _, generation := range []uint64{retention.Generation, random.Uint64N(retention.Generation)} {
			all = append(all, Purge{generation, random.Uint64N(10)})
			retention.AddPurge(all[len(all)-1])
		}
		var decoded Retention
		require.NoError(t, codec.Decode(codec.Append(nil, &retention), &decoded))
		require.Equal(t, retention, decoded)
		for position := range uint64(10) {
			for collected := range retention.Generation + 1 {
				expected := slices.ContainsFunc(all, func(purge Purge) bool { return purge.From <= position && purge.Generation > collected })
				require.Equal(t, expected, decoded.ListPurges().AffectsCheckpoint(position, collected))
			}
		}
	}
}

func TestMergedPurgesStillAffectTheirCheckpoints(t *testing.T) {
	var retention Retention
	for retention.Generation = 1; retention.Generation <= 2*maxPurgeCount; retention.Generation++ {
		retention.AddPurge(Purge{retention.Generation, 10 * retention.Generation})
	}
	purges := retention.ListPurges()
	require.Len(t, purges, maxPurgeCount)
	require.False(t, purges.AffectsCheckpoint(9, 0))
	for collected := range uint64(2 * maxPurgeCount) {
		require.True(t, purges.AffectsCheckpoint(10*(collected+1), collected))
	}
}
