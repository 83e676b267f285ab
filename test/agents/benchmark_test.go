package agents

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// BenchmarkManyAgents times the commands while 50,000 agents have open segments, and again once those are closed.
func BenchmarkManyAgents(b *testing.B) {
	const agentCount = 50_000
	c := testcluster.Start(b)
	store := c.Dial()
	var group errgroup.Group
	group.SetLimit(256)
	for index := range agentCount {
		group.Go(func() error {
			name := fmt.Sprint("night-", index)
			agent, err := store.OpenAgent(b.Context(), name)
			if err == nil {
				_, err = agent.Save(b.Context(), newCreation(name, "x"))
			}
			return err
		})
	}
	require.NoError(b, group.Wait())
	timeCommand := func(expectedAgentCount int, arguments ...string) {
		startTime := time.Now()
		output := c.Run(append([]string{"agent", "--timeout", "1m"}, arguments...)...)
		fmt.Printf("agent %s: %d ms\n", strings.Join(arguments, " "), time.Since(startTime).Milliseconds())
		require.Equal(b, expectedAgentCount, strings.Count(output, "night-"))
	}
	for range 3 {
		timeCommand(agentCount, "list")
	}
	timeCommand(agentCount, "list", "--json")
	timeCommand(1, "suspend", "night-49999")
	timeCommand(1111, "suspend", "night-12*")
	timeCommand(agentCount, "suspend", "*")
	timeCommand(agentCount, "list")
}

// measureLatency saves as each agent every 100 ms, in an open loop. It returns the sorted latencies from the intended send times.
func measureLatency(b *testing.B, writers []*client.Agent, round int) []time.Duration {
	const savesPerAgent, interval = 50, 100 * time.Millisecond
	latencies, startTime := make([]time.Duration, savesPerAgent*len(writers)), time.Now()
	var saves sync.WaitGroup
	for index := range latencies {
		sendTime := startTime.Add(time.Duration(index) * interval / time.Duration(len(writers)))
		time.Sleep(time.Until(sendTime))
		saves.Go(func() {
			receipt, err := writers[index%len(writers)].Save(b.Context(), newCreation(fmt.Sprint(round, "/", index), "x"))
			latencies[index] = time.Since(sendTime)
			assert.NoError(b, err)
			assert.Equal(b, client.StatusApplied, receipt.Status)
		})
	}
	saves.Wait()
	slices.Sort(latencies)
	return latencies
}

// BenchmarkOthersDuringASuspension alternates between no other load, and a suspended agent that opens itself in a loop.
func BenchmarkOthersDuringASuspension(b *testing.B) {
	c := testcluster.Start(b)
	store, runawayStore := c.Dial(), c.Dial()
	writers := make([]*client.Agent, 200)
	for index := range writers {
		var err error
		writers[index], err = store.OpenAgent(b.Context(), fmt.Sprint("good-", index))
		require.NoError(b, err)
	}
	measureLatency(b, writers, -1)
	for round := range 10 {
		ctx, stopRunaway := context.WithCancel(b.Context())
		var tasks sync.WaitGroup
		var writer runaway
		description := "alone"
		if round%2 == 1 {
			require.NoError(b, store.ResumeAgents(ctx, "bad"))
			tasks.Go(func() { writer.saveUntilCanceled(ctx, b, runawayStore, "bad") })
			waitForIncrease(b, &writer.acknowledgedSequence, 1)
			tasks.Go(func() {
				startTime := time.Now()
				_, err := store.SuspendAgents(ctx, "bad")
				assert.NoError(b, err)
				description = fmt.Sprintf("suspension in %d ms", time.Since(startTime).Milliseconds())
			})
		}
		latencies := measureLatency(b, writers, round)
		stopRunaway()
		tasks.Wait()
		fmt.Printf("p50 %v, p99 %v: %s, %d refused opens\n", latencies[len(latencies)/2].Round(10*time.Microsecond),
			latencies[len(latencies)*99/100].Round(10*time.Microsecond), description, writer.refusalCount.Load())
	}
}
