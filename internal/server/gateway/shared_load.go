package gateway

import (
	"context"
	"errors"

	"github.com/civet-labs/cutlog/internal/access/reader"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/rpc/retry"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/server/gateway/spool"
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
