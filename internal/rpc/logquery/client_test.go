package logquery

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/testutil/calltest"
)

type contentHandler = func(context.Context, *protocol.ContentRequest) (*protocol.ContentItems, error)

// mockReplica returns a handler whose status for each locator is that of decide.
func mockReplica(decide func(change.Locator) protocol.ContentStatus) contentHandler {
	return func(_ context.Context, request *protocol.ContentRequest) (*protocol.ContentItems, error) {
		if len(request.Locators) > protocol.MaxContentItems || request.CountBytes() > protocol.MaxContentBytes {
			return nil, apierror.New(apierror.LimitExceeded, "bad request")
		}
		var response protocol.ContentItems
		for _, locator := range request.Locators {
			response.Items = append(response.Items, protocol.ContentItem{Status: decide(locator), Data: makeContent(locator)})
		}
		return &response, nil
	}
}

func holdAll(change.Locator) protocol.ContentStatus  { return protocol.ContentFound }
func holdNone(change.Locator) protocol.ContentStatus { return protocol.ContentUnknown }

func hang(ctx context.Context, _ *protocol.ContentRequest) (*protocol.ContentItems, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func makeContent(locator change.Locator) []byte {
	content := make([]byte, locator.Length)
	for index := range content {
		content[index] = byte((int(locator.Sequence) + int(locator.Shard+locator.Offset) + index) % 251)
	}
	return content
}

// startClient returns a client of one shard for each three handlers.
func startClient(t *testing.T, handlers ...contentHandler) *Client {
	nodes := make([]*calltest.Node, len(handlers))
	for index, handler := range handlers {
		nodes[index] = calltest.StartNode(t)
		transport.HandleCall(nodes[index].Calls, protocol.ReadContent, auth.Reader, handler)
	}
	return NewClient(calltest.NewDialer(t, cluster.LogServer, nodes...))
}

func makeLocators(count, shardCount int) []change.Locator {
	locators := make([]change.Locator, count)
	for index := range locators {
		locators[index] = change.Locator{
			Shard: uint32(index%shardCount + 1), Segment: 1, Sequence: uint64(count - index), Length: uint32(index % 50),
		}
	}
	return locators
}

func requireContents(t *testing.T, client *Client, locators []change.Locator) {
	contents, err := client.ReadContent(t.Context(), locators)
	require.NoError(t, err)
	for index, locator := range locators {
		require.Equal(t, string(makeContent(locator)), string(contents[index]))
	}
}

func failWith(code apierror.Code) contentHandler {
	return func(context.Context, *protocol.ContentRequest) (*protocol.ContentItems, error) {
		return nil, apierror.New(code, "mock failure")
	}
}

func TestEachItemComesFromAReplicaThatHasIt(t *testing.T) {
	var handlers []contentHandler
	for index := range uint64(6) {
		handlers = append(handlers, mockReplica(func(locator change.Locator) protocol.ContentStatus {
			if locator.Sequence%3 == index%3 && locator.Shard == uint32(index/3+1) {
				return protocol.ContentFound
			}
			return protocol.ContentUnknown
		}))
	}
	requireContents(t, startClient(t, handlers...), makeLocators(10_000, 2))
}

func TestHangingAndFailingReplicasAreBypassed(t *testing.T) {
	client := startClient(t, hang, failWith(apierror.Overloaded), mockReplica(holdAll))
	for range 3 {
		requireContents(t, client, makeLocators(20, 1))
	}
}

func TestErrorsNameTheirCause(t *testing.T) {
	for code, handler := range map[apierror.Code]contentHandler{
		apierror.NotFound:         mockReplica(func(change.Locator) protocol.ContentStatus { return protocol.ContentAbsent }),
		apierror.Unavailable:      mockReplica(holdNone),
		apierror.PermissionDenied: failWith(apierror.PermissionDenied),
	} {
		client := startClient(t, handler, handler, handler)
		_, err := client.ReadContent(t.Context(), makeLocators(2, 1))
		assert.ErrorIs(t, err, code)
	}
}

func TestRecordOfNoReplicaOrOfNoShardHasNoCopy(t *testing.T) {
	replica := mockReplica(holdNone)
	client := startClient(t, replica, replica, replica)
	for _, shard := range []uint32{1, 9} {
		_, err := client.ReadContent(t.Context(), []change.Locator{{Shard: shard, Length: 1}})
		require.ErrorIs(t, err, ErrNoCopy)
	}
}

func TestTwoReplicasThatLackAnItemDoNotEndTheRead(t *testing.T) {
	client := startClient(t, mockReplica(holdNone), mockReplica(holdNone), hang)
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	_, err := client.ReadContent(ctx, makeLocators(2, 1))
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.NotErrorIs(t, err, ErrNoCopy)
	require.ErrorIs(t, err, apierror.Unavailable)
}

func TestLargeItemsAreReadInRanges(t *testing.T) {
	var locators []change.Locator
	for index, length := range []uint32{3 << 20, 1 << 20, 1, 2<<20 + 1, 0, 5} {
		locators = append(locators, change.Locator{Shard: 1, Sequence: uint64(index), Offset: 7, Length: length})
	}
	replica := mockReplica(holdAll)
	requireContents(t, startClient(t, replica, replica, replica), locators)
}

func TestEveryReplicaIsAskedForATrimmedRecord(t *testing.T) {
	trimmed := mockReplica(func(change.Locator) protocol.ContentStatus { return protocol.ContentTrimmed })
	ctx, locators := WithEveryReplica(t.Context()), makeLocators(20, 1)[1:]
	for holder := range cluster.ReplicaCount {
		handlers := []contentHandler{trimmed, trimmed, trimmed}
		handlers[holder] = mockReplica(holdAll)
		contents, err := startClient(t, handlers...).ReadContent(ctx, locators)
		require.NoError(t, err)
		require.Equal(t, makeContent(locators[3]), contents[3])
	}
	_, err := startClient(t, trimmed, mockReplica(holdNone), mockReplica(holdNone)).ReadContent(ctx, locators)
	require.ErrorIs(t, err, ErrTrimmed)
}
