package upgrade

import (
	"testing"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// A later copy gives its view, which removes a gateway, to that gateway's copy and to an empty node.
func TestRestoreDiscardsALaterCopysViewOnAGatewayAndAnEmptyNode(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--gateways=2")
	c.Stop()
	members, copies := append([]*testcluster.Node(nil), c.Nodes...), map[string]string{}
	for _, member := range members {
		copies[member.Name] = member.CopyDisk()
	}
	c.Resume()
	later, removed, empty := c.GetNode("logserver-1"), c.GetNode("gateway-2"), c.ListNodes(cluster.Indexer)[0]
	c.RemoveNode(removed)
	removed.Kill() // it waits until the process has released its port
	waitForRemovalInView(t, later, removed.Name)
	c.Stop()
	c.Nodes = members
	for _, member := range members {
		if member != later {
			member.RestoreDisk(copies[member.Name])
		}
		restoreCopy(t, member)
	}
	empty.Wipe()
	later.Start()
	removed.Start()
	waitForRemovalInView(t, removed, removed.Name)
	for _, member := range members {
		if member != later && member != removed {
			member.Start()
		}
	}
	for _, member := range members {
		waitUntilRestored(t, member)
		waitUntilReady(t, member)
	}
}
