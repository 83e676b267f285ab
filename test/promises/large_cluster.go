package promises

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/round"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// CheckLargeCluster is the test of package largecluster.
// The cluster has rounds, standby aggregators, one cut requester, a history resolver and a group of three.
// With -large, it has a control stride.
func CheckLargeCluster(t *testing.T) {
	indexerCount := map[bool]string{false: "7", true: "31"}[*testsLarge]
	r := startRun(t, "--log-servers", "9", "--aggregators", "3", "--resolvers", "4", "--gateways", "3", "--indexers", indexerCount)
	view := r.cluster.Connect(r.cluster.Token).Views.Get()
	require.True(t, round.ComputeIntervals(view).HasStandbys())
	require.True(t, slices.ContainsFunc(view.Groups, func(group cluster.Group) bool { return len(group.Members) == 3 }))
	require.Equal(t, *testsLarge, view.ComputeControlStride() > 1)

	g, steps := r.newGenerator(), r.listReadTierSteps()
	for index := range 3 {
		agent := fmt.Sprint(brokenAgentPrefix, index)
		// These followers outlast several faults, so the client itself must move between gateways and indexers.
		follower := r.dialGo(r.ctx, client.Config{DisableCache: true, Tunnel: index == 0}, time.Minute)
		r.agents = append(r.agents, agent)
		steps = append(steps, r.newGenerator().newBrokenWriter(agent),
			r.newFollower("go", query{}, func() followFunction { return follower.followHistory }))
	}
	r.startWorkload(steps...)
	testcluster.WaitUntil(t, func() error {
		_, err := r.recordHTTP(r.gateways[0]).getReceipt(brokenAgentPrefix+"0", 1)
		return err
	})
	membershipFaults, takeoverFaults := g.listMembershipFaults(), g.listTakeoverFaults()
	r.verifyUnderFaults(func() []fault {
		others := g.shuffleFaults(slices.Concat(g.listFaults(), g.listReadTierFaults(), membershipFaults))
		return g.shuffleFaults(slices.Concat(takeoverFaults, others[:(len(others)+2)/3]))
	})
}

// listTakeoverFaults requires outcomes during each outage, until other nodes have taken over.
func (g *generator) listTakeoverFaults() (faults []fault) {
	r, c := g.run, g.run.cluster
	addFault := func(name string, selectNodes func() []*testcluster.Node) {
		faults = append(faults, fault{"save without " + name, func() {
			c.WaitUntilHealthy()
			nodes, interrupt, restore := selectNodes(), (*testcluster.Node).Kill, (*testcluster.Node).Start
			if g.isOneIn(2) {
				interrupt, restore = (*testcluster.Node).Pause, (*testcluster.Node).Resume
			}
			applyToNodes(nodes, interrupt)
			r.waitForOutcomes()
			r.waitForSaves()
			applyToNodes(nodes, restore)
		}})
	}
	addFault("two aggregators", func() []*testcluster.Node { return g.selectNodes(cluster.Aggregator, 2) })
	addFault("all aggregators", func() []*testcluster.Node { return c.ListNodes(cluster.Aggregator) })
	addFault("the first resolver", func() []*testcluster.Node { return r.listResolvingNodes()[:1] })
	addFault("the history resolver", func() []*testcluster.Node { return r.listResolvingNodes()[3:] })
	addFault("the feeding resolvers", func() []*testcluster.Node { return r.listResolvingNodes()[:3] })
	addFault("all resolvers", r.listResolvingNodes)
	addFault("a group and the leader", func() []*testcluster.Node { return append(g.selectGroup(), c.WaitForLeader()) })
	addFault("one node of each role", func() (nodes []*testcluster.Node) {
		for _, role := range []cluster.Role{
			cluster.LogServer, cluster.Aggregator, cluster.Sequencer, cluster.Resolver, cluster.Indexer, cluster.Gateway,
		} {
			nodes = append(nodes, g.selectNodes(role, 1)...)
		}
		return nodes
	})
	addedCount := 0
	return append(faults, fault{"replace all resolvers", func() {
		c.WaitUntilHealthy()
		leaving := c.ListNodes(cluster.Resolver)
		for range leaving {
			addedCount++
			c.AddNode(fmt.Sprint("successor-", addedCount), cluster.Resolver)
		}
		applyToNodes(leaving, c.DrainNode)
		g.killAtOnce(g.selectAnyNodes())
		applyToNodes(leaving, c.WaitForRemoval)
	}})
}
