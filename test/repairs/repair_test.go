package repairs

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/bench/loadgen"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/faulttest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// replaceAfter exceeds the pauses of a loaded machine.
const replaceAfter = "4s"

// lowerRate is for a load that continues during a repair. The status of an overloaded cluster never becomes clean.
func lowerRate(config *loadgen.Config) { config.Rate, config.PointReadRate = 60, 10 }

func findNodeStatus(status *cluster.Status, name string) (cluster.NodeStatus, bool) {
	if index := slices.IndexFunc(status.Nodes, func(node cluster.NodeStatus) bool { return node.Name == name }); index >= 0 {
		return status.Nodes[index], true
	}
	return cluster.NodeStatus{}, false
}

func waitForReplacement(b *faulttest.TestBed, nodes ...*testcluster.Node) {
	b.T.Helper()
	b.WaitForStatus(func(status *cluster.Status) error {
		for _, node := range nodes {
			if _, isListed := findNodeStatus(status, node.Name); isListed {
				return fmt.Errorf("%s is still a member; problems are %q", node.Name, status.Problems)
			}
		}
		return nil
	})
}

// restartAndWait starts nodes, and waits until all are members of a healthy cluster.
func restartAndWait(b *faulttest.TestBed, nodes ...*testcluster.Node) {
	b.T.Helper()
	for _, node := range nodes {
		node.Start()
	}
	b.WaitForStatus(func(status *cluster.Status) error {
		if problems := testcluster.ListProblems(status); len(status.Nodes) != len(b.Nodes) || len(problems) > 0 {
			return fmt.Errorf("the status has %d of %d nodes, and the problems %q", len(status.Nodes), len(b.Nodes), problems)
		}
		return nil
	})
}

func saveFile(t *testing.T, agent *client.Agent) error {
	put := client.Put(fmt.Sprint(agent.Name(), agent.NextSequence()), []byte("text"), client.Base{})
	_, err := agent.Save(testcluster.NewContext(t), client.Change{Files: []client.Operation{put}})
	return err
}

func killNodes(nodes ...*testcluster.Node) {
	for _, node := range nodes {
		node.Kill()
	}
}

func TestPlacementIsRestoredWhenAZoneReturns(t *testing.T) {
	// The spares are in zone 1, so each replacement puts two members there.
	bed := faulttest.StartTestBed(t, "--zones", "3", "--gateways", "3", "--spare-log-servers", "1", "--spare-sequencers", "1",
		"--replace-after", replaceAfter)
	bed.WaitUntilHealthy()
	running, lost := bed.StartLoad(lowerRate), bed.ListNodesInZone("2")
	killNodes(lost...)
	waitForReplacement(bed, bed.GetNode("sequencer-2"), bed.GetNode("logserver-2"))
	faulttest.WaitForProblem(bed.Cluster, "the loss of zone 1 would stop shard 1: it has logserver-")
	faulttest.WaitForProblem(bed.Cluster, "the loss of zone 1 would stop the voters: it has sequencer-")
	running.WaitForOutcomes()
	restartAndWait(bed, lost...)
	killNodes(bed.ListNodesInZone("1")...)
	running.Finish()
	bed.Verify()
}

func TestSparesReplaceEveryRoleOfTheReadTier(t *testing.T) {
	bed := faulttest.StartTestBed(t, "--resolvers", "2", "--spare-resolvers", "1", "--spare-indexers", "1", "--spare-aggregators", "1",
		"--replace-after", replaceAfter)
	bed.WaitUntilHealthy()
	running := bed.StartLoad(lowerRate)
	dead := []*testcluster.Node{bed.GetNode("indexer-1"), bed.GetNode("resolver-1"), bed.GetNode("aggregator-1")}
	killNodes(dead...)
	waitForReplacement(bed, dead...)
	bed.WaitUntilHealthy()
	// The dead ones return as spares, on an old disk or an empty one, and then replace their former peers.
	dead[0].Wipe()
	restartAndWait(bed, dead...)
	dead = []*testcluster.Node{bed.GetNode("indexer-2"), bed.GetNode("resolver-2"), bed.GetNode("aggregator-2")}
	killNodes(dead...)
	running.WaitForOutcomes()
	waitForReplacement(bed, dead...)
	bed.WaitUntilHealthy()
	running.Finish()
	bed.Verify()
}

func TestOtherGroupTakesTheSlotsOfADeadGroup(t *testing.T) {
	bed := faulttest.StartTestBed(t, "--indexers", "4", "--replace-after", replaceAfter)
	bed.WaitUntilHealthy()
	bed.StartLoad(lowerRate).Finish()
	bed.Run("backup")
	dead := []*testcluster.Node{bed.GetNode("indexer-1"), bed.GetNode("indexer-2")}
	killNodes(dead...)
	waitForReplacement(bed, dead...)
	bed.Verify()
	running := bed.StartLoad(lowerRate)
	restartAndWait(bed, dead...)
	bed.WaitForStatus(func(status *cluster.Status) error {
		if len(status.Groups) != 2 || status.Groups[1].SlotCount != cluster.SlotCount/2 {
			return fmt.Errorf("the groups are %+v, expected two equal ones", status.Groups)
		}
		return nil
	})
	running.Finish()
	bed.Verify()
}

