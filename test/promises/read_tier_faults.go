package promises

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// selectGroup returns the members of a random group of a healthy cluster.
func (g *generator) selectGroup() []*testcluster.Node {
	g.run.cluster.WaitUntilHealthy()
	view := g.run.cluster.Connect(g.run.cluster.Token).Views.Get()
	group := selectElement(g, view.Groups...)
	return slices.DeleteFunc(g.run.cluster.ListNodes(cluster.Indexer), func(node *testcluster.Node) bool {
		member, _ := view.FindNodeByName(node.Name)
		return !slices.Contains(group.Members, member.ID)
	})
}

// listResolvingNodes returns the resolvers or, without any, the indexers that run one.
func (r *run) listResolvingNodes() []*testcluster.Node {
	if resolvers := r.cluster.ListNodes(cluster.Resolver); len(resolvers) > 0 {
		return resolvers
	}
	return r.cluster.ListNodes(cluster.Indexer)[:3]
}

func (r *run) listReadTierNodes() []*testcluster.Node {
	return slices.Concat(r.cluster.ListNodes(cluster.Resolver), r.cluster.ListNodes(cluster.Indexer))
}

// waitForOutcomes waits until HTTP and Go writers have received the outcomes of further saves.
func (r *run) waitForOutcomes() {
	for _, name := range []string{"http new outcome", "go new outcome"} {
		expectedCount := r.recorder.getCount(name) + 50
		testcluster.WaitUntil(r.t, func() error {
			if count := r.recorder.getCount(name); count < expectedCount {
				return fmt.Errorf("the count of %q is %d, expected %d", name, count, expectedCount)
			}
			return nil
		})
	}
}

// listReadTierFaults damages many disks at once, because indexers and resolvers are recomputable.
func (g *generator) listReadTierFaults() []fault {
	r, kill, stop, start := g.run, (*testcluster.Node).Kill, (*testcluster.Node).Stop, (*testcluster.Node).Start
	// A graceful stop writes the memory tables, so that there are files to damage.
	restartWith := func(damage nodeAction) func([]*testcluster.Node) {
		return func(nodes []*testcluster.Node) {
			applyToNodes(nodes, selectElement(g, kill, stop, stop), damage, start)
		}
	}
	targets := []struct {
		name        string
		selectNodes func() []*testcluster.Node
	}{
		{"a group", g.selectGroup},
		{"one resolver", func() []*testcluster.Node { return []*testcluster.Node{selectElement(g, r.listResolvingNodes()...)} }},
		{"all resolvers", r.listResolvingNodes},
		{"the read tier", r.listReadTierNodes},
	}
	actions := []struct {
		name   string
		inject func([]*testcluster.Node)
	}{
		{"kill", g.killAtOnce},
		{"pause", func(nodes []*testcluster.Node) {
			g.interruptNodes(nodes, (*testcluster.Node).Pause, (*testcluster.Node).Resume)
		}},
		{"wipe", restartWith((*testcluster.Node).Wipe)},
		{"flip bits of", restartWith(func(node *testcluster.Node) { g.editFiles(g.flipBit)(node)() })},
		{"truncate files of", restartWith(func(node *testcluster.Node) { g.editFiles(truncateData)(node)() })},
		{"damage open files of", func(nodes []*testcluster.Node) {
			restartWith(func(*testcluster.Node) {})(nodes) // empties the caches
			r.waitForSaves()
			applyToNodes(nodes, (*testcluster.Node).Pause, func(node *testcluster.Node) {
				g.editFiles(selectElement(g, g.flipBit, truncateData))(node)()
			}, (*testcluster.Node).Resume)
		}},
		{"delete files of", restartWith(g.deleteFiles)},
		{"roll back", func(nodes []*testcluster.Node) {
			oldDisks := map[*testcluster.Node]string{}
			restartWith(func(node *testcluster.Node) { oldDisks[node] = node.CopyDisk() })(nodes)
			r.waitForOutcomes()
			restartWith(func(node *testcluster.Node) { node.RestoreDisk(oldDisks[node]) })(nodes)
		}},
	}
	faults := []fault{
		{"overload", g.overloadGateways},
		{"save without a group", func() {
			members := g.selectGroup()
			applyToNodes(members, selectElement(g, kill, (*testcluster.Node).Pause))
			r.waitForOutcomes()
			r.waitForSaves()
			applyToNodes(members, kill, start)
		}},
	}
	for _, target := range targets {
		for _, action := range actions {
			faults = append(faults, fault{action.name + " " + target.name, func() { action.inject(target.selectNodes()) }})
		}
	}
	return faults
}

