package failover

import (
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/deploy/clusterfile"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// listHostNodes treats the nodes whose names end in suffix as one host. It omits the gateway, whose address the clients have.
func listHostNodes(c *testcluster.Cluster, suffix string) []*testcluster.Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node *testcluster.Node) bool {
		return !strings.HasSuffix(node.Name, suffix) || node.Role == cluster.Gateway
	})
}

func TestOrderingContinuesWhileEveryHostMovesItsPorts(t *testing.T) {
	t.Parallel()
	for _, target := range []string{"unused ports", "ports of other nodes"} {
		t.Run(target, func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t)
			addresses := map[string]string{}
			var listeners []net.Listener
			for _, suffix := range []string{"-1", "-2", "-3"} {
				nodes := listHostNodes(c, suffix)
				for index, node := range nodes {
					if addresses[node.Name] = nodes[(index+1)%len(nodes)].Address; target == "unused ports" {
						listener, err := net.Listen("tcp", c.Host+":0")
						require.NoError(t, err)
						addresses[node.Name], listeners = listener.Addr().String(), append(listeners, listener)
					}
				}
			}
			for _, listener := range listeners {
				require.NoError(t, listener.Close())
			}
			editClusterFile(t, c, func(file *clusterfile.File) {
				for index, node := range file.Nodes {
					if address, isMoved := addresses[node.Name]; isMoved {
						file.Nodes[index].Address = address
					}
				}
			})
			for step, suffix := range []string{"-1", "-2", "-1", "-3"} { // a host may restart again during the move
				for _, node := range listHostNodes(c, suffix) {
					node.Stop()
				}
				for _, node := range listHostNodes(c, suffix) {
					node.Start()
				}
				name := "step-" + strconv.Itoa(step)
				require.Equal(t, client.StatusApplied, openAndCreateFile(t, c.Dial(), name, name).Status)
			}
			testcluster.WaitUntil(t, func() error {
				paths, err := filepath.Glob(filepath.Join(c.GetNode("sequencer-1").DataDirectory, "node.moved-*"))
				if len(paths) > 0 {
					return fmt.Errorf("the move has ended, but the former addresses %q remain", paths)
				}
				return err
			})
		})
	}
}
