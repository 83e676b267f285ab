package testcluster

import (
	"fmt"
	"net"
	"path/filepath"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/deploy/clusterfile"
	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// AddNode makes a new node a member, on a free port, and starts it.
func (c *Cluster) AddNode(name string, role cluster.Role) *Node {
	c.t.Helper()
	listener, err := net.Listen("tcp", c.Host+":0")
	require.NoError(c.t, err)
	require.NoError(c.t, listener.Close())
	c.Run("node", "add", name, "--role", string(role), "--address", listener.Addr().String())
	added := c.StartAddedNode(name, role)
	added.Address = listener.Addr().String()
	return added
}

// RemoveNode repeats `cutlog node remove` until that is safe, and waits for the node to exit.
func (c *Cluster) RemoveNode(removed *Node) {
	c.t.Helper()
	c.requestRemoval(removed.Name)
	removed.waitForExit()
	c.Nodes = slices.DeleteFunc(c.Nodes, func(node *Node) bool { return node == removed })
}

// DrainNode repeats `cutlog node remove --no-wait` until the node is draining.
func (c *Cluster) DrainNode(leaving *Node) {
	c.t.Helper()
	c.requestRemoval(leaving.Name, "--no-wait")
}

// WaitForRemoval waits until the status no longer lists a draining node, and then kills it.
func (c *Cluster) WaitForRemoval(leaving *Node) {
	c.t.Helper()
	c.WaitForStatus(func(status *cluster.Status) error {
		if slices.ContainsFunc(status.Nodes, func(node cluster.NodeStatus) bool { return node.Name == leaving.Name }) {
			return fmt.Errorf("%s is still a member; problems are %q", leaving.Name, status.Problems)
		}
		return nil
	})
	leaving.Kill()
	c.Nodes = slices.DeleteFunc(c.Nodes, func(node *Node) bool { return node == leaving })
}

func (c *Cluster) requestRemoval(name string, flags ...string) {
	c.t.Helper()
	WaitUntil(c.t, func() error {
		if result := c.Invoke(Invocation{Arguments: append([]string{"node", "remove", name}, flags...)}); result.ExitCode != 0 {
			return fmt.Errorf("remove %s: %s", name, result.Stderr)
		}
		return nil
	})
}

// ListNodesInZone returns the nodes that the cluster file places in zone.
func (c *Cluster) ListNodesInZone(zone string) (nodes []*Node) {
	file, err := clusterfile.Load(filepath.Join(c.Directory, clusterfile.Name))
	require.NoError(c.t, err)
	for _, listed := range file.Nodes {
		if listed.Zone == zone {
			nodes = append(nodes, c.GetNode(listed.Name))
		}
	}
	return nodes
}
