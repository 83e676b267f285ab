package gitimport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPacerPausesOnlyWhileOthersSave(t *testing.T) {
	pacing, now := pacer{jobCount: 3, startPosition: 10}, time.Unix(100, 0)
	for _, position := range []uint64{13, 11, 12} {
		require.Zero(t, pacing.computePause(now, position, time.Millisecond))
	}
	require.Equal(t, 2*time.Millisecond, pacing.computePause(now, 50, time.Millisecond))
	require.Zero(t, pacing.computePause(now.Add(2*activityWindow), 51, time.Millisecond))
}
