package transport_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/rpc/retry"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/testutil/calltest"
)

// callLoadingHandler calls a handler that loads content, and runs work while it is suspended.
func callLoadingHandler(t *testing.T, handleProgress func(), work func(context.Context) error) {
	node := calltest.StartNode(t)
	handle := func(ctx context.Context, _ *protocol.ReadFiles) (*protocol.Files, error) {
		return transport.RunSuspended(ctx, func(ctx context.Context) (*protocol.Files, error) { return &protocol.Files{}, work(ctx) })
	}
	transport.HandleCall(node.Calls, protocol.ReadFilesCall, auth.Reader, handle)
	ctx := transport.WithProgressHandler(newContext(t), handleProgress)
	_, _, err := transport.Call(ctx, calltest.NewDialer(t, cluster.Indexer, node), anyIndexer, protocol.ReadFilesCall, &protocol.ReadFiles{})
	require.NoError(t, err)
}

func TestProgressOfAHandlersQueueReachesTheCaller(t *testing.T) {
	t.Parallel()
	var hasProgress atomic.Bool
	callLoadingHandler(t, func() { hasProgress.Store(true) }, func(ctx context.Context) error {
		var queue transport.QueueProgress
		defer queue.ForwardProgress(ctx)()
		for !hasProgress.Load() && retry.Sleep(ctx, 10*time.Millisecond) {
			queue.RecordProgress()
		}
		return nil
	})
}

func TestProgressAfterARefusalExtendsNoTimeout(t *testing.T) {
	t.Parallel()
	var refusal sync.Once
	callLoadingHandler(t, func() { t.Error("a retry reported progress") }, func(ctx context.Context) (err error) {
		if refusal.Do(func() { err = apierror.New(apierror.Unavailable, "the last block is damaged") }); err == nil {
			defer transport.ReportComputation(ctx, 1<<30)()
			time.Sleep(1500 * time.Millisecond)
		}
		return err
	})
}
