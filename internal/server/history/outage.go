package history

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/civet-labs/cutlog/internal/rpc/retry"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

// The slots have scanDelay to recover from an outage before a scan of the history starts too.
const scanDelay = 250 * time.Millisecond

// lookUpOrScan takes the result of the slots or of a scan, whichever is first. The scan keeps outcomes independent of any one group.
// It loads the resolvers, so it does not start for slots that are merely late, nor before delay has passed.
func lookUpOrScan[T any](ctx context.Context, delay time.Duration, lookUp, scan func(context.Context) (T, error)) (T, error) {
	type result struct {
		value T
		err   error
	}
	results := make(chan result, 2)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var hasLookupFailed atomic.Bool
	scanTime := time.Now().Add(delay)
	// lookUp waits for as long as its group is down, so a scan that the resolvers have failed is repeated.
	repeatScan := func() result {
		for wait, delays := time.Until(scanTime), retry.NewNetworkBackoff(); retry.Sleep(ctx, wait); wait = delays.NextBackOff() {
			if value, err := scan(ctx); err == nil || errors.Is(err, errScanLimit) || hasLookupFailed.Load() {
				return result{value, err}
			}
		}
		return result{err: ctx.Err()}
	}
	startScan := sync.OnceFunc(func() { go func() { results <- repeatScan() }() })
	go func() {
		value, err := lookUp(transport.WithOutageHandler(ctx, startScan))
		results <- result{value, err}
	}()
	first := <-results
	if first.err != nil && ctx.Err() == nil {
		hasLookupFailed.Store(true)
		startScan()
		if second := <-results; !errors.Is(second.err, errScanLimit) {
			first = second
		}
	}
	return first.value, first.err
}
