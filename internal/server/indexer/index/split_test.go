package index

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
)

func (f *fixture) waitForSnapshot() {
	require.Eventually(f, func() bool { return len(f.index.getSnapshots()) > 0 }, time.Minute, time.Millisecond)
}

// checkParallelListing compares the pages of listInParallel with the model, at any number of processors.
func (f *fixture) checkParallelListing(position uint64, prefix string, partCount int) {
	var entries []change.Entry
	for request := (protocol.ListRequest{Position: position, Prefix: prefix}); ; {
		page, err := runQuery(f.Context(), f.index, position, func(r *reader) protocol.ListPage { return r.listInParallel(request, partCount) })
		require.NoError(f, err)
		if entries, request.After = append(entries, page.Entries...), page.After; page.After == "" {
			break
		}
	}
	require.True(f, slices.Equal(f.listExpectedEntries(position, prefix), entries), "position %d, prefix %q, %d parts", position, prefix, partCount)
}

func TestParallelListingAgreesWithModelAsTheTreeOutgrowsItsSnapshot(t *testing.T) {
	f := newFixture(t, 0, 1)
	f.appendPuts(0, 30_000)
	f.waitForSnapshot()
	f.appendPuts(25_000, 30_000) // each directory gains more than a page between two paths of the snapshot
	f.appendPuts(10_000, 100)
	f.stop()
	f.start() // the snapshot has two ranges
	require.Equal(t, 55_000, f.state.GetFileCount())
	for position := uint64(1); position <= 3; position++ {
		f.checkParallelListing(position, "", 4)
		f.checkParallelListing(position, "directory1", 3)
	}
}

func TestParallelListingAgreesWithModelAfterDeletions(t *testing.T) {
	f := newFixture(t, 0, 50)
	f.generateChanges(60)
	f.waitForSnapshot()
	f.generateChanges(400)
	for range 200 {
		f.checkParallelListing(f.choosePosition(), f.choosePrefix(), pageBytes>>f.random.IntN(14))
	}
}