func TestSparesCopyASoleSurvivor(t *testing.T) {
	t.Parallel()
	bed := faulttest.NewTestBed(t, testcluster.StartWithoutArchive(t, "--spare-log-servers", "2", "--replace-after", replaceAfter))
	bed.StartLoad(lowerRate).Finish()
	bed.WaitUntilHealthy()
	position, servers := bed.GetHeadPosition(), bed.ListNodes(cluster.LogServer)
	agent, err := bed.Dial().OpenAgent(testcluster.NewContext(t), "open-during-the-failure")
	require.NoError(t, err)
	require.NoError(t, saveFile(t, agent))
	killNodes(servers[:2]...)
	// Only the dead members can prove where that agent's segment ends, so they stay draining.
	for _, dead := range servers[:2] {
		faulttest.WaitForProblem(bed.Cluster,
			dead.Name+` is draining: its removal waits for \d+ open segments to be closed, which needs logserver-`)
	}
	faulttest.WaitForProblem(bed.Cluster, "cannot be recovered, so their agents cannot be reopened: they wait for logserver-1, logserver-2")
	running := bed.StartLoad(lowerRate)
	bed.WaitForStatus(func(status *cluster.Status) error {
		for _, spare := range servers[3:] {
			if node, _ := findNodeStatus(status, spare.Name); node.Shard != 1 || node.Backfilling || node.UnderReplicatedSegments > 0 {
				return fmt.Errorf("%s is not a complete member: %+v", spare.Name, node)
			}
		}
		return nil
	})
	running.Finish()
	bed.RequireAllContentOn(servers[3], position)
	restartAndWait(bed, slices.Delete(servers, 3, 4)...) // that check has killed all other log servers
	require.NoError(t, saveFile(t, agent))
}

func TestStatusPrintsTheCommandThatGivesUpTwoLostMembers(t *testing.T) {
	bed := faulttest.StartTestBed(t, "--spare-log-servers", "2", "--replace-after", replaceAfter)
	bed.WaitUntilHealthy()
	ctx, store := testcluster.NewContext(t), bed.Dial()
	agent, err := store.OpenAgent(ctx, "open-during-the-failure")
	require.NoError(t, err)
	require.NoError(t, saveFile(t, agent))
	killNodes(bed.ListNodes(cluster.LogServer)[:2]...)
	faulttest.WaitForProblem(bed.Cluster, "logserver-1 is draining")
	faulttest.WaitForProblem(bed.Cluster, "logserver-2 is draining")
	var commands []string
	testcluster.WaitUntil(t, func() error {
		output := bed.Invoke(testcluster.Invocation{Arguments: []string{"status"}}).Stdout
		match := regexp.MustCompile("cannot be recovered.*`(cutlog node remove .*)`").FindStringSubmatch(output)
		if match == nil {
			return fmt.Errorf("the status is %s", output)
		}
		commands = strings.Split(match[1], " && ")
		return nil
	})
	for _, command := range commands {
		bed.Run(strings.Fields(command)[1:]...)
	}
	bed.WaitUntilHealthy()
	_, err = store.OpenAgent(ctx, agent.Name())
	require.NoError(t, err)
}

func TestShardWithoutASpareIsRetiredAndFormedAgain(t *testing.T) {
	bed := faulttest.StartTestBed(t, "--log-servers", "6", "--replace-after", replaceAfter)
	running, dead := bed.StartLoad(lowerRate), bed.GetNode("logserver-6")
	waitForSpareCount := func(expected int) {
		bed.WaitForStatus(func(status *cluster.Status) error {
			spares := slices.DeleteFunc(status.Nodes, func(node cluster.NodeStatus) bool { return !node.Spare })
			if problems := testcluster.ListProblems(status); len(spares) != expected || len(problems) > 0 {
				return fmt.Errorf("the status has %d spares, and the problems %q", len(spares), problems)
			}
			return nil
		})
	}
	dead.Kill()
	waitForSpareCount(2)
	// Empty indexers can get that shard's content only from the archive.
	bed.ApplyToRoles(faulttest.RestartEmpty, cluster.Indexer)
	running.Finish()
	bed.Run("backup")
	bed.Verify()
	running = bed.StartLoad(lowerRate)
	restartAndWait(bed, dead)
	waitForSpareCount(0)
	running.Finish()
	bed.Verify()
}

func TestRejoinedNodeKeepsItsNewID(t *testing.T) {
	bed := faulttest.StartTestBed(t, "--spare-log-servers", "1", "--replace-after", replaceAfter)
	bed.Run("tag", "first")
	server := bed.GetNode("logserver-1")
	notesPath := filepath.Join(server.DataDirectory, "notes.txt")
	require.NoError(t, os.WriteFile(notesPath, nil, 0o600))
	server.Kill()
	waitForReplacement(bed, server)
	bed.Stop()
	bed.Resume() // its view has the removal
	restartAndWait(bed)
	require.FileExists(t, notesPath)

	// A restore from copies deletes the state file, and the cluster file has the former ID.
	bed.Stop()
	for _, node := range bed.Nodes {
		node.RestoreDisk(node.CopyDisk())
	}
	bed.RestoreCopies()
	bed.Resume()
	restartAndWait(bed)
	require.Contains(t, bed.Run("tag"), "first")
}

func TestReplacedNodeStaysAwayAfterItsRemoval(t *testing.T) {
	bed := faulttest.StartTestBed(t, "--spare-log-servers", "1", "--replace-after", replaceAfter)
	server := bed.GetNode("logserver-1")
	server.Kill()
	waitForReplacement(bed, server)
	require.Equal(t, "removed logserver-1", strings.TrimSpace(bed.Run("node", "remove", server.Name)))
	require.Contains(t, bed.Invoke(testcluster.Invocation{Arguments: server.Command[1:]}).Stderr, "was removed from the cluster")
}
