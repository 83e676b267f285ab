package logquery

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

// mockReplica decides each answer. Status 0 makes it hang, with the earlier answers sent.
type mockReplica func(locator change.Locator) Status

func holdAll(change.Locator) Status  { return StatusFound }
func holdNone(change.Locator) Status { return StatusUnknown }
func hang(change.Locator) Status     { return 0 }

func makeContent(locator change.Locator) []byte {
	return bytes.Repeat([]byte{byte(locator.Sequence + uint64(locator.Shard))}, int(locator.Length))
}

func (m mockReplica) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	var decoded Request
	if err := codec.Decode(body, &decoded); err != nil || len(decoded.Locators) > MaxRequestItems {
		apierror.WriteResponse(writer, apierror.New(apierror.InvalidArgument, "bad request"))
		return
	}
	for _, locator := range decoded.Locators {
		status := m(locator)
		if status == 0 {
			writer.(http.Flusher).Flush()
			<-request.Context().Done()
			return
		}
		answer := AppendAnswerPrefix(nil, status, int(locator.Length))
		if status == StatusFound {
			answer = append(answer, makeContent(locator)...)
		}
		_, _ = writer.Write(answer)
	}
}

// startClient returns a client of one shard for each three handlers.
func startClient(t *testing.T, handlers ...http.Handler) *Client {
	view := &cluster.View{}
	for index, handler := range handlers {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		id := cluster.NodeID(index + 1)
		view.Nodes = append(view.Nodes, cluster.Node{ID: id, Address: server.Listener.Addr().String()})
		if index%3 == 0 {
			view.Shards = append(view.Shards, cluster.Shard{ID: uint32(index/3 + 1), Members: [3]cluster.NodeID{id, id + 1, id + 2}})
		}
	}
	dialer := transport.NewDialer(cluster.NewViewHolder(view), 0, nil)
	t.Cleanup(dialer.Close)
	return NewClient(dialer)
}

func makeLocators(count, shardCount int) []change.Locator {
	locators := make([]change.Locator, count)
	for index := range locators {
		locators[index] = change.Locator{Shard: uint32(index%shardCount + 1), Segment: 1, Sequence: uint64(count - index), Length: uint32(index % 50)}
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

func failWith(code apierror.Code) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		apierror.WriteResponse(writer, apierror.New(code, "mock failure"))
	})
}

func TestEachItemComesFromAReplicaThatHasIt(t *testing.T) {
	var handlers []http.Handler
	for index := range uint64(6) {
		handlers = append(handlers, mockReplica(func(locator change.Locator) Status {
			if locator.Sequence%3 == index%3 && locator.Shard == uint32(index/3+1) {
				return StatusFound
			}
			return StatusUnknown
		}))
	}
	requireContents(t, startClient(t, handlers...), makeLocators(10_000, 2))
}

func TestHangingAndFailingReplicasAreBypassed(t *testing.T) {
	hangMidway := mockReplica(func(locator change.Locator) Status {
		if locator.Sequence > 5 {
			return 0
		}
		return StatusFound
	})
	client := startClient(t, hangMidway, failWith(apierror.Overloaded), mockReplica(holdAll))
	for range 3 {
		requireContents(t, client, makeLocators(20, 1))
	}
}

func TestErrorsNameTheirCause(t *testing.T) {
	for code, handler := range map[apierror.Code]http.Handler{
		apierror.NotFound:         mockReplica(func(change.Locator) Status { return StatusAbsent }),
		apierror.Unavailable:      mockReplica(holdNone),
		apierror.PermissionDenied: failWith(apierror.PermissionDenied),
	} {
		client := startClient(t, handler, handler, handler)
		_, err := client.ReadContent(t.Context(), makeLocators(2, 1))
		assert.ErrorIs(t, err, code)
	}
}

func TestTwoReplicasThatLackAnItemDoNotEndTheRead(t *testing.T) {
	client := startClient(t, mockReplica(holdNone), mockReplica(holdNone), mockReplica(hang))
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	_, err := client.ReadContent(ctx, makeLocators(2, 1))
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.ErrorIs(t, err, apierror.Unavailable)
}

func TestBatchesAreBoundedByBytes(t *testing.T) {
	var locators []change.Locator
	for index, length := range []uint32{3 << 20, 1 << 20, 1, 100 << 20, 0, 5} {
		locators = append(locators, change.Locator{Shard: 1, Sequence: uint64(index), Length: length})
	}
	batches, shardCount := splitBatches(append(locators, change.Locator{Shard: 2, Length: 1}))
	require.Equal(t, [][]int{{0, 1}, {6}, {2}, {3}, {5}}, batches)
	require.Equal(t, 2, shardCount)
}

func FuzzReadAnswer(f *testing.F) {
	f.Add(append(AppendAnswerPrefix(nil, StatusFound, 3), 1, 2, 3))
	f.Add(AppendAnswerPrefix(nil, StatusUnknown, 0))
	f.Fuzz(func(t *testing.T, data []byte) {
		if answer, err := readAnswer(bytes.NewReader(data), uint32(max(len(data)-len(AppendAnswerPrefix(nil, StatusFound, 0)), 1))); err == nil {
			encoded := slices.Concat(AppendAnswerPrefix(nil, answer.status, len(answer.data)), answer.data)
			require.True(t, bytes.HasPrefix(data, encoded), fmt.Sprint(answer))
		}
	})
}
