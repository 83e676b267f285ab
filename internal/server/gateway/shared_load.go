package gateway

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/civet-labs/cutlog/internal/access/reader"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/rpc/retry"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/server/spool"
)

const (
	abandonedLoadInterval = 100 * time.Millisecond
	// abandonedItemRetention covers a client's attempts on two other gateways.
	abandonedItemRetention = 30 * time.Second
)

var errLoadPreempted = apierror.New(apierror.Unavailable, "no node that has the requested data responds")

type fetchFunc func(context.Context) ([]byte, error)

// openSharedItem returns the spool's copy of the result of fetch, which has about size bytes and needs memoryFactor times as much memory.
func (c *call) openSharedItem(key any, size, memoryFactor int64, fetch fetchFunc) (*spool.Reader, error) {
	load := func(ctx context.Context, output *spool.Buffer) error {
		if err := output.WaitForSpace(ctx, size); err != nil {
			return err
		}
		for delays := retry.NewNetworkBackoff(); ; {
			err := c.attemptLoad(ctx, output, memoryFactor*size, fetch)
			if !errors.Is(err, errLoadPreempted) || !retry.Sleep(ctx, delays.NextBackOff()) {
				return err
			}
		}
	}
	return c.spool.OpenShared(c.request.Context(), key, c.timeout+reader.QueryGrace, load)
}

// openSharedFile is openSharedItem, but a fetch that has begun outlives its request
// while no other load needs its memory. So a client that times out and retries joins it.
func (c *call) openSharedFile(key any, size int64, fetch fetchFunc) (*spool.Reader, error) {
	const memoryFactor = 2
	type result struct {
		item *spool.Reader
		err  error
	}
	requestContext, detached, results := c.request.Context(), *c, make(chan result)
	ctx, cancel := context.WithCancel(context.WithoutCancel(requestContext))
	detached.request = c.request.WithContext(ctx)
	var isFetching atomic.Bool
	context.AfterFunc(requestContext, func() {
		defer cancel()
		for isFetching.Load() && !c.loads.selectTier(memoryFactor*size).hasWaiters() {
			time.Sleep(abandonedLoadInterval)
		}
	})
	go func() {
		item, err := detached.openSharedItem(key, size, memoryFactor, func(ctx context.Context) ([]byte, error) {
			isFetching.Store(true)
			defer isFetching.Store(false)
			return fetch(ctx)
		})
		select {
		case results <- result{item, err}:
		case <-requestContext.Done():
			if err == nil {
				time.AfterFunc(abandonedItemRetention, item.Release)
			}
		}
	}()
	select {
	case opened := <-results:
		return opened.item, opened.err
	case <-requestContext.Done():
		return nil, context.Cause(requestContext)
	}
}

// encodeLoadedLine is encodeLine for a fetchFunc. The encoding of a large value counts as progress for the loads that wait for it.
func encodeLoadedLine(ctx context.Context, value any, estimatedBytes int) ([]byte, error) {
	defer transport.ReportComputation(ctx, uint64(estimatedBytes))()
	return encodeLine(value)
}

// attemptLoad returns errLoadPreempted if the nodes that fetch needs are down while other loads wait for its reservation.
func (m *memory) attemptLoad(ctx context.Context, output *spool.Buffer, byteCount int64, fetch fetchFunc) error {
	source, progress := m.loads.selectTier(byteCount), output.Progress
	progress.SetQueue(&source.progress)
	reserved, err := source.reserve(ctx, byteCount)
	if progress.SetQueue(nil); err != nil {
		return err
	}
	defer reserved.release()
	recordProgress := func() {
		progress.RecordProgress()
		source.progress.RecordProgress()
	}
	fetchContext, cancel := context.WithCancel(transport.WithProgressHandler(ctx, recordProgress))
	defer cancel()
	data, err := fetch(transport.WithOutageHandler(fetchContext, func() {
		if source.hasWaiters() {
			cancel()
		}
	}))
	if err != nil && fetchContext.Err() != nil && ctx.Err() == nil {
		return errLoadPreempted
	} else if err != nil {
		return err
	}
	recordProgress()
	return output.Append(data)
}
