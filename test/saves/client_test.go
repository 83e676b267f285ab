// Package saves tests the save path on real processes: restarts, retries,
// fencing, failover and bad input, in Go, over HTTP and from the command line.
package saves

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func newCreation(path string) client.Change {
	return client.Change{Files: []client.Operation{client.Put(path, []byte("content of "+path), client.BaseVersion(0))}}
}

func openAgent(t *testing.T, store *client.Client, name string) *client.Agent {
	t.Helper()
	agent, err := store.OpenAgent(testcluster.NewContext(t), name)
	require.NoError(t, err)
	return agent
}

func createFile(t *testing.T, agent *client.Agent, path string) client.Receipt {
	t.Helper()
	receipt, err := agent.Save(testcluster.NewContext(t), newCreation(path))
	require.NoError(t, err)
	require.Equal(t, client.StatusApplied, receipt.Status)
	return receipt
}

func submitCreation(t *testing.T, agent *client.Agent, path string) *client.Pending {
	t.Helper()
	pending, err := agent.Submit(newCreation(path))
	require.NoError(t, err)
	return pending
}

func TestClient(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t)
	ctx := testcluster.NewContext(t)

	t.Run("a restarted agent resumes, and a retry returns the original receipt", func(t *testing.T) {
		first := openAgent(t, c.Dial(), "restart")
		original := createFile(t, first, "restart/1")
		createFile(t, first, "restart/2")

		second := openAgent(t, c.Dial(), "restart")
		require.Equal(t, first.Epoch()+1, second.Epoch())
		require.EqualValues(t, 3, second.NextSequence())
		for _, agent := range []*client.Agent{first, second} {
			retried, err := agent.SaveAt(ctx, 1, newCreation("restart/1"))
			require.NoError(t, err)
			require.Equal(t, original, retried)
			_, err = agent.SaveAt(ctx, 1, newCreation("restart/other"))
			require.ErrorIs(t, err, client.ErrSequenceReused)
		}
		require.EqualValues(t, 3, createFile(t, second, "restart/3").Sequence)
	})

	t.Run("a fenced writer is refused and its change never appears", func(t *testing.T) {
		store := c.Dial()
		fenced, current := openAgent(t, store, "fence"), openAgent(t, c.Dial(), "fence")
		createFile(t, current, "fence/current")
		_, err := fenced.Save(ctx, newCreation("fence/stale"))
		require.ErrorIs(t, err, client.ErrFenced)
		_, err = fenced.SaveAt(ctx, 2, newCreation("fence/stale"))
		require.ErrorIs(t, err, client.ErrFenced)
		require.EqualValues(t, 2, createFile(t, current, "fence/next").Sequence)
		_, err = store.ReadFile(ctx, "fence/stale")
		require.ErrorIs(t, err, client.ErrNotFound)
	})

	t.Run("fencing in mid-stream gives each change its true outcome", func(t *testing.T) {
		store := c.Dial()
		fenced := openAgent(t, store, "stream")
		var submitted []*client.Pending
		var current *client.Agent
		var opening errgroup.Group
		other := c.Dial()
		opening.Go(func() (err error) {
			current, err = other.OpenAgent(ctx, "stream")
			return err
		})
		for {
			pending, err := fenced.Submit(newCreation(fmt.Sprint("stream/", len(submitted))))
			if err != nil {
				require.ErrorIs(t, err, client.ErrFenced)
				break
			}
			if submitted = append(submitted, pending); len(submitted) > 50 {
				_, _ = submitted[len(submitted)-50].WaitUntilDurable(ctx) // only paces the loop
			}
		}
		require.NoError(t, opening.Wait())
		for _, pending := range submitted {
			if _, err := pending.WaitForOutcome(ctx); pending.Sequence() < current.NextSequence() {
				require.NoError(t, err)
			} else {
				require.ErrorIs(t, err, client.ErrFenced)
			}
		}
	})

	t.Run("a gap is refused, and a successor waits for its predecessor", func(t *testing.T) {
		agent := openAgent(t, c.Dial(), "gap")
		_, err := agent.SaveAt(ctx, 3, newCreation("gap/3"))
		var refusal *client.Error
		require.ErrorAs(t, err, &refusal)
		require.Equal(t, client.ErrSequenceGap, refusal.Code)
		require.EqualValues(t, 1, refusal.NextSequence)

		var saves errgroup.Group
		for sequence := uint64(20); sequence > 0; sequence-- {
			saves.Go(func() error {
				_, err := agent.SaveAt(ctx, sequence, newCreation(fmt.Sprint("gap/", sequence)))
				return err
			})
		}
		require.NoError(t, saves.Wait())
	})

	t.Run("an observer gets the durable receipt and then the outcome", func(t *testing.T) {
		agent := openAgent(t, c.Dial(), "observe")
		statuses := make([][]client.Status, 500)
		var calls sync.WaitGroup
		for index := range statuses {
			calls.Add(2)
			_, err := agent.SubmitObserved(newCreation(fmt.Sprint("observe/", index)), func(receipt client.Receipt, _ error) {
				statuses[index] = append(statuses[index], receipt.Status)
				calls.Done()
			})
			require.NoError(t, err)
		}
		require.NoError(t, agent.Close(ctx))
		calls.Wait()
		for _, observed := range statuses {
			require.Equal(t, []client.Status{client.StatusDurable, client.StatusApplied}, observed)
		}
	})

	t.Run("a refused change consumes no sequence", func(t *testing.T) {
		agent := openAgent(t, c.Dial(), "invalid")
		for _, change := range []client.Change{
			{}, newCreation("a/../b"), {Files: []client.Operation{client.Delete("a", client.BaseSequence(1))}},
		} {
			_, err := agent.Submit(change)
			require.ErrorIs(t, err, client.ErrInvalidArgument)
		}
		require.EqualValues(t, 1, createFile(t, agent, "invalid/1").Sequence)
	})

	t.Run("large and small changes stay in order", func(t *testing.T) {
		agent := openAgent(t, c.Dial(), "mixed")
		base := client.BaseVersion(0)
		var last *client.Pending
		for index := range 12 {
			content := newRandomBytes(uint64(index), []int{2 << 20, 10, 10}[index%3])
			pending, err := agent.Submit(client.Change{RequiresPrevious: true, Files: []client.Operation{client.Put("mixed", content, base)}})
			require.NoError(t, err)
			base, last = client.BaseSequence(pending.Sequence()), pending
		}
		receipt, err := last.WaitForOutcome(ctx)
		require.NoError(t, err)
		require.Equal(t, client.StatusApplied, receipt.Status)
	})

	t.Run("concurrent updates lose no increment", func(t *testing.T) {
		const agentCount = 8
		store := c.Dial()
		var updates errgroup.Group
		for index := range agentCount {
			agent := openAgent(t, store, fmt.Sprint("update", index))
			updates.Go(func() error {
				_, err := agent.Update(ctx, "counter", "Increment", func(content []byte, _ bool) ([]byte, error) {
					count, _ := strconv.Atoi(string(content))
					return strconv.AppendInt(nil, int64(count+1), 10), nil
				})
				return err
			})
		}
		require.NoError(t, updates.Wait())
		file, err := store.ReadFile(ctx, "counter")
		require.NoError(t, err)
		require.Equal(t, strconv.Itoa(agentCount), string(file.Content))

		receipt, err := openAgent(t, store, "collision").Update(ctx, "counter/child", "", func([]byte, bool) ([]byte, error) { return nil, nil })
		require.NoError(t, err)
		require.Equal(t, client.PathCollision, receipt.Conflicts[0].Reason)
		require.EqualValues(t, 1, receipt.Sequence)
	})
}

