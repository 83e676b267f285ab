package transport_test

import (
	"bytes"
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/admission"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/testutil/calltest"
)

func TestSteadyCallerConnectsToTheWholeGroup(t *testing.T) {
	first, second := startNode(t, echoName), startNode(t, echoName)
	dialer, ctx := calltest.NewDialer(t, cluster.Indexer, first, second), newContext(t)
	for first.ConnectionCount.Load() == 0 || second.ConnectionCount.Load() == 0 {
		if requireEchoes(t, dialer, 1, 1); !assert.NoError(t, ctx.Err()) {
			return
		}
	}
}

func TestLaggingNodeRespondsOnlyWithoutAnAlternative(t *testing.T) {
	respondWhileLagging := func(ctx context.Context, request *protocol.ControlRequest) (*protocol.Tag, error) {
		if transport.HasAlternative(ctx) {
			return nil, apierror.New(apierror.Unavailable, "it lags")
		}
		return &protocol.Tag{Name: "lagging"}, nil
	}
	refuse := func(context.Context, *protocol.ControlRequest) (*protocol.Tag, error) {
		return nil, apierror.New(apierror.Unavailable, "not ready")
	}
	laggingFirst := transport.Target{ListNodes: anyIndexer.ListNodes, IsOrdered: true}
	for _, other := range []tagHandler{respondWhileLagging, refuse, waitForCancellation} {
		dialer := calltest.NewDialer(t, cluster.Indexer, startNode(t, respondWhileLagging), startNode(t, other))
		tag, _, err := transport.Call(newContext(t), dialer, laggingFirst, pointCall, &protocol.ControlRequest{})
		require.NoError(t, err)
		require.Equal(t, "lagging", tag.Name)
	}
	dialer, ctx := calltest.NewDialer(t, cluster.Indexer, startNode(t, respondWhileLagging), startNode(t, echoName)), newContext(t)
	// The retry of the lagging node can overtake a current one that is slow.
	for name := ""; name != "current"; {
		tag, _, err := transport.Call(ctx, dialer, laggingFirst, pointCall, &protocol.ControlRequest{Name: "current"})
		require.NoError(t, err)
		name = tag.Name
	}
}

func TestReusedResponseBuffersKeepResponsesApart(t *testing.T) {
	call := protocol.Call[protocol.ControlRequest, protocol.SlotChunk]{ID: 254, Name: "Repeat", GetProfile: pointCall.GetProfile}
	node := calltest.StartNode(t)
	transport.HandleCall(node.Calls, call, auth.Reader, func(_ context.Context, query *protocol.ControlRequest) (*protocol.SlotChunk, error) {
		return &protocol.SlotChunk{Data: bytes.Repeat([]byte(query.Name), 3000)}, nil
	})
	dialer, ctx := calltest.NewDialer(t, cluster.Indexer, node), newContext(t)
	var callers sync.WaitGroup
	for name := range strings.SplitSeq("abcdefgh", "") {
		callers.Go(func() {
			for range 100 {
				chunk, _, err := transport.Call(ctx, dialer, anyIndexer, call, &protocol.ControlRequest{Name: name})
				if assert.NoError(t, err) {
					assert.Equal(t, strings.Repeat(name, 3000), string(chunk.Data))
				}
			}
		})
	}
	callers.Wait()
}

func TestResponsesMoveCallsFromAMemberThatSheds(t *testing.T) {
	nodes := []*calltest.Node{startNode(t, echoName), startNode(t, echoName)}
	dialer, ctx := calltest.NewDialer(t, cluster.Indexer, nodes...), newContext(t)
	for _, shedding := range []cluster.NodeID{1, 2, 1} {
		for _, node := range nodes {
			node.Calls.SetGroupLoad([]protocol.MemberLoad{{Node: shedding, ShedPercent: 100, QueueDelay: time.Hour}, {Node: 3 - shedding}})
		}
		// Without the loads, calls to two idle nodes alternate at random.
		for avoidedCount := 0; avoidedCount < 200; {
			_, node, err := transport.Call(ctx, dialer, anyIndexer, pointCall, &protocol.ControlRequest{})
			require.NoError(t, err)
			if avoidedCount++; node == shedding {
				avoidedCount = 0
			}
		}
	}
}

func TestOnlyAConcurrentClientsReadsYieldToNewerOnes(t *testing.T) {
	call := protocol.Call[protocol.ControlRequest, protocol.Tag]{
		ID: 253, Name: "Yielding", GetProfile: func(*protocol.ControlRequest) protocol.Profile {
			return protocol.Profile{Class: protocol.PointClass, MayYieldToNewer: true}
		},
	}
	node, ctx := calltest.StartNode(t), newContext(t)
	limits := admission.GetDefaultLimits()
	limits[protocol.PointClass].PermitCount = 1
	node.Calls.Admission = admission.NewController(limits)
	started, proceed := make(chan string), make(chan struct{})
	transport.HandleCall(node.Calls, call, auth.Reader, func(_ context.Context, query *protocol.ControlRequest) (*protocol.Tag, error) {
		started <- query.Name
		<-proceed
		return new(protocol.Tag), nil
	})
	dialer := calltest.NewDialer(t, cluster.Indexer, node)
	// runOverlappingReads returns the order of three reads, of which the second waits for long before the third starts.
	runOverlappingReads := func() (order string) {
		var callers sync.WaitGroup
		defer callers.Wait()
		for index, name := range []string{"a", "b", "c"} {
			callers.Go(func() {
				_, _, err := transport.Call(ctx, dialer, anyIndexer, call, &protocol.ControlRequest{Name: name})
				assert.NoError(t, err)
			})
			waitUntil(t, func() bool { return getLoad(node).RunningCount+getLoad(node).QueuedCount == index+1 })
			if index == 1 {
				time.Sleep(600 * time.Millisecond)
			}
		}
		for range 3 {
			order += <-started
			proceed <- struct{}{}
		}
		return order
	}
	require.Equal(t, "abc", runOverlappingReads())
	require.Equal(t, "acb", runOverlappingReads(), "the earlier reads have overlapped")
}
