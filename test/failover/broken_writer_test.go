package failover

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/testutil/failovertest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// splitCount is large enough that a rebuild, which picks replicas at random, meets one that differs.
const splitCount = 8 * cluster.ReplicaCount

// brokenWriter retries each request of a RawWriter.
type brokenWriter struct {
	*testcluster.RawWriter
	t                  *testing.T
	acknowledgedHashes map[change.RunningHash]bool
}

func openBrokenWriter(t *testing.T, c *testcluster.Cluster, agent string) *brokenWriter {
	w := &brokenWriter{c.NewRawWriter(), t, map[change.RunningHash]bool{}}
	testcluster.WaitUntil(t, func() error { return w.OpenSegment(agent) })
	return w
}

func (w *brokenWriter) sendRecord(replicaIndex int, record protocol.Record) {
	testcluster.WaitUntil(w.t, func() error { return w.SendRecord(replicaIndex, record) })
	w.acknowledgedHashes[w.LastTail.Hash] = true
}

// sendLateRecord follows a quorum's acknowledgements. The replica refuses it if it detects the difference before it has acknowledged.
func (w *brokenWriter) sendLateRecord(replicaIndex int, record protocol.Record) {
	testcluster.WaitUntil(w.t, func() error {
		if err := w.SendRecord(replicaIndex, record); !errors.Is(err, testcluster.ErrAppendRefused) {
			return err
		}
		return nil
	})
	w.acknowledgedHashes[w.LastTail.Hash] = true
}

// makeFirstRecord returns a put whose content is its path.
func makeFirstRecord(path string) protocol.Record {
	put := change.Operation{
		Kind: change.Put, Path: path, Size: uint64(len(path)), StoredSize: uint32(len(path)), SHA256: sha256.Sum256([]byte(path)),
	}
	record := protocol.Record{Sequence: 1, Header: codec.Append(nil, &change.Header{Operations: []change.Operation{put}}), Body: []byte(path)}
	record.Checksum = record.ComputeChecksum()
	return record
}

// splitRecords gives each replica in turn, under an agent of its own, another record than the other two. It returns once all are published.
// splitIndexes has the attempts in which that replica acknowledged the other record: it may refuse it, or copy the shared one first.
func splitRecords(t *testing.T, c *testcluster.Cluster, send func(w *brokenWriter, replicaIndex int)) (splitIndexes []int) {
	store := c.Dial()
	splitCounts := make([]int, cluster.ReplicaCount)
	for index := 0; slices.Min(splitCounts) < splitCount/cluster.ReplicaCount; index++ {
		require.Less(t, index, 100*splitCount, "the replicas have acknowledged only %v differing records", splitCounts)
		w := openBrokenWriter(t, c, fmt.Sprint("broken-", index))
		if send(w, index); len(w.acknowledgedHashes) > 1 {
			splitCounts[index%cluster.ReplicaCount]++
			splitIndexes = append(splitIndexes, index)
		}
		receipt, err := store.WaitForOutcome(testcluster.NewContext(t), w.Segment.Agent, 1)
		require.NoError(t, err)
		require.Equal(t, client.StatusApplied, receipt.Status)
	}
	return splitIndexes
}

func rebuildFromLogs(c *testcluster.Cluster) *client.Client {
	var names []string
	for _, node := range append(c.ListNodes(cluster.Resolver), c.ListNodes(cluster.Indexer)...) {
		names = append(names, node.Name)
	}
	failovertest.RestartEmpty(c, names...)
	return c.Dial()
}

func openAndCreateFile(t *testing.T, store *client.Client, agentName, path string) client.Receipt {
	ctx := testcluster.NewContext(t)
	agent, err := store.OpenAgent(ctx, agentName)
	require.NoError(t, err)
	receipt, err := agent.Save(ctx, client.Change{Files: []client.Operation{client.Put(path, []byte(agentName), client.BaseVersion(0))}})
	require.NoError(t, err)
	return receipt
}

func TestBrokenWriterCannotChangeAnotherAgentsOutcomeInARebuild(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t)
	splitIndexes := splitRecords(t, c, func(w *brokenWriter, index int) {
		w.sendRecord(index, makeFirstRecord(fmt.Sprint("other", index)))
		w.sendRecord(index+1, makeFirstRecord(fmt.Sprint("shared", index)))
		w.sendRecord(index+2, makeFirstRecord(fmt.Sprint("shared", index)))
	})
	var expected []client.Receipt
	store := c.Dial()
	for _, index := range splitIndexes {
		expected = append(expected, openAndCreateFile(t, store, "correct", fmt.Sprint("shared", index)))
	}

	rebuilt := rebuildFromLogs(c)
	for _, receipt := range expected {
		actual, err := rebuilt.WaitForOutcome(testcluster.NewContext(t), receipt.Agent, receipt.Sequence)
		require.NoError(t, err)
		require.Equal(t, receipt, actual)
	}
}

func TestPositionHasOneHistoryHashWhicheverReplicaDiffers(t *testing.T) {
	t.Parallel()
	c, ctx := testcluster.Start(t), testcluster.NewContext(t)
	splitRecords(t, c, func(w *brokenWriter, index int) {
		w.sendRecord(index+1, makeFirstRecord(fmt.Sprint("shared", index)))
		w.sendRecord(index+2, makeFirstRecord(fmt.Sprint("shared", index)))
		w.sendLateRecord(index, makeFirstRecord(fmt.Sprint("other", index)))
	})
	expected, err := c.Dial().GetHead(ctx)
	require.NoError(t, err)

	actual, err := rebuildFromLogs(c).GetHead(ctx)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestOneBadBodyOfThreeLeavesAFileReadable(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t)
	splitIndexes := splitRecords(t, c, func(w *brokenWriter, index int) {
		path := fmt.Sprint("shared", index)
		w.sendRecord(index+1, makeFirstRecord(path))
		w.sendRecord(index+2, makeFirstRecord(path))
		bad := makeFirstRecord(path)
		// Adding the generator polynomial leaves the CRC-32C as it is.
		for offset, term := range []byte{0xf1, 0x76, 0xec, 0x05, 0x01} {
			bad.Body[offset] ^= term
		}
		require.Equal(t, bad.Checksum, bad.ComputeChecksum())
		w.sendLateRecord(index, bad)
	})
	requireFiles := func(store *client.Client) {
		for _, index := range splitIndexes {
			file, err := store.ReadFile(testcluster.NewContext(t), fmt.Sprint("shared", index))
			require.NoError(t, err)
			require.Equal(t, file.Path, string(file.Content))
		}
	}
	requireFiles(c.Dial())
	requireFiles(rebuildFromLogs(c))
}

func TestThreeDifferentRecordsBlockNeitherTheNextWriterNorADrain(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t)
	for _, agent := range []string{"reopened", "drained"} {
		w := openBrokenWriter(t, c, agent)
		for index := range cluster.ReplicaCount {
			w.sendRecord(index, makeFirstRecord(fmt.Sprint(agent, index)))
		}
	}
	require.Equal(t, client.StatusApplied, openAndCreateFile(t, c.Dial(), "reopened", "next").Status)
	failovertest.ReplaceNodes(c, c.GetNode("logserver-1"))
	require.Equal(t, client.StatusApplied, openAndCreateFile(t, c.Dial(), "drained", "last").Status)
}
