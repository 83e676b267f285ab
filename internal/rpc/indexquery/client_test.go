package indexquery

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

const fakeHead = 10

// answerHistory serves a history of fakeHead changes, three to a page.
func answerHistory(body []byte) ([]byte, error) {
	var request HistoryRequest
	if err := codec.Decode(body, &request); err != nil {
		return nil, err
	}
	if request.Follow {
		request.To = fakeHead
	}
	if request.To > fakeHead {
		return nil, apierror.New(apierror.PositionNotPublished, "position %d", request.To)
	}
	page, step := HistoryPage{Next: min(request.From, fakeHead+1)}, uint64(1)
	if request.NewestFirst {
		page.Next, step = request.To, -step
	}
	for ; page.Next >= request.From && page.Next <= request.To && len(page.Changes) < 3 && (request.Limit == 0 || len(page.Changes) < int(request.Limit)); page.Next += step {
		page.Changes = append(page.Changes, change.Published{Receipt: change.Receipt{Outcome: change.Outcome{Position: page.Next}}})
	}
	return codec.Append(nil, &page), nil
}

func collectPositions(t *testing.T, client *Client, query HistoryQuery) (positions []uint64) {
	for published, err := range client.ListHistory(t.Context(), query) {
		require.NoError(t, err)
		positions = append(positions, published.Position)
	}
	return positions
}

func TestHistoryIteratorsFollowTheCursor(t *testing.T) {
	client := newClient(func(_ context.Context, _ string, body []byte) ([]byte, error) { return answerHistory(body) })
	require.Equal(t, []uint64{1, 2, 3, 4}, collectPositions(t, client, HistoryQuery{To: 4}))
	require.Equal(t, []uint64{4, 3, 2, 1}, collectPositions(t, client, HistoryQuery{To: 4, NewestFirst: true}))
	require.Equal(t, []uint64{9, 8, 7, 6}, collectPositions(t, client, HistoryQuery{To: 9, NewestFirst: true, Limit: 4}))
	require.Empty(t, collectPositions(t, client, HistoryQuery{From: 5, To: 4}))
	_, err := client.GetChange(t.Context(), 0)
	require.ErrorIs(t, err, apierror.NotFound)
	_, err = client.GetChange(t.Context(), fakeHead+1)
	require.ErrorIs(t, err, apierror.PositionNotPublished)

	var events []uint64 // a progress marker appears as 100 plus its position
	for event, err := range client.Follow(t.Context(), 6, Filter{}) {
		require.NoError(t, err)
		if event.Change != nil {
			events = append(events, event.Change.Position)
		} else if events = append(events, 100+event.Progress); event.Progress == fakeHead {
			break
		}
	}
	require.Equal(t, []uint64{6, 7, 8, 108, 9, 10, 110}, events)
}

func TestStreamResumesExactlyOnAnotherIndexer(t *testing.T) {
	faults := map[string]func(http.ResponseWriter, *http.Request, []byte){
		"pause before the answer": func(_ http.ResponseWriter, request *http.Request, _ []byte) { <-request.Context().Done() },
		"pause in the answer": func(writer http.ResponseWriter, request *http.Request, answer []byte) {
			_, _ = writer.Write(answer[:len(answer)/2])
			writer.(http.Flusher).Flush()
			<-request.Context().Done()
		},
		"crash in the answer": func(writer http.ResponseWriter, _ *http.Request, answer []byte) {
			_, _ = writer.Write(answer[:len(answer)/2])
		},
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			var requestCount atomic.Int32
			var faulty atomic.Uint32 // the indexer that gets the second request fails from then on
			view := &cluster.View{}
			for id := uint32(1); id <= 2; id++ {
				server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
					body, _ := io.ReadAll(request.Body)
					answer, err := answerHistory(body)
					assert.NoError(t, err)
					writer.Header().Set("Content-Length", strconv.Itoa(len(answer)))
					if requestCount.Add(1) == 2 {
						faulty.Store(id)
					}
					if faulty.Load() == id {
						fault(writer, request, answer)
					} else {
						_, _ = writer.Write(answer)
					}
				}))
				defer server.Close()
				view.Nodes = append(view.Nodes, cluster.Node{ID: cluster.NodeID(id), Role: cluster.Indexer, Address: strings.TrimPrefix(server.URL, "http://")})
			}
			dialer := transport.NewDialer(cluster.NewViewHolder(view), 0, nil)
			defer dialer.Close()
			require.Equal(t, []uint64{1, 2, 3, 4, 5, 6, 7, 8, 9, 10}, collectPositions(t, NewClient(dialer), HistoryQuery{To: fakeHead}))
		})
	}
}

func FuzzDecodeRoundTrip(f *testing.F) {
	f.Add(codec.Append(nil, &EntriesRequest{Paths: []string{"a"}}))
	f.Add(codec.Append(nil, &HistoryRequest{Follow: true}))
	f.Add(codec.Append(nil, &HistoryPage{Changes: make([]change.Published, 1)}))
	f.Fuzz(func(t *testing.T, data []byte) {
		values := []codec.Value{
			&At{}, &EntriesRequest{}, &ListRequest{}, &DiffRequest{}, &HistoryRequest{}, &ChangeQuery{},
			&Entries{}, &ListPage{}, &DiffPage{}, &HistoryPage{}, &Statistics{},
		}
		for _, value := range values {
			if codec.Decode(data, value) == nil {
				encoded := codec.Append(nil, value)
				require.NoError(t, codec.Decode(encoded, value))
				require.Equal(t, encoded, codec.Append(nil, value))
			}
		}
	})
}
