package sequencer_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/server/node"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

const loadAgentCount = 16

// load is agents that each save one new file after another.
type load struct {
	t         *testing.T
	client    *client.Client
	group     errgroup.Group
	isStopped atomic.Bool
	// positions holds, for each agent, the position of each sequence.
	positions  [loadAgentCount][]uint64
	saveCounts [loadAgentCount]atomic.Int64
}

func formatPath(agent string, sequence uint64) string { return fmt.Sprintf("%s/%d", agent, sequence) }

func startLoad(t *testing.T, c *testcluster.Cluster) *load {
	l, ctx := &load{t: t, client: c.Dial()}, testcluster.NewContext(t)
	for index := range loadAgentCount {
		l.group.Go(func() error { return l.runAgent(ctx, index) })
	}
	l.waitForProgress()
	return l
}

func (l *load) runAgent(ctx context.Context, index int) error {
	agent, err := l.client.OpenAgent(ctx, fmt.Sprint("agent-", index))
	for err == nil && !l.isStopped.Load() {
		path := formatPath(agent.Name(), agent.NextSequence())
		var receipt client.Receipt
		receipt, err = agent.Save(ctx, client.Change{Files: []client.Operation{client.Put(path, []byte(path), client.Base{})}})
		l.positions[index] = append(l.positions[index], receipt.Position)
		l.saveCounts[index].Add(1)
		time.Sleep(20 * time.Millisecond)
	}
	return err
}

// waitForProgress waits until every agent has started and finished another save.
func (l *load) waitForProgress() {
	for index := range l.saveCounts {
		expected := l.saveCounts[index].Load() + 2
		testcluster.WaitUntil(l.t, func() error {
			if l.saveCounts[index].Load() < expected {
				return fmt.Errorf("agent-%d makes no progress", index)
			}
			return nil
		})
	}
}

// stopAndVerify requires that the tree holds exactly the saved files, at their receipts' positions.
func (l *load) stopAndVerify(reader *client.Client) {
	l.waitForProgress()
	l.isStopped.Store(true)
	require.NoError(l.t, l.group.Wait())
	expected, actual := map[string]uint64{}, map[string]uint64{}
	for index, positions := range l.positions {
		require.True(l.t, slices.IsSorted(positions))
		for offset, position := range positions {
			expected[formatPath(fmt.Sprint("agent-", index), uint64(offset+1))] = position
		}
	}
	ctx := testcluster.NewContext(l.t)
	snapshot, err := reader.OpenSnapshot(ctx, "")
	require.NoError(l.t, err)
	for file, err := range snapshot.ReadTree(ctx, "") {
		require.NoError(l.t, err)
		require.Equal(l.t, file.Path, string(file.Content))
		actual[file.Path] = file.Version
	}
	require.Equal(l.t, expected, actual)
}

func addNode(t *testing.T, c *testcluster.Cluster, name string) (address string) {
	role, _, _ := strings.Cut(name, "-")
	address = testcluster.PickLoopbackHost() + ":7420"
	require.Contains(t, c.Run("node", "add", name, "--role", role, "--address", address), "cutlog serve --cluster FILE --node "+name)
	c.StartAddedNode(name, cluster.Role(role))
	return address
}

// removeNode repeats refusals, which last until the previous change has completed.
func removeNode(t *testing.T, c *testcluster.Cluster, name string) {
	testcluster.WaitUntil(t, func() error {
		if result := c.Invoke(testcluster.Invocation{Arguments: []string{"node", "remove", name}}); result.ExitCode != 0 {
			return fmt.Errorf("node remove %s: %s", name, result.Stderr)
		}
		return nil
	})
	testcluster.WaitUntil(t, func() error {
		if node.FindLockHolder(c.GetNode(name).DataDirectory) != 0 {
			return fmt.Errorf("%s has not exited", name)
		}
		return nil
	})
}

func TestEveryNodeIsReplacedUnderLoad(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t)
	running := startLoad(t, c)
	refusal := c.Invoke(testcluster.Invocation{Arguments: []string{"node", "remove", "logserver-1"}})
	require.Equal(t, 1, refusal.ExitCode)
	require.Contains(t, refusal.Stderr, "no spare log server")

	for _, original := range slices.Clone(c.Nodes) {
		address := addNode(t, c, original.Name+"-new")
		c.WaitUntilHealthy()
		if original.Role == cluster.Gateway {
			c.Servers = []string{"http://" + address}
		}
		removeNode(t, c, original.Name)
		running.waitForProgress()
	}
	running.stopAndVerify(c.Dial())
}

func TestAddedShardTakesOverFromStoppedOne(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t)
	running, firstShard := startLoad(t, c), c.ListNodes(cluster.LogServer)
	names := []string{"logserver-4", "logserver-5", "logserver-6"}
	for _, name := range names {
		addNode(t, c, name)
	}
	require.Contains(t, c.Run(append([]string{"node", "add-shard"}, names...)...), "added shard 2")
	c.WaitUntilHealthy()
	for _, member := range firstShard {
		member.Stop()
		running.waitForProgress()
	}
	for _, member := range firstShard {
		member.Start()
	}
	running.stopAndVerify(c.Dial())
}

func TestSparesReplaceDeadMembersUnderLoad(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--spare-log-servers", "1", "--spare-sequencers", "1", "--replace-after", "4s")
	running := startLoad(t, c)
	c.WaitUntilHealthy()
	dead := []*testcluster.Node{c.GetNode("logserver-1"), c.WaitForLeader()}
	for _, member := range dead {
		member.Kill()
	}
	c.WaitForStatus(func(status *cluster.Status) error {
		if len(status.Nodes) != len(c.Nodes)-len(dead) || len(status.Problems) > 0 {
			return fmt.Errorf("the status has %d nodes and the problems %q", len(status.Nodes), status.Problems)
		}
		return nil
	})
	// Saves now depend on both former spares.
	c.GetNode("logserver-2").Kill()
	c.WaitForLeader().Kill()
	running.stopAndVerify(c.Dial())
}

func TestStatusAndOverrideWhenOneVoterIsGone(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t)
	running, sequencers := startLoad(t, c), c.ListNodes(cluster.Sequencer)
	for _, sequencer := range sequencers {
		sequencer.Kill()
	}
	require.Contains(t, c.Invoke(testcluster.Invocation{Arguments: []string{"status"}}).Stdout, "no sequencer answers")
	sequencers[0].Start()
	sequencers[1].Start()
	c.WaitForStatus(func(status *cluster.Status) error {
		problems := strings.Join(status.Problems, "\n")
		if !strings.Contains(problems, "have no leader") || !strings.Contains(problems, "sequencer-2 is not ready") ||
			!strings.Contains(problems, "sequencer-3 is down") {
			return fmt.Errorf("the status has the problems %q", problems)
		}
		return nil
	})
	for _, sequencer := range sequencers[:2] {
		c.Run("node", "override-gate", sequencer.Name, "--force")
	}
	removeNode(t, c, "sequencer-3")
	addNode(t, c, "sequencer-4")
	c.WaitUntilHealthy()
	running.stopAndVerify(c.Dial())
}
