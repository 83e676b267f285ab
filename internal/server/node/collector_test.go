package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGCPercentFollowsTheAllocationRate(t *testing.T) {
	const mebibyte = 1 << 20
	require.Equal(t, 100, selectGCPercent(120, 0, 8*mebibyte), "an idle node returns to the default")
	require.Equal(t, 1000, selectGCPercent(100, 40*mebibyte, 8*mebibyte))
	require.Equal(t, 900, selectGCPercent(900, 40*mebibyte, 8*mebibyte), "a near value is kept")
	require.Equal(t, 3200, selectGCPercent(100, 4000*mebibyte, 8*mebibyte), "the headroom is bounded")
	require.Equal(t, 1828, selectGCPercent(3200, 4000*mebibyte, 14*mebibyte), "a value far above the bound is not kept")
	require.Equal(t, 100, selectGCPercent(3200, 4000*mebibyte, 1000*mebibyte), "a large heap needs no more headroom")
}

func TestRecentBytesSmoothTheSamples(t *testing.T) {
	const sampledBytes = 10 << 20
	var recentBytes uint64
	addSamples := func(count int, byteCount uint64) {
		for range count {
			recentBytes = addRecentBytes(recentBytes, byteCount)
		}
	}
	addSamples(400, sampledBytes)
	require.InEpsilon(t, sampledBytes*int64(indexerCollectionInterval/heapSampleInterval), recentBytes, 0.01)
	steadyBytes := recentBytes
	addSamples(2, 0)
	require.Greater(t, recentBytes, steadyBytes*9/10, "a short pause keeps the headroom")
	addSamples(10, 1<<30)
	require.EqualValues(t, 1<<30, recentBytes, "the headroom is bounded")
	addSamples(400, 0)
	require.Less(t, recentBytes, uint64(1<<20), "an idle node returns to the default")
}
