package reader

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/content"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/testutil/calltest"
)

func TestStreamChargesTheStoredParts(t *testing.T) {
	_, reader := newFakeGroup(t)
	file := protocol.StoredFile{Entry: change.Entry{Path: "a"}, Parts: []content.Part{{Data: make([]byte, maxBatchBytes)}}}
	listedCount := 0
	listFiles := func(yield func(protocol.StoredFile, error) bool) {
		for yield(file, nil) {
			listedCount++
		}
	}
	for _, err := range reader.streamFiles(t.Context(), func(context.Context) storedFiles { return listFiles }) {
		require.NoError(t, err)
		break
	}
	require.LessOrEqual(t, listedCount, maxQueuedBatches+3)
}

func TestStreamTimeoutCoversEveryCall(t *testing.T) {
	node := calltest.StartNode(t)
	transport.HandleCall(node.Calls, protocol.ReadFilesCall, auth.Reader, func(context.Context, *protocol.ReadFiles) (*protocol.Files, error) {
		return nil, apierror.New(apierror.Unavailable, "injected failure")
	})
	var totalWait atomic.Int64
	transport.HandleCall(node.Calls, protocol.ReadStateCall, auth.Reader,
		func(_ context.Context, request *protocol.ReadState) (*protocol.State, error) {
			totalWait.Add(int64(request.At.Wait))
			return nil, apierror.New(apierror.PositionNotPublished, "position 1 is not published")
		})
	reader := New(calltest.NewDialer(t, cluster.Indexer, node)).WithoutCache()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var err error
	for _, err = range reader.WithStreamTimeout(0).ReadEntries(ctx, slices.Values([]change.Entry{{Path: "a", Version: 1, Size: 1}})) {
		require.NoError(t, ctx.Err())
	}
	require.ErrorIs(t, err, apierror.Unavailable)

	t.Log("a longer publish timeout still applies")
	for _, err = range reader.WithStreamTimeout(time.Minute).WithPublishTimeout(time.Hour).ListFiles(t.Context(), 1, "") {
		require.GreaterOrEqual(t, time.Duration(totalWait.Load()), time.Hour)
	}
	require.ErrorIs(t, err, apierror.PositionNotPublished)
}

func TestStreamIsUnavailableWhenItsContextEnds(t *testing.T) {
	_, reader := newFakeGroup(t)
	ctx, cancel := context.WithDeadline(t.Context(), time.Time{})
	defer cancel()
	var streamError error
	for _, streamError = range reader.ReadEntries(ctx, slices.Values([]change.Entry{{Path: "a"}})) {
		require.Error(t, streamError)
	}
	require.ErrorIs(t, streamError, apierror.Unavailable)
	require.ErrorIs(t, streamError, context.DeadlineExceeded)
}