func TestSavesAndQueriesContinueWithoutSequencers(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--gateways", "2")
	ctx := testcluster.NewContext(t)
	agent, observer := openAgent(t, c.Dial(), "go"), c.Dial()
	published := createFile(t, agent, "before")
	_, err := observer.GetReceipt(ctx, "go", 2)
	require.ErrorIs(t, err, client.ErrNotFound)
	owner, other := gateway{t, c.Servers[0]}, gateway{t, c.Servers[1]}
	epoch := owner.openAgent("http").Epoch

	for _, sequencer := range c.ListNodes(cluster.Sequencer) {
		sequencer.Kill()
	}
	c.GetNode("logserver-1").Kill()
	pending := submitCreation(t, agent, "during")
	_, err = pending.WaitUntilDurable(ctx)
	require.NoError(t, err)
	require.Equal(t, "durable", other.saveFile("http", epoch, 1, "http/1", "?wait=durable").Status)
	require.Equal(t, "durable", owner.saveFile("http", epoch, 1, "http/1", "?timeout=1s").Status)

	receipt, err := observer.GetReceipt(ctx, "go", 1)
	require.NoError(t, err)
	require.Equal(t, published, receipt)
	for name, sequence := range map[string]uint64{"go": 2, "http": 1} {
		receipt, err = observer.GetReceipt(ctx, name, sequence)
		require.NoError(t, err)
		require.Equal(t, client.StatusDurable, receipt.Status)
	}
	shortContext, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
	defer cancel()
	_, err = observer.GetReceipt(shortContext, "go", 3)
	require.ErrorIs(t, err, client.ErrUnavailable, "without a sequencer, absence cannot be proven")

	for _, sequencer := range c.ListNodes(cluster.Sequencer) {
		sequencer.Start()
	}
	receipt, err = pending.WaitForOutcome(ctx)
	require.NoError(t, err)
	require.Equal(t, client.StatusApplied, receipt.Status)
	require.Equal(t, "applied", other.getReceipt("http", 1).Status)
}

func TestAgentSurvivesRestartsOfEveryNode(t *testing.T) {
	testcluster.MarkAsSmokeTest(t)
	t.Parallel()
	c := testcluster.Start(t)
	agent := openAgent(t, c.Dial(), "agent")
	for index, node := range c.Nodes {
		node.Kill()
		createFile(t, agent, "without/"+node.Name)
		node.Start()
		c.WaitUntilHealthy()
		require.EqualValues(t, 2*index+2, createFile(t, agent, "with/"+node.Name).Sequence)
	}
}

func TestAgentLeavesASilentShard(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--log-servers", "6")
	agent := openAgent(t, c.Dial(), "agent")
	logServers := c.ListNodes(cluster.LogServer)
	for index, shard := range [][]*testcluster.Node{logServers[:3], logServers[3:]} {
		for _, node := range shard {
			node.Pause()
		}
		createFile(t, agent, fmt.Sprint("file", index))
		for _, node := range shard {
			node.Resume()
		}
	}
}
