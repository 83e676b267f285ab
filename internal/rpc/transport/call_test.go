package transport_test

import (
	"context"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/admission"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/rpc/retry"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/testutil/calltest"
)

type tagHandler = func(context.Context, *protocol.ControlRequest) (*protocol.Tag, error)

var (
	anyIndexer = transport.TargetRole(cluster.Indexer)
	pointCall  = protocol.Call[protocol.ControlRequest, protocol.Tag]{
		ID: 255, Name: "Test",
		GetProfile: func(*protocol.ControlRequest) protocol.Profile { return protocol.Profile{Class: protocol.PointClass} },
	}
)

func newContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx
}

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, time.Minute, time.Millisecond)
}

func startNode(t *testing.T, handle tagHandler) *calltest.Node {
	node := calltest.StartNode(t)
	transport.HandleCall(node.Calls, pointCall, auth.Reader, handle)
	return node
}

func echoName(_ context.Context, request *protocol.ControlRequest) (*protocol.Tag, error) {
	return &protocol.Tag{Name: request.Name}, nil
}

func waitForCancellation(ctx context.Context, _ *protocol.ControlRequest) (*protocol.Tag, error) {
	return nil, transport.Suspend(ctx, func() { <-ctx.Done() })
}

// requireEchoes makes callCount calls on each of callerCount goroutines.
func requireEchoes(t *testing.T, dialer *transport.Dialer, callerCount, callCount int) {
	ctx := newContext(t)
	var callers sync.WaitGroup
	for caller := range callerCount {
		callers.Go(func() {
			for index := range callCount {
				name := strconv.Itoa(caller*callCount + index)
				tag, _, err := transport.Call(ctx, dialer, anyIndexer, pointCall, &protocol.ControlRequest{Name: name})
				if assert.NoError(t, err) {
					assert.Equal(t, name, tag.Name)
				}
			}
		})
	}
	callers.Wait()
}

func getLoad(node *calltest.Node) admission.Statistics {
	return node.Calls.Admission.GetStatistics(protocol.PointClass)
}

func waitUntilIdle(t *testing.T, node *calltest.Node) {
	waitUntil(t, func() bool {
		load := getLoad(node)
		return load.RunningCount+load.QueuedCount+load.RequestBytes+load.ResponseBytes == 0
	})
}

func TestCallsAndMessagesShareOneConnection(t *testing.T) {
	node := startNode(t, echoName)
	dialer := calltest.NewDialer(t, cluster.Indexer, node)
	endpoint := transport.NewEndpoint(dialer, node)
	require.True(t, endpoint.Send(1, &protocol.QueryHead{}))
	requireEchoes(t, dialer, 100, 20)
	require.EqualValues(t, 1, node.ConnectionCount.Load())
	waitUntilIdle(t, node)
}

func TestCancellationReachesTheHandlerAndKeepsTheConnection(t *testing.T) {
	node := startNode(t, waitForCancellation)
	dialer := calltest.NewDialer(t, cluster.Indexer, node)
	endpoint := transport.NewEndpoint(dialer, node)
	for round := 1; round <= 3; round++ {
		ctx, cancel := context.WithCancel(t.Context())
		result := make(chan error)
		go func() {
			_, err := transport.CallNode(ctx, dialer, 1, pointCall, &protocol.ControlRequest{})
			result <- err
		}()
		waitUntil(t, func() bool { return getLoad(node).SubmittedCount == round })
		endpoint.CloseConnection(1)
		cancel()
		require.ErrorIs(t, <-result, context.Canceled)
		waitUntilIdle(t, node)
	}
	require.EqualValues(t, 1, node.ConnectionCount.Load())
}

func TestClosingTheDialerEndsItsCallsOnBothSides(t *testing.T) {
	node := startNode(t, waitForCancellation)
	dialer := calltest.NewDialer(t, cluster.Indexer, node)
	result := make(chan error)
	go func() {
		_, _, err := transport.Call(t.Context(), dialer, anyIndexer, pointCall, &protocol.ControlRequest{})
		result <- err
	}()
	waitUntil(t, func() bool { return getLoad(node).SubmittedCount == 1 })
	dialer.Close()
	require.ErrorIs(t, <-result, transport.ErrClosed)
	waitUntilIdle(t, node)
}

func TestExpiredCallNeverRuns(t *testing.T) {
	var runCount atomic.Int32
	release := make(chan struct{})
	node := startNode(t, func(ctx context.Context, request *protocol.ControlRequest) (*protocol.Tag, error) {
		_, hasDeadline := ctx.Deadline()
		assert.True(t, hasDeadline)
		runCount.Add(1)
		<-release
		return echoName(ctx, request)
	})
	dialer, permitCount := calltest.NewDialer(t, cluster.Indexer, node), admission.GetDefaultLimits()[protocol.PointClass].PermitCount
	var blockers sync.WaitGroup
	blockers.Go(func() { requireEchoes(t, dialer, permitCount, 1) })
	waitUntil(t, func() bool { return int(runCount.Load()) == permitCount })
	for getLoad(node).SubmittedCount == permitCount {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		_, _, err := transport.Call(ctx, dialer, anyIndexer, pointCall, &protocol.ControlRequest{})
		cancel()
		require.ErrorIs(t, err, context.DeadlineExceeded)
	}
	waitUntil(t, func() bool { return node.Calls.DroppedCount.Load() > 0 && getLoad(node).QueuedCount == 0 })
	_, err := transport.CallNode(newContext(t), dialer, 1, protocol.ListTags, &protocol.Empty{})
	require.ErrorContains(t, err, "does not serve")
	close(release)
	blockers.Wait()
	require.EqualValues(t, permitCount, runCount.Load())
}

