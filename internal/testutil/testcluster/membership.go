package testcluster

import (
	"fmt"
	"net"
	"slices"

	"github.com/stretchr/testify/require"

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
	WaitUntil(c.t, func() error {
		if result := c.Invoke(Invocation{Arguments: []string{"node", "remove", removed.Name}}); result.ExitCode != 0 {
			return fmt.Errorf("remove %s: %s", removed.Name, result.Stderr)
		}
		return nil
	})
	removed.waitForExit()
	c.Nodes = slices.DeleteFunc(c.Nodes, func(node *Node) bool { return node == removed })
}
