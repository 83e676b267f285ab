package faults

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/logquery"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// prepareDiskLoss is called on a running node. Its result is called later, when the node is down.
type prepareDiskLoss func(*testBed, *testcluster.Node) (loseDisk func())

func runWithDiskLosses(t *testing.T, test func(*testBed, prepareDiskLoss)) {
	t.Parallel()
	t.Run("empty disk", func(t *testing.T) {
		test(startTestBed(t, "--archive", "none"), func(_ *testBed, node *testcluster.Node) func() { return node.Wipe })
	})
	t.Run("old disk", func(t *testing.T) {
		test(startTestBed(t, "--archive", "none"), func(bed *testBed, node *testcluster.Node) func() {
			node.Kill()
			oldDisk := node.CopyDisk()
			node.Start()
			bed.WaitUntilHealthy()
			return func() { node.RestoreDisk(oldDisk) }
		})
	})
}

// The last saves are uncut, their agents are dead, and only the paused server
// still has them. The other two form a majority that has never seen them.
func TestLogServerLosesDiskWhileOnlyOtherCopyIsUnreachable(t *testing.T) {
	runWithDiskLosses(t, func(bed *testBed, prepare prepareDiskLoss) {
		servers := bed.ListNodes(cluster.LogServer)
		faultyNode, holder, lagging := servers[0], servers[1], servers[2]
		bed.startLoad().finish()
		loseDisk := prepare(bed, faultyNode)
		load, oldPosition := bed.startLoad(skipDraining), bed.getHeadPosition()
		bed.applyToRoles((*testcluster.Node).Kill, cluster.Sequencer, cluster.Aggregator)
		lagging.Kill()
		load.waitForAcks()
		load.crash()
		holder.Pause()
		faultyNode.Kill()
		loseDisk()
		faultyNode.Start()
		lagging.Start()
		bed.applyToRoles((*testcluster.Node).Start, cluster.Sequencer, cluster.Aggregator)
		bed.WaitForStatus(func(status *cluster.Status) error {
			if !slices.ContainsFunc(status.Problems, func(problem string) bool {
				return strings.Contains(problem, "cannot be recovered") && strings.Contains(problem, holder.Name)
			}) {
				return fmt.Errorf("problems are %q, expected a recovery that waits for %s", status.Problems, holder.Name)
			}
			return nil
		})
		holder.Resume()
		bed.verify()
		bed.WaitUntilHealthy()
		bed.requireAllContentOn(faultyNode, oldPosition)
	})
}

func TestLogServerLosesDiskUnderLiveAgents(t *testing.T) {
	runWithDiskLosses(t, func(bed *testBed, prepare prepareDiskLoss) {
		servers := bed.ListNodes(cluster.LogServer)
		faultyNode, holder, lagging := servers[0], servers[1], servers[2]
		load := bed.startLoad()
		loseDisk := prepare(bed, faultyNode)
		lagging.Kill()
		load.waitForOutcomes()
		oldPosition := bed.getHeadPosition()
		holder.Pause()
		faultyNode.Kill()
		loseDisk()
		faultyNode.Start()
		lagging.Start()
		load.waitForOffers()
		holder.Resume()
		load.finish()
		bed.verify()
		bed.WaitUntilHealthy()
		bed.requireAllContentOn(faultyNode, oldPosition)
	})
}

// The last cuts are only on the paused leader. The other two must not elect one of themselves.
func TestSequencerLosesDiskWhileLeaderIsUnreachable(t *testing.T) {
	runWithDiskLosses(t, func(bed *testBed, prepare prepareDiskLoss) {
		load := bed.startLoad()
		faultyNode := bed.listFollowers(bed.WaitForLeader())[0]
		loseDisk := prepare(bed, faultyNode)
		others := bed.listFollowers(faultyNode)
		holder, lagging := others[0], others[1]
		lagging.Kill()
		load.waitForOutcomes()
		holder.Pause()
		faultyNode.Kill()
		offeredCount := load.GetCounts().Offered
		loseDisk()
		faultyNode.Start()
		lagging.Start()
		load.waitForAcks()
		load.waitForOffers()
		require.LessOrEqual(bed.t, load.GetCounts().GetOutcomeCount(), offeredCount, "ordering went on without the only current voter")
		holder.Resume()
		load.waitForOutcomes()
		bed.WaitUntilHealthy()
		// The remaining two must now have the whole cut history, from which the indexers rebuild.
		holder.Kill()
		bed.applyToRoles(restartEmpty, cluster.Indexer)
		load.finish()
		bed.verify()
	})
}

func restartEmpty(node *testcluster.Node) {
	node.Kill()
	node.Wipe()
	node.Start()
}

func TestIndexerIsRebuiltBesidePeer(t *testing.T) {
	runWithDiskLosses(t, func(bed *testBed, prepare prepareDiskLoss) {
		load := bed.startLoad()
		indexers := bed.ListNodes(cluster.Indexer)
		loseDisk := prepare(bed, indexers[0])
		load.waitForOutcomes()
		indexers[0].Kill()
		loseDisk()
		indexers[0].Start()
		load.waitForOutcomes()
		bed.WaitUntilHealthy()
		indexers[1].Kill()
		load.finish()
		bed.verify()
	})
}

