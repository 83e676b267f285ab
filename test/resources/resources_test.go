package resources

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/server/node"
	"github.com/civet-labs/cutlog/internal/testutil/faulttest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// createFile opens an agent, which stays open, and saves a file. name is the name of both.
func createFile(t *testing.T, store *client.Client, name string) error {
	ctx := testcluster.NewContext(t)
	agent, err := store.OpenAgent(ctx, name)
	if err != nil {
		return err
	}
	pending, err := agent.Submit(client.Change{Files: []client.Operation{client.Put(name, []byte(name), client.BaseVersion(0))}})
	if err != nil {
		return err
	}
	receipt, err := pending.WaitForOutcome(ctx)
	if err == nil && receipt.Status != client.StatusApplied {
		err = fmt.Errorf("the receipt is %+v, expected an applied change", receipt)
	}
	return err
}

func TestHungFlushesAreReported(t *testing.T) {
	t.Parallel()
	for _, role := range []cluster.Role{cluster.LogServer, cluster.Sequencer, cluster.Indexer} {
		t.Run(string(role), func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t)
			store, members := c.Dial(), c.ListNodes(role)
			for _, member := range members {
				member.SetFlushLatency(time.Hour)
			}
			var saves errgroup.Group
			saves.Go(func() error { return createFile(t, store, "a") })
			// A flush is named after 2 s and makes the node not ready after 5 s. In between, an election does that for a moment.
			faulttest.WaitForProblem(c, members[0].Name+` is not ready: its disk .* for ([5-9]s|\d\ds|\d+m)`)
			_, err := faulttest.FetchRoute(t, c, members[0], "/readyz")
			require.ErrorContains(t, err, "disk")
			metrics, err := faulttest.FetchRoute(t, c, members[0], "/metrics")
			require.NoError(t, err)
			require.Regexp(t, `(?m)^cutlog_disk_pending_seconds [1-9]`, metrics)
			for _, member := range members {
				member.SetFlushLatency(0)
			}
			require.NoError(t, saves.Wait())
			c.WaitUntilHealthy()
		})
	}
}

func TestHungDiskOfAnIdleNodeIsReported(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t)
	for _, name := range []string{"logserver-1", "gateway-1"} {
		c.GetNode(name).SetFlushLatency(time.Hour)
		defer c.GetNode(name).SetFlushLatency(0)
	}
	faulttest.WaitForProblem(c, "shard 1 tolerates no further failure")
	faulttest.WaitForProblem(c, "gateway-1 is degraded: .*disk")
}

func TestLeaderWithHungFlushesYields(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t)
	leader := c.WaitForLeader()
	leader.SetFlushLatency(time.Hour)
	defer leader.SetFlushLatency(0)
	require.NoError(t, createFile(t, c.Dial(), "a"))
	faulttest.WaitForProblem(c, leader.Name+" is not ready: .*disk")
	require.NotEqual(t, leader.Name, c.WaitForLeader().Name)
	require.NoError(t, createFile(t, c.Dial(), "b"))
}

func startWithDescriptorLimit(t *testing.T, descriptorLimit int) *testcluster.Cluster {
	c := testcluster.Start(t)
	for _, member := range c.Nodes {
		member.Kill()
		member.Command = append([]string{"sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$0" "$@"`, descriptorLimit)}, member.Command...)
	}
	for _, member := range c.Nodes {
		member.Start()
	}
	c.WaitUntilHealthy()
	return c
}

func requireAllRunning(t *testing.T, c *testcluster.Cluster) {
	for _, member := range c.Nodes {
		require.Equal(t, member.PID, node.FindLockHolder(member.DataDirectory), "%s has exited", member.Name)
	}
}

func TestMoreAgentsThanDescriptorsAllSave(t *testing.T) {
	t.Parallel()
	const descriptorLimit, agentCount = 256, 300
	c := startWithDescriptorLimit(t, descriptorLimit)
	var saves errgroup.Group
	saves.SetLimit(32)
	for index := range agentCount {
		store := c.Dial()
		saves.Go(func() error { return createFile(t, store, fmt.Sprint("agent", index)) })
	}
	require.NoError(t, saves.Wait())
	requireAllRunning(t, c)
}

func TestSilentConnectionsLeaveDescriptorsForStorageAndClients(t *testing.T) {
	t.Parallel()
	const descriptorLimit = 256
	c := startWithDescriptorLimit(t, descriptorLimit)
	for _, member := range c.Connect("").Views.Get().Nodes {
		for range descriptorLimit {
			connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", member.Address)
			require.NoError(t, err)
			t.Cleanup(func() { connection.Close() })
		}
	}
	faulttest.WaitForProblem(c, "logserver-1 is degraded: .*open files")
	require.NoError(t, createFile(t, c.Dial(), "a"))
	requireAllRunning(t, c)
}

func TestDirectoryWithDamagedStateKeepsItsOwner(t *testing.T) {
	t.Parallel()
	c, other := testcluster.Start(t), testcluster.Start(t)
	member := c.GetNode("logserver-1")
	var disks []string
	for _, source := range []*testcluster.Node{member, other.GetNode("logserver-1"), c.GetNode("logserver-2")} {
		source.Kill()
		disks = append(disks, source.CopyDisk())
		require.NoError(t, os.WriteFile(filepath.Join(disks[len(disks)-1], "node.state"), make([]byte, 100), 0o600))
	}
	for index, expected := range []string{"belongs to cluster", "belongs to node ID"} {
		member.RestoreDisk(disks[index+1])
		require.Contains(t, c.Invoke(testcluster.Invocation{Arguments: member.Command[1:]}).Stderr, expected)
	}
	member.RestoreDisk(disks[0])
	member.Start()
	c.GetNode("logserver-2").Start()
	c.WaitUntilHealthy()
}
