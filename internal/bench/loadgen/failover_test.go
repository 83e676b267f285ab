package loadgen

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/clocktest"
)

func TestRequestSentWhileNoGatewayIsHealthyMovesToOneThatRecovers(t *testing.T) {
	paused, recovering := &gateway{}, &gateway{}
	pausedServer := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		recovering.markHealthy()
		<-request.Context().Done()
	}))
	defer pausedServer.Close()
	recoveringServer := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = writer.Write([]byte("7"))
	}))
	defer recoveringServer.Close()
	paused.url, recovering.url = pausedServer.URL, recoveringServer.URL
	paused.markHealthy()()
	recovering.markHealthy()()

	opened := &httpConnection{pool: &gatewayPool{gateways: []*gateway{paused, recovering}}, transport: http.DefaultTransport}
	var response int
	require.NoError(t, opened.getResource(t.Context(), "/", decodeJSONInto(&response)))
	require.Equal(t, 7, response)
}

// delayedTransport responds to each request after latency.
type delayedTransport struct{ latency atomic.Int64 }

func (d *delayedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	select {
	case <-time.After(time.Duration(d.latency.Load())):
		return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
	case <-request.Context().Done():
		return nil, request.Context().Err()
	}
}

func TestProbeTimeoutFollowsTheLatencyOfTheGateway(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		target := &gateway{url: "delayed://gateway", probeTimeout: probeTimeouts[ProfileBasic]}
		var delayed delayedTransport
		probeTransport := &http.Transport{}
		probeTransport.RegisterProtocol("delayed", &delayed)
		runWithLatency := func(latency, duration time.Duration) (isHealthyThroughout bool) {
			healthContext := *target.healthContext.Load()
			delayed.latency.Store(int64(latency))
			time.Sleep(duration)
			return healthContext.Err() == nil
		}
		go target.runProbes(t.Context(), probeTransport, target.markHealthy())
		t.Cleanup(func() { time.Sleep(time.Second) }) // until the probes have ended

		runWithLatency(150*time.Millisecond, 2*time.Second)
		require.True(t, runWithLatency(150*time.Millisecond, time.Minute), "a gateway that responds steadily has not failed")
		require.True(t, runWithLatency(time.Millisecond, 10*time.Second))
		require.False(t, runWithLatency(time.Hour, 201*time.Millisecond), "a pause is detected as soon as before the slow period")
	})
}
