package history

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/civet-labs/cutlog/internal/rpc/retry"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

// lookUpOrScan returns the result of lookUp, which reads slots, or of scan, which reads the history, whichever is first.
// The scan keeps outcomes independent of any group of indexers.
// It loads the resolvers, so it does not start for slots that are merely late.
func lookUpOrScan[Query, T any](ctx context.Context, query Query, lookUp, scan func(context.Context, Query) (T, error)) (T, error) {
	type result struct {
		value T
		err   error
	}
	results := make(chan result, 2)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var hasLookupFailed atomic.Bool
	// lookUp waits for as long as its group is down, so a scan that the resolvers have failed must be repeated.
	repeatScan := func() {
		for delays := retry.NewNetworkBackoff(); ; {
			if value, err := scan(ctx, query); err == nil || hasLookupFailed.Load() || !retry.Sleep(ctx, delays.NextBackOff()) {
				results <- result{value, err}
				return
			}
		}
	}
	startScan := sync.OnceFunc(func() { go repeatScan() })
	go func() {
		value, err := lookUp(transport.WithOutageHandler(ctx, startScan), query)
		results <- result{value, err}
	}()
	first := <-results
	if first.err != nil && ctx.Err() == nil {
		hasLookupFailed.Store(true)
		startScan()
		first = <-results
	}
	return first.value, first.err
}