func TestFailedCallsNameTheirCauseAndKeepTheConnection(t *testing.T) {
	node := startNode(t, func(_ context.Context, request *protocol.ControlRequest) (*protocol.Tag, error) {
		if request.Force {
			panic("test")
		}
		return nil, apierror.New(apierror.NotFound, "absent")
	})
	ctx, dialer := newContext(t), calltest.NewDialer(t, cluster.Indexer, node)
	_, _, err := transport.Call(ctx, dialer, anyIndexer, pointCall, &protocol.ControlRequest{})
	require.EqualError(t, err, "not_found: absent")
	require.Equal(t, 1, getLoad(node).SubmittedCount, "a definite error is not retried")
	_, err = transport.CallNode(ctx, dialer, 1, pointCall, &protocol.ControlRequest{Force: true})
	require.ErrorContains(t, err, "the handler panicked")
	_, err = transport.CallNode(ctx, dialer, 1, pointCall, &protocol.ControlRequest{Name: strings.Repeat("a", protocol.MaxRequestBytes)})
	require.ErrorIs(t, err, apierror.LimitExceeded)
	malformed := protocol.OverrideGate
	malformed.ID = pointCall.ID
	_, err = transport.CallNode(ctx, dialer, 1, malformed, &protocol.Empty{})
	require.ErrorIs(t, err, apierror.InvalidArgument)
	require.EqualValues(t, 1, node.ConnectionCount.Load())
	waitUntilIdle(t, node)
}

func TestOneNodeIsRetriedWhileAnotherHangs(t *testing.T) {
	var attemptCount atomic.Int32
	hanging := startNode(t, waitForCancellation)
	failing := startNode(t, func(ctx context.Context, request *protocol.ControlRequest) (*protocol.Tag, error) {
		if attemptCount.Add(1) < 3 {
			return nil, apierror.New(apierror.Unavailable, "not ready")
		}
		return echoName(ctx, request)
	})
	requireEchoes(t, calltest.NewDialer(t, cluster.Indexer, hanging, failing), 1, 1)
	waitUntilIdle(t, hanging)
}

// At the pace of probes alone, the calls of these failovers would exceed their timeout.
func TestFailoverIsNotLimitedByTheBudget(t *testing.T) {
	for _, fault := range []string{"pause", "kill"} {
		var faultyIndex atomic.Int32
		faultyIndex.Store(-1)
		var nodes []*calltest.Node
		for index := range int32(2) {
			nodes = append(nodes, startNode(t, func(ctx context.Context, request *protocol.ControlRequest) (*protocol.Tag, error) {
				if faultyIndex.Load() == index {
					return waitForCancellation(ctx, request)
				}
				return echoName(ctx, request)
			}))
		}
		dialer := calltest.NewDialer(t, cluster.Indexer, nodes...)
		_, preferred, err := transport.Call(newContext(t), dialer, anyIndexer, pointCall, &protocol.ControlRequest{})
		require.NoError(t, err)
		if faultyIndex.Store(int32(preferred - 1)); fault == "kill" {
			nodes[preferred-1].Kill()
		}
		requireEchoes(t, dialer, 900, 1)
	}
}

// countAllowedAttempts returns the most attempts that callCount calls may have made since start.
func countAllowedAttempts(callCount int, start time.Time) int {
	const burstCount = 10
	return callCount + callCount/10 + burstCount + 1 + int(time.Since(start)/retry.ProbeInterval)
}

func TestRetriesOfRefusedCallsStayWithinTheBudget(t *testing.T) {
	refuse := func(context.Context, *protocol.ControlRequest) (*protocol.Tag, error) {
		return nil, admission.ErrOverloaded
	}
	first, second := startNode(t, refuse), startNode(t, refuse)
	dialer, start := calltest.NewDialer(t, cluster.Indexer, first, second), time.Now()
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	const callCount = 200
	var callers sync.WaitGroup
	for range callCount {
		callers.Go(func() {
			_, _, err := transport.Call(ctx, dialer, anyIndexer, pointCall, &protocol.ControlRequest{})
			assert.ErrorIs(t, err, context.DeadlineExceeded)
		})
	}
	callers.Wait()
	require.LessOrEqual(t, getLoad(first).SubmittedCount+getLoad(second).SubmittedCount, countAllowedAttempts(callCount, start))
}

func TestSlowNodesCauseFewHedgesAndNoReconnections(t *testing.T) {
	var nodes []*calltest.Node
	for range 3 {
		var processor sync.Mutex
		nodes = append(nodes, startNode(t, func(ctx context.Context, request *protocol.ControlRequest) (*protocol.Tag, error) {
			processor.Lock()
			defer processor.Unlock()
			time.Sleep(500 * time.Microsecond)
			return echoName(ctx, request)
		}))
	}
	const callerCount, callCount = 300, 6
	start, attemptCount := time.Now(), 0
	requireEchoes(t, calltest.NewDialer(t, cluster.Indexer, nodes...), callerCount, callCount)
	for _, node := range nodes {
		attemptCount += getLoad(node).SubmittedCount - int(node.Calls.DroppedCount.Load())
		require.LessOrEqual(t, node.ConnectionCount.Load(), int32(1))
	}
	require.LessOrEqual(t, attemptCount, countAllowedAttempts(callerCount*callCount, start))
}
