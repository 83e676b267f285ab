package transport

import (
	"bytes"
	"context"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/admission"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/testutil/clocktest"
)

type mockSpillBuffer struct {
	bytes.Reader
	openCount *atomic.Int64
}

func (b *mockSpillBuffer) TryAppend(data []byte) bool {
	b.Reset(bytes.Clone(data))
	b.openCount.Add(1)
	return true
}

func (b *mockSpillBuffer) Release() { b.openCount.Add(-1) }

func TestPausedReadersDoNotStopAnotherLargeRead(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		const readerCount = 6
		page := &protocol.BlockPage{Compressed: bytes.Repeat([]byte("abc"), maxUnspilledSize/2)}
		limits, principal := admission.GetDefaultLimits(), auth.Principal{Access: auth.Node}
		limits[protocol.BulkClass].ResponseBytes = 2 * len(page.Compressed)
		var openCount, callCount atomic.Int64
		server := &CallServer{Admission: admission.NewController(limits)}
		server.NewSpillBuffer = func() SpillBuffer { return &mockSpillBuffer{openCount: &openCount} }
		HandleCall(server, protocol.FollowBlocksCall, auth.Node, func(context.Context, *protocol.FollowBlocks) (*protocol.BlockPage, error) {
			callCount.Add(1)
			return page, nil
		})
		var connections []io.Reader
		for range readerCount {
			connection, destination := io.Pipe()
			session := &callSession{server: server, ctx: t.Context(), principal: principal, queue: newSendQueue(1), calls: map[uint64]*inboundCall{}}
			session.queue.attach(destination, func(err error) { t.Error(err) })
			request := &protocol.CallRequest{Call: protocol.FollowBlocksCall.ID, Body: codec.Append(nil, &protocol.FollowBlocks{})}
			require.NoError(t, session.startCall(request))
			connections = append(connections, connection)
			synctest.Wait()
		}
		require.Less(t, callCount.Load(), int64(readerCount))
		time.Sleep(readerCount * stallTimeout)
		require.EqualValues(t, readerCount, callCount.Load())

		expected := appendFrame(nil, &protocol.CallResponse{Call: protocol.FollowBlocksCall.ID, Body: codec.Append(nil, page)})
		for _, connection := range connections {
			received := make([]byte, len(expected))
			_, err := io.ReadFull(connection, received)
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected, received))
		}
		synctest.Wait()
		require.Zero(t, openCount.Load())
	})
}
