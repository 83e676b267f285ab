package promises

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

const replaceAfter = 3 * time.Second

var repairArguments = []string{"--zones", "3", "--gateways", "3", "--replace-after", replaceAfter.String()}

func TestPromisesHoldDuringRepairs(t *testing.T) {
	if *roundCount == 0 {
		t.Skip("each repair takes many seconds; set -rounds")
	}
	spares := []string{"--indexers", "3", "--spare-log-servers", "2", "--spare-sequencers", "1", "--spare-indexers", "1"}
	for name, arguments := range map[string][]string{
		"archive":    append([]string{"--disk-limit", "128MiB"}, spares...),
		"no archive": append([]string{"--archive", "none"}, spares...),
		"no spares":  {"--log-servers", "6", "--indexers", "6"},
		"resolvers":  append([]string{"--tls", "--resolvers", "3", "--spare-resolvers", "1", "--spare-aggregators", "1"}, spares...),
		"partitions": spares,
	} {
		t.Run(name, func(t *testing.T) {
			r := startRun(t, slices.Concat(repairArguments, arguments)...)
			g := r.newGenerator()
			listFaults := g.listRepairFaults
			if name == "partitions" {
				network := r.cluster.InterposeNetwork()
				listFaults = func() []fault { return g.listIsolations(network) }
			}
			r.startWorkload()
			r.verifyUnderFaults(listFaults)
			// Empty indexers can respond only from what the repairs have left on the log servers and in the archive.
			r.waitForFullMembership()
			r.rebuildIndexers()
			r.verifyRun()
		})
	}
}

func (r *run) getStatus() (current *cluster.Status) {
	r.cluster.WaitForStatus(func(status *cluster.Status) error { current = status; return nil })
	return current
}

// waitForFullMembership waits until every node has rejoined, and the status lists no problem.
func (r *run) waitForFullMembership() {
	r.cluster.WaitForStatus(func(status *cluster.Status) error {
		if problems := testcluster.ListProblems(status); len(status.Nodes) != len(r.cluster.Nodes) || len(problems) > 0 {
			return fmt.Errorf("the status has %d of %d nodes, and the problems %q", len(status.Nodes), len(r.cluster.Nodes), problems)
		}
		return r.cluster.CheckHealth()
	})
}

// selectMembers returns nodes with a duty in random order. Log servers are of one shard, and indexers of one group.
func (g *generator) selectMembers(role cluster.Role) (members []*testcluster.Node) {
	status := g.run.getStatus()
	nodes := slices.DeleteFunc(status.Nodes, func(node cluster.NodeStatus) bool { return node.Role != role || node.Spare })
	g.Shuffle(len(nodes), func(left, right int) { nodes[left], nodes[right] = nodes[right], nodes[left] })
	getGroupIndex := func(node cluster.NodeStatus) int {
		return slices.IndexFunc(status.Groups, func(group cluster.GroupStatus) bool { return slices.Contains(group.Members, node.Name) })
	}
	for _, node := range nodes {
		if node.Shard == nodes[0].Shard && getGroupIndex(node) == getGroupIndex(nodes[0]) {
			members = append(members, g.run.cluster.GetNode(node.Name))
		}
	}
	return members
}

// awaitRepair returns once node is draining or removed, or after maxDuration, because not every cluster can replace it.
func (r *run) awaitRepair(node *testcluster.Node, includesDrain bool) {
	const maxDuration = 5 * replaceAfter
	deadline := time.Now().Add(maxDuration)
	r.cluster.WaitForStatus(func(status *cluster.Status) error {
		index := slices.IndexFunc(status.Nodes, func(listed cluster.NodeStatus) bool { return listed.Name == node.Name })
		if index < 0 || !includesDrain && status.Nodes[index].Draining || time.Now().After(deadline) {
			r.t.Logf("%s: removed=%t, problems are %q", node.Name, index < 0, status.Problems)
			return nil
		}
		return fmt.Errorf("%s is still a member", node.Name)
	})
}

