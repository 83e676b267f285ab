package loadgen

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"path"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/apierror"
)

func TestBacklogOfHTTPSavesCompletesOnABoundedPool(t *testing.T) {
	const saveCount = 300
	var saved [saveCount + 1]chan struct{}
	for index := range saved {
		saved[index] = make(chan struct{})
	}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		sequence, _ := strconv.Atoi(path.Base(request.URL.Path))
		<-saved[sequence-1]
		close(saved[sequence])
		fmt.Fprintf(writer, `{"status":"applied","sequence":%d,"position":%[1]d}`, sequence)
	}))
	var connectionCount atomic.Int32
	server.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		if connectionCount.Add(1) == maxHTTPConnections {
			close(saved[0])
		}
		return ctx
	}
	server.Start()
	defer server.Close()
	pool, err := newGatewayPool(client.Config{Servers: []string{server.URL}}, time.Second)
	require.NoError(t, err)
	defer pool.close()

	writer := &httpWriter{connection: (&connections{gateways: pool}).openHTTPConnection(connectionOptions{}), name: "agent", NextSequence: 1}
	results := make(chan error, saveCount)
	for range saveCount {
		_, err := writer.submit(t.Context(), new(request), func(_ client.Receipt, err error) { results <- err })
		require.NoError(t, err)
	}
	for range saveCount {
		require.NoError(t, <-results)
	}
	require.EqualValues(t, maxHTTPConnections, connectionCount.Load())
}

// gapTransport ends the run, and responds with sequence_gap.
type gapTransport struct{ endRun context.CancelFunc }

func (g gapTransport) RoundTrip(*http.Request) (*http.Response, error) {
	g.endRun()
	response := httptest.NewRecorder()
	apierror.WriteResponse(response, apierror.New(apierror.SequenceGap, "got sequence 2, expected 1"))
	return response.Result(), nil
}

func TestGapAtTheEndOfARunIsNotARefusal(t *testing.T) {
	ctx, endRun := context.WithCancel(t.Context())
	target := new(gateway)
	defer target.markHealthy()()
	opened := &httpConnection{pool: &gatewayPool{gateways: []*gateway{target}}, transport: gapTransport{endRun}}
	_, err := opened.sendWithRetries(ctx, httpCall{method: http.MethodPut, path: "/"})
	require.Equal(t, apierror.Unavailable, apierror.From(err).Code)
}
