package slotstore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDeferredWorkResumesWhenIdleOrAfterMaxDeferral(t *testing.T) {
	t.Parallel()
	p, isBusy := newPacer(t.Context(), nil), true
	p.mayDefer = func() bool { return isBusy }
	require.EqualValues(t, deferredPauseFactor, p.selectPauseFactor(p.start.Add(maxDeferral-time.Second)))
	require.EqualValues(t, pauseFactor, p.selectPauseFactor(p.start.Add(maxDeferral)))
	isBusy = false
	require.EqualValues(t, pauseFactor, p.selectPauseFactor(p.start))
}

func TestOverdueWorkPausesLess(t *testing.T) {
	t.Parallel()
	p := newPacer(t.Context(), nil)
	p.deadline = p.start.Add(maxJobDuration)
	require.Less(t, p.selectPauseFactor(p.deadline), p.selectPauseFactor(p.start))
}

func TestCompactionsAreNotDeferredBeforeAPurge(t *testing.T) {
	t.Parallel()
	h := newCollectionHarness(t, 0)
	h.store.options.IsBusy = func() bool { return true }
	h.writeRandomCheckpoint(30)
	require.True(t, h.store.mayDeferCompactions())
	h.beginRedaction()
	require.False(t, h.store.mayDeferCompactions())
}