func TestIndexersAreRebuiltFromLogsAlone(t *testing.T) {
	bed := startTestBed(t, "--archive", "none")
	bed.startLoad().finish()
	load := bed.startLoad()
	bed.applyToRoles((*testcluster.Node).Kill, cluster.Indexer, cluster.Aggregator)
	bed.applyToRoles(restartEmpty, cluster.Indexer, cluster.Aggregator)
	load.finish()
	bed.verify()
}

// flipBits damages every file of a stopped node that holds more than metadata,
// at several offsets of its written part.
func flipBits(t testing.TB, node *testcluster.Node) {
	const flipCount, minFileBytes = 7, 4096
	damagedCount := 0
	require.NoError(t, filepath.WalkDir(node.DataDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || strings.HasPrefix(entry.Name(), "node.") {
			return err
		}
		data, err := os.ReadFile(path)
		writtenBytes := len(bytes.TrimRight(data, "\x00"))
		if err != nil || writtenBytes < minFileBytes {
			return err
		}
		for index := range flipCount {
			data[writtenBytes*(index+1)/(flipCount+1)] ^= 1 << index
		}
		damagedCount++
		return os.WriteFile(path, data, 0o600)
	}))
	require.NotZero(t, damagedCount, "%s has no file to damage", node.Name)
}

func TestFlippedBitsAreRepaired(t *testing.T) {
	t.Parallel()
	for _, role := range []cluster.Role{cluster.LogServer, cluster.Sequencer, cluster.Indexer} {
		t.Run(string(role), func(t *testing.T) {
			bed := startTestBed(t, "--archive", "none")
			load, nodes := bed.startLoad(), bed.ListNodes(role)
			load.waitForOffers()
			oldPosition := bed.getHeadPosition()
			nodes[0].Stop()
			flipBits(t, nodes[0])
			nodes[0].Start()
			load.waitForOutcomes()
			bed.WaitUntilHealthy()
			// Without this peer, every quorum and every read of the index needs the damaged node.
			nodes[1].Kill()
			load.finish()
			bed.verify()
			if role == cluster.LogServer {
				bed.requireAllContentOn(nodes[0], oldPosition)
			}
		})
	}
}

func (b *testBed) getHeadPosition() uint64 {
	position, err := b.dialUncached().ResolvePosition(testcluster.NewContext(b.t), "")
	require.NoError(b.t, err)
	return position
}

// requireAllContentOn reads from a healthy survivor alone what every change put, losing ones included.
// It must hold the changes through oldPosition already, so no read can trigger their repair.
func (b *testBed) requireAllContentOn(survivor *testcluster.Node, oldPosition uint64) {
	b.t.Helper()
	ctx, connected := testcluster.NewContext(b.t), b.dialUncached()
	var entries []client.Entry
	var locators []change.Locator
	oldEntryCount := 0
	for published, err := range connected.ListHistory(ctx, client.HistoryFilter{}) {
		require.NoError(b.t, err)
		for _, entry := range published.ListPuts() {
			entries, locators = append(entries, entry), append(locators, entry.Locator)
		}
		if published.Position <= oldPosition {
			oldEntryCount = len(entries)
		}
	}
	require.NotZero(b.t, oldEntryCount)
	applyToPeers := func(action func(*testcluster.Node)) {
		for _, node := range b.ListNodes(cluster.LogServer) {
			if node != survivor {
				action(node)
			}
		}
	}
	// The indexers would serve their own copies, so these reads go to the survivor.
	view, id := b.Connect(b.Token).Views.Get().Clone(), survivor.GetID()
	view.Shards[0].Members = [cluster.ReplicaCount]cluster.NodeID{id, id, id}
	dialer := transport.NewDialer(cluster.NewViewHolder(view), 0, nil)
	defer dialer.Close()
	readLocators := func(locators []change.Locator) {
		_, err := logquery.NewClient(dialer).ReadContent(ctx, locators)
		require.NoError(b.t, err)
	}
	applyToPeers((*testcluster.Node).Pause)
	readLocators(locators[:oldEntryCount])
	applyToPeers((*testcluster.Node).Resume)
	// A replica learns of a cut some rounds late, so its health cannot show that it has the newest records.
	readLocators(locators)

	// Without their slots, the indexers fetch all content from the survivor, and the client verifies it.
	applyToPeers((*testcluster.Node).Kill)
	b.applyToRoles((*testcluster.Node).Stop, cluster.Indexer)
	b.applyToRoles(func(indexer *testcluster.Node) {
		require.NoError(b.t, os.RemoveAll(filepath.Join(indexer.DataDirectory, "slots")))
		indexer.Start()
	}, cluster.Indexer)
	for _, err := range connected.ReadEntries(ctx, slices.Values(entries)) {
		require.NoError(b.t, err)
	}
}
