// Package budgets tests on real processes that disks stay within their budgets, also after a loss of records.
package budgets

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

const acceptanceCommand = "cluster accept-data-loss 1"

// generateContent returns bytes that no encoding compresses, so that a search of the log files finds them.
func generateContent(seed byte) []byte {
	content := make([]byte, 8000)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(content) // never fails
	return content
}

// lossFixture is a cluster that gets its archive only after the loss, so that no checkpoint has the lost records.
type lossFixture struct {
	*testcluster.Cluster
	t          *testing.T
	agent      *client.Agent
	archiveURL string
}

func startLossFixture(t *testing.T) *lossFixture {
	t.Parallel()
	c := testcluster.StartWithoutArchive(t, "--resolvers", "2", "--log-servers", "3", "--spare-log-servers", "1", "--replace-after", "1h")
	agent, err := c.Dial().OpenAgent(testcluster.NewContext(t), "agent")
	require.NoError(t, err)
	return &lossFixture{c, t, agent, "file://" + t.TempDir()}
}

func (f *lossFixture) putFile(expected client.Status, path string, content []byte, baseVersion uint64) uint64 {
	put := client.Put(path, content, client.BaseVersion(baseVersion))
	receipt, err := f.agent.Save(testcluster.NewContext(f.t), client.Change{Files: []client.Operation{put}})
	require.NoError(f.t, err)
	require.Equal(f.t, expected, receipt.Status)
	return receipt.Position
}

func (f *lossFixture) listMembers() []*testcluster.Node {
	return f.ListNodes(cluster.LogServer)[:cluster.ReplicaCount]
}

func damageRecords(nodes []*testcluster.Node, contents ...[]byte) {
	for _, node := range nodes {
		for _, content := range contents {
			node.DamageRecord(string(content[:32]))
		}
	}
}

// emptyIndexers discards the content that they have cached.
func emptyIndexers(nodes ...*testcluster.Node) {
	for _, node := range nodes {
		node.Kill()
		node.Wipe()
	}
	for _, node := range nodes {
		node.Start()
	}
}

// waitForBlockedCheckpoint requires that there is no checkpoint until the status has a problem with text.
func (f *lossFixture) waitForBlockedCheckpoint(text string) {
	f.WaitForStatus(func(status *cluster.Status) error {
		require.True(f.t, status.Archive == nil || status.Archive.CheckpointPosition == 0, "a checkpoint covers the loss")
		hasText := func(problem string) bool {
			return strings.Contains(problem, "checkpoints fail") && strings.Contains(problem, text)
		}
		if !slices.ContainsFunc(status.Problems, hasText) {
			return fmt.Errorf("no problem of %q has %q", status.Problems, text)
		}
		return nil
	})
}

func readVersion(t *testing.T, c *testcluster.Cluster, path string, version uint64) ([]byte, error) {
	ctx, config := testcluster.NewContext(t), c.GetConfig()
	config.DisableCache = true
	store, err := client.Dial(ctx, config)
	require.NoError(t, err)
	defer store.Abort()
	file, err := store.NewSnapshot(version).ReadFile(ctx, path)
	return file.Content, err
}

func requireContent(t *testing.T, c *testcluster.Cluster, path string, version uint64, expected []byte) {
	t.Helper()
	content, err := readVersion(t, c, path, version)
	require.NoError(t, err)
	require.Equal(t, expected, content)
}

func requireLost(t *testing.T, c *testcluster.Cluster, version uint64) {
	t.Helper()
	_, err := readVersion(t, c, "lost", version)
	require.ErrorIs(t, err, client.ErrContentLost)
}