// deleteFiles deletes about a fifth of the files and directories inside a node's stores.
func (g *generator) deleteFiles(node *testcluster.Node) {
	for _, pattern := range []string{"*/*/*", "*/*"} {
		paths, err := filepath.Glob(filepath.Join(node.DataDirectory, pattern))
		require.NoError(g.run.t, err)
		for _, path := range paths {
			if g.isOneIn(5) {
				require.NoError(g.run.t, os.RemoveAll(path))
			}
		}
	}
}

// overloadGateways releases many recorded reads at once, which have queued behind the paused read tier.
func (g *generator) overloadGateways() {
	const readerCount, readCount = 600, 4
	var readers sync.WaitGroup
	defer readers.Wait()
	for range readerCount {
		reader := g.run.newGenerator()
		readers.Go(func() {
			for range readCount {
				reader.readOnce(g.run.recordHTTP(reader.selectGateway()), "file", "file", "directory", "tree", "archive")
			}
		})
	}
	g.interruptNodes(g.run.listReadTierNodes(), (*testcluster.Node).Pause, (*testcluster.Node).Resume)
}

// listMembershipFaults kills nodes during each change of the membership.
func (g *generator) listMembershipFaults() []fault {
	c, addedCount := g.run.cluster, 0
	fullResolverCount := max(len(c.ListNodes(cluster.Resolver)), 3)
	changeMembers := func(role cluster.Role, additionCount, removalCount int) {
		c.WaitUntilHealthy()
		leaving := g.selectNodes(role, removalCount)
		for range additionCount {
			addedCount++
			c.AddNode(fmt.Sprintf("added-%s-%d", role, addedCount), role)
		}
		g.sleepUpTo(500 * time.Millisecond)
		g.killAtOnce(g.selectAnyNodes())
		for _, node := range leaving {
			c.DrainNode(node)
			applyToNodes(g.selectNodes(cluster.Indexer, 1), (*testcluster.Node).Kill, (*testcluster.Node).Wipe, (*testcluster.Node).Start)
			g.killAtOnce(g.selectAnyNodes())
			c.WaitForRemoval(node)
		}
	}
	faults := []fault{
		{"add or remove a group", func() {
			if len(c.ListNodes(cluster.Indexer)) < 6 {
				changeMembers(cluster.Indexer, 2, 0)
			} else {
				changeMembers(cluster.Indexer, 0, 2)
			}
		}},
		{"replace an indexer while slots move", func() {
			changeMembers(cluster.Indexer, 3, 1)
			changeMembers(cluster.Indexer, 0, 2)
		}},
		{"add or remove all resolvers", func() {
			resolverCount := len(c.ListNodes(cluster.Resolver))
			changeMembers(cluster.Resolver, fullResolverCount-resolverCount, resolverCount)
		}},
	}
	for _, role := range []cluster.Role{cluster.LogServer, cluster.Sequencer, cluster.Resolver, cluster.Indexer} {
		faults = append(faults, fault{"replace one " + string(role), func() {
			count := min(len(c.ListNodes(role)), 1)
			changeMembers(role, count, count)
		}})
	}
	return faults
}

func (g *generator) listPartitionFaults(network *testcluster.Network) (faults []fault) {
	addFault := func(name string, selectNodes func() []*testcluster.Node) {
		faults = append(faults, fault{"partition " + name, func() {
			// Clients share their gateway's partitions, and must still reach the nodes that fall behind.
			isolated := selectNodes()
			network.Partition(isolated, slices.DeleteFunc(slices.Clone(g.run.cluster.Nodes), func(node *testcluster.Node) bool {
				return slices.Contains(isolated, node) || node.Name == "gateway-1"
			}))
			g.sleepUpTo(3 * *maxOutage)
			network.Heal()
		}})
	}
	addFault("a group", g.selectGroup)
	addFault("all resolvers", g.run.listResolvingNodes)
	addFault("several nodes", g.selectAnyNodes)
	addFault("one indexer", func() []*testcluster.Node { return g.selectNodes(cluster.Indexer, 1) })
	addFault("the leader with a resolver and indexers", func() []*testcluster.Node {
		return append(slices.Concat(g.selectNodes(cluster.Resolver, 1), g.selectNodes(cluster.Indexer, 2)), g.run.cluster.WaitForLeader())
	})
	return faults
}
