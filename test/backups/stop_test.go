package backups

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// stopAndCheckWarning reports whether this stop has warned that the archive may be behind.
func (f *fixture) stopAndCheckWarning() bool {
	countWarnings := func() int {
		log, err := os.ReadFile(filepath.Join(f.Directory, "dev.log"))
		require.NoError(f.t, err)
		return strings.Count(string(log), "the archive may lack the last saves")
	}
	earlierCount := countWarnings()
	f.Stop()
	return countWarnings() > earlierCount
}

func TestStopArchivesTheLastSavesOrWarns(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "archive")
	f := &fixture{t: t, Cluster: testcluster.Start(t, "--archive", "file://"+directory, "--sequencers", "1")}
	f.saveVersions(1)
	f.Run("backup")
	f.saveVersions(2)
	for attempt := 0; f.stopAndCheckWarning(); attempt++ { // a slow machine can miss the timeout
		require.Less(t, attempt, 20)
		f.Resume()
		f.Run("backup")
	}
	requireRestore(t, "file://"+directory, 3)

	f.Resume()
	f.GetNode("sequencer-1").Kill()
	require.True(t, f.stopAndCheckWarning())
}

func TestStopWarnsOfSaveWithoutPosition(t *testing.T) {
	t.Parallel()
	f, ctx := startFixture(t), testcluster.NewContext(t)
	agent, err := f.Dial().OpenAgent(ctx, "writer")
	require.NoError(t, err)
	_, err = agent.Save(ctx, client.Change{Files: []client.Operation{client.Put("first", []byte("1"), client.BaseVersion(0))}})
	require.NoError(t, err)
	f.Run("backup")
	for _, node := range slices.Concat(f.ListNodes(cluster.Resolver), f.ListNodes(cluster.Indexer)) {
		node.Kill()
	}
	pending, err := agent.Submit(client.Change{Files: []client.Operation{client.Put("second", []byte("2"), client.BaseVersion(0))}})
	require.NoError(t, err)
	_, err = pending.WaitUntilDurable(ctx)
	require.NoError(t, err)
	require.True(t, f.stopAndCheckWarning())
}