func TestAcceptedLossIsArchivedAsATombstone(t *testing.T) {
	f := startLossFixture(t)
	lost, loser, kept := generateContent(1), generateContent(2), generateContent(3)
	lostVersion := f.putFile(client.StatusApplied, "lost", lost, 0)
	deltaVersion := f.putFile(client.StatusApplied, "lost", append(slices.Clone(lost), "edit"...), lostVersion)
	keptVersion := f.putFile(client.StatusApplied, "kept", kept, 0)
	f.putFile(client.StatusConflict, "kept", loser, 0)
	damageRecords(f.listMembers(), lost, loser)
	emptyIndexers(f.ListNodes(cluster.Indexer)...)
	f.Run("cluster", "set-archive", f.archiveURL)
	f.waitForBlockedCheckpoint("`cutlog " + acceptanceCommand + "`")

	f.Run(strings.Fields(acceptanceCommand)...)
	f.Run("backup")
	f.WaitUntilHealthy()
	requireResults := func(c *testcluster.Cluster) {
		requireLost(t, c, deltaVersion)
		requireContent(t, c, "kept", keptVersion, kept)
		_, err := readVersion(t, c, "absent", keptVersion)
		require.ErrorIs(t, err, client.ErrNotFound)
	}
	requireResults(f.Cluster)
	requireLost(t, f.Cluster, lostVersion)
	restored := testcluster.Restore(t, f.archiveURL, "--archive", "file://"+t.TempDir())
	requireResults(restored)
	requireLost(t, restored, lostVersion)
	restored.Stop()

	// The collection removes the tombstone of the base.
	f.Run("gc", "--before", fmt.Sprint(keptVersion), "--force")
	emptyIndexers(f.ListNodes(cluster.Indexer)...)
	f.WaitUntilHealthy()
	requireLost(t, f.Cluster, keptVersion)
	_, err := readVersion(t, f.Cluster, "lost", lostVersion)
	require.ErrorIs(t, err, client.ErrPositionExpired)
	f.Run("archive", "--skip-undecodable")
	require.Zero(t, f.Invoke(testcluster.Invocation{Arguments: []string{"put", "lost", "--force"}, Stdin: "new"}).ExitCode)
	require.Equal(t, "new", f.Run("cat", "lost"))
}

func TestUnreachableRecordIsNoLossUntilItsServerIsRemoved(t *testing.T) {
	f := startLossFixture(t)
	kept, loser := generateContent(1), generateContent(2)
	keptVersion := f.putFile(client.StatusApplied, "kept", kept, 0)
	f.putFile(client.StatusConflict, "kept", loser, 0)
	holder, others := f.listMembers()[0], f.listMembers()[1:]
	holder.Kill()
	damageRecords(others, loser)
	f.WaitForStatus(func(status *cluster.Status) error {
		if !strings.Contains(fmt.Sprint(status.Problems), holder.Name+" is down") {
			return fmt.Errorf("%s is not down: %q", holder.Name, status.Problems)
		}
		return nil
	})
	f.Run("cluster", "set-archive", f.archiveURL)
	refusal := f.Invoke(testcluster.Invocation{Arguments: strings.Fields(acceptanceCommand)})
	require.Contains(t, refusal.Stderr, holder.Name+" is down")
	require.Equal(t, 1, f.Invoke(testcluster.Invocation{Arguments: []string{"backup", "--timeout", "1s"}}).ExitCode)

	f.Run("node", "remove", holder.Name, "--force", "--accept-data-loss", "--assume-stopped", holder.Name)
	f.Run("backup")
	requireContent(t, f.Cluster, "kept", keptVersion, kept)
}

func TestCheckpointCombinesTheCachesOfAGroup(t *testing.T) {
	f := startLossFixture(t)
	indexers, contents := f.ListNodes(cluster.Indexer), [][]byte{generateContent(1), generateContent(2)}
	var versions []uint64
	for index, content := range contents {
		indexers[1-index].Stop()
		versions = append(versions, f.putFile(client.StatusApplied, fmt.Sprint(index), content, 0))
		requireContent(t, f.Cluster, fmt.Sprint(index), versions[index], content)
		damageRecords(f.listMembers(), content)
		indexers[1-index].Start()
	}
	f.Run(strings.Fields(acceptanceCommand)...)
	f.Run("cluster", "set-archive", f.archiveURL)
	f.Run("backup")
	emptyIndexers(indexers...)
	for index, content := range contents {
		requireContent(t, f.Cluster, fmt.Sprint(index), versions[index], content)
	}
}

func TestContentThatOneIndexerHasIsNoLoss(t *testing.T) {
	for index := range 2 {
		t.Run(fmt.Sprint("emptied indexer ", index), func(t *testing.T) {
			f, content := startLossFixture(t), generateContent(1)
			version, indexers := f.putFile(client.StatusApplied, "cached", content, 0), f.ListNodes(cluster.Indexer)
			indexers[index].Kill()
			requireContent(t, f.Cluster, "cached", version, content)
			damageRecords(f.listMembers(), content)
			emptyIndexers(indexers[index])
			f.Run(strings.Fields(acceptanceCommand)...)
			f.Run("cluster", "set-archive", f.archiveURL)
			f.Run("backup")
			emptyIndexers(indexers...)
			requireContent(t, f.Cluster, "cached", version, content)
		})
	}
}
