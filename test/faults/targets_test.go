package faults

import (
	"time"

	"github.com/civet-labs/cutlog/internal/bench/loadgen"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/faulttest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// target selects the node that a fault hits.
type target struct {
	name       string
	selectNode func(*faulttest.TestBed) *testcluster.Node
}

func newRoleTarget(role cluster.Role) target {
	return target{string(role), func(bed *faulttest.TestBed) *testcluster.Node { return bed.ListNodes(role)[0] }}
}

var targets = []target{
	newRoleTarget(cluster.LogServer), newRoleTarget(cluster.Aggregator), newRoleTarget(cluster.Indexer),
	{"leader", func(bed *faulttest.TestBed) *testcluster.Node { return bed.WaitForLeader() }},
	{"follower", func(bed *faulttest.TestBed) *testcluster.Node { return bed.ListFollowers(bed.WaitForLeader())[0] }},
	newRoleTarget(cluster.Gateway),
}

// fault is a reversible failure of one node.
type fault struct {
	name         string
	inject, undo func(*testcluster.Node)
}

var (
	pauseFault     = fault{"pause", (*testcluster.Node).Pause, (*testcluster.Node).Resume}
	killFault      = fault{"kill", (*testcluster.Node).Kill, (*testcluster.Node).Start}
	slowFlushFault = fault{
		"slow-flush",
		func(node *testcluster.Node) { node.SetFlushLatency(400 * time.Millisecond) },
		func(node *testcluster.Node) { node.SetFlushLatency(0) },
	}
)

func (t target) listFaults() []fault {
	if t.name == string(cluster.LogServer) || t.name == "leader" {
		return []fault{pauseFault, killFault, slowFlushFault}
	}
	return []fault{pauseFault, killFault}
}

// configureLoad selects the interface whose saves pass through the target.
func (t target) configureLoad(config *loadgen.Config) {
	if t.name == string(cluster.Gateway) {
		faulttest.UseHTTP(config)
	}
}