func (g *generator) listRepairFaults() []fault {
	r := g.run
	kill, start, wipe := (*testcluster.Node).Kill, (*testcluster.Node).Start, (*testcluster.Node).Wipe
	selectZone := func() []*testcluster.Node { return r.cluster.ListNodesInZone(fmt.Sprint(1 + g.IntN(3))) }
	findLogServer := func(nodes []*testcluster.Node) *testcluster.Node {
		return nodes[slices.IndexFunc(nodes, func(node *testcluster.Node) bool { return node.Role == cluster.LogServer })]
	}
	interruptZone := func(interrupt nodeAction, restore ...nodeAction) func() {
		return func() {
			zone := selectZone()
			applyToNodes(zone, interrupt)
			// A clean status promises that saves continue without any one zone.
			position := r.recorder.getPosition()
			testcluster.WaitUntil(r.t, func() error {
				if r.recorder.getPosition() < position+100 {
					return fmt.Errorf("saves stopped at position %d without the zone of %s", position, zone[0].Name)
				}
				return nil
			})
			r.awaitRepair(findLogServer(zone), !g.isOneIn(3))
			applyToNodes(zone, restore...)
		}
	}
	// duringRepair kills one member, and calls disturb when its drain begins.
	duringRepair := func(role cluster.Role, disturb func(peers []*testcluster.Node)) func() {
		return func() {
			members := g.selectMembers(role)
			members[0].Kill()
			r.awaitRepair(members[0], false)
			disturb(members[1:])
			g.sleepUpTo(replaceAfter)
			members[0].Start()
		}
	}
	faults := []fault{
		{"kill a zone", interruptZone(kill, start)},
		{"pause a zone", interruptZone((*testcluster.Node).Pause, (*testcluster.Node).Resume)},
		{"wipe a zone", interruptZone(kill, wipe, start)},
		{"kill the members of a shard in turn", func() {
			members := g.selectMembers(cluster.LogServer)
			for _, member := range members {
				member.Kill()
				g.sleepUpTo(3 * replaceAfter)
			}
			for _, index := range g.Perm(len(members)) {
				members[index].Start()
				g.sleepUpTo(replaceAfter)
			}
		}},
		{"kill a group of indexers", func() {
			members := g.selectMembers(cluster.Indexer)
			applyToNodes(members, kill)
			g.sleepUpTo(5 * replaceAfter)
			applyToNodes(members, start)
		}},
		{"flap a log server", func() {
			flapping := g.selectMembers(cluster.LogServer)[0]
			for range 4 {
				flapping.Kill()
				g.sleepUpTo(2 * replaceAfter)
				flapping.Start()
				g.sleepUpTo(time.Second)
			}
		}},
	}
	for _, role := range []cluster.Role{cluster.LogServer, cluster.Sequencer, cluster.Indexer, cluster.Resolver} {
		if len(r.cluster.ListNodes(role)) == 0 {
			continue
		}
		faults = append(faults,
			fault{"resume a replaced " + string(role), func() {
				paused := g.selectMembers(role)[0]
				paused.Pause()
				r.awaitRepair(paused, true)
				paused.Resume()
			}},
			fault{"interrupt the rejoin of a " + string(role), func() {
				dead := g.selectMembers(role)[0]
				dead.Kill()
				oldDisk := dead.CopyDisk()
				r.awaitRepair(dead, true)
				for range 4 {
					dead.Start()
					g.sleepUpTo(400 * time.Millisecond)
					dead.Kill()
				}
				if g.isOneIn(2) {
					dead.RestoreDisk(oldDisk)
				}
				dead.Start()
			}},
			fault{"kill all nodes during the repair of a " + string(role), duringRepair(role, func([]*testcluster.Node) {
				g.killAtOnce(slices.DeleteFunc(slices.Clone(r.cluster.Nodes), func(node *testcluster.Node) bool { return node.PID == 0 }))
			})},
		)
		if role != cluster.Sequencer {
			faults = append(faults,
				fault{"kill the leader during the repair of a " + string(role), duringRepair(role, func([]*testcluster.Node) {
					g.killAtOnce([]*testcluster.Node{r.cluster.WaitForLeader()})
				})},
				fault{"wipe the spare during the repair of a " + string(role), func() {
					spares := slices.DeleteFunc(r.getStatus().Nodes, func(node cluster.NodeStatus) bool { return node.Role != role || !node.Spare })
					duringRepair(role, func([]*testcluster.Node) {
						for _, spare := range spares {
							applyToNodes([]*testcluster.Node{r.cluster.GetNode(spare.Name)}, kill, wipe, start)
						}
					})()
				}},
				fault{"back up and pause a peer during the repair of a " + string(role), duringRepair(role, func(peers []*testcluster.Node) {
					g.interruptNodes(peers[:1], (*testcluster.Node).Pause, (*testcluster.Node).Resume)
					r.t.Logf("backup: %+v", r.cluster.Invoke(testcluster.Invocation{Arguments: []string{"backup", "--verify"}}))
				})},
			)
		}
	}
	for index, listed := range faults {
		faults[index].inject = func() {
			r.waitForFullMembership()
			listed.inject()
		}
	}
	return g.shuffleFaults(faults)
}

// listIsolations lets the cluster replace nodes that still run, and that the clients of gateway-1 still reach.
func (g *generator) listIsolations(network *testcluster.Network) (faults []fault) {
	r := g.run
	addFault := func(name string, selectNodes func() []*testcluster.Node) {
		faults = append(faults, fault{"isolate " + name, func() {
			r.waitForFullMembership()
			isolated := selectNodes()
			network.Partition(isolated, slices.DeleteFunc(slices.Clone(r.cluster.Nodes), func(node *testcluster.Node) bool {
				return slices.Contains(isolated, node) || node.Name == "gateway-1"
			}))
			time.Sleep(4 * replaceAfter)
			r.t.Logf("replaced nodes are %q", r.getStatus().ReplacedNodes)
			network.Heal()
		}})
	}
	addFault("a zone", func() []*testcluster.Node { return r.cluster.ListNodesInZone(fmt.Sprint(2 + g.IntN(2))) })
	addFault("two members of a shard", func() []*testcluster.Node { return g.selectMembers(cluster.LogServer)[:2] })
	addFault("the leader, a log server and an indexer", func() []*testcluster.Node {
		return []*testcluster.Node{r.cluster.WaitForLeader(), g.selectMembers(cluster.LogServer)[0], g.selectMembers(cluster.Indexer)[0]}
	})
	return g.shuffleFaults(faults)
}
