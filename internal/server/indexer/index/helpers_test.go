package index

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// startIndex opens, restores and runs an index until stop is called or the test ends.
func startIndex(t testing.TB, options Options) (x *Index, restored Restored, stop func()) {
	x, err := Open(options)
	require.NoError(t, err)
	restored, err = x.Restore(t.Context())
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- x.Run(ctx) }()
	stop = sync.OnceFunc(func() {
		cancel()
		require.NoError(t, <-result)
		require.NoError(t, x.Close())
	})
	t.Cleanup(stop)
	return x, restored, stop
}

func collectEntries(t testing.TB, x *Index, request protocol.ListRequest) (entries []change.Entry) {
	for {
		page, err := x.ListEntries(t.Context(), request)
		require.NoError(t, err)
		if entries, request.After = append(entries, page.Entries...), page.After; page.After == "" {
			return entries
		}
	}
}

func collectDifferences(t testing.TB, x *Index, request protocol.DiffRequest) (differences []change.Difference) {
	for {
		page, err := x.ListDifferences(t.Context(), request)
		require.NoError(t, err)
		differences, request.After, request.ScanTree = append(differences, page.Differences...), page.After, page.ScanTree
		if page.After == "" {
			return differences
		}
	}
}
