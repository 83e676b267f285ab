package indexer_test

import (
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/server/indexer/slotstore"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func getSlotDirectory(indexer *testcluster.Node) string {
	return filepath.Join(indexer.DataDirectory, "slots")
}

func TestReadsAreTheSameAfterEveryKindOfRebuild(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.save(makeCreation("gone"), makeCreation("directory/file"))
	f.save(client.Delete("gone", client.BaseVersion(1)))
	require.Equal(t, change.StatusApplied, f.save(makeBulkCreations(2000)...).Status)
	conflicting := []client.Operation{client.Assert("gone", client.BaseVersion(1)), makeCreation("directory")}
	expected := []change.Conflict{
		{Path: "gone", Reason: change.VersionMismatch, Position: 2, Agent: "agent"},
		{Path: "directory", Reason: change.PathCollision, Position: 1, Agent: "agent"},
	}
	require.Equal(t, expected, f.save(conflicting...).Conflicts)

	t.Log("after a restart, only the slots know the deletion")
	for _, indexer := range f.indexers {
		indexer.Stop()
		indexer.Start()
	}
	require.Equal(t, expected, f.save(conflicting...).Conflicts)

	t.Log("one indexer's tables have flipped bits, and the other has only the index of an earlier release")
	for _, indexer := range f.indexers {
		f.waitForReceipts(indexer)
		f.waitForFile(indexer, "bulk/file0")
		indexer.Stop()
	}
	tables, err := filepath.Glob(filepath.Join(getSlotDirectory(f.indexers[0]), "*.sst"))
	require.NoError(t, err)
	require.NotEmpty(t, tables)
	for _, table := range tables {
		data, err := os.ReadFile(table)
		require.NoError(t, err)
		data[10] ^= 1
		require.NoError(t, os.WriteFile(table, data, 0o600))
	}
	require.NoError(t, os.RemoveAll(getSlotDirectory(f.indexers[1])))
	obsolete := filepath.Join(f.indexers[1].DataDirectory, "index")
	require.NoError(t, os.Rename(filepath.Join(f.indexers[1].DataDirectory, "resolver"), obsolete))
	for _, indexer := range f.indexers {
		indexer.Start()
		f.waitForReceipts(indexer)
		f.waitForFile(indexer, "bulk/file0")
	}
	require.NoDirExists(t, obsolete)

	t.Log("without the log servers, an empty indexer gets the history from its peer")
	f.restartEmptyWithoutLogServers(f.indexers[1])
	f.waitForReceipts(f.indexers[1])
}

func (f *fixture) restartEmptyWithoutLogServers(indexer *testcluster.Node) {
	indexer.Kill()
	indexer.Wipe()
	for _, server := range f.ListNodes(cluster.LogServer) {
		server.Pause()
		f.t.Cleanup(server.Resume)
	}
	indexer.Start()
}

func fetchMetrics(indexer *testcluster.Node) (string, error) {
	response, err := http.Get("http://" + indexer.Address + "/metrics")
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	return string(metrics), err
}

func (f *fixture) waitForMetric(indexer *testcluster.Node, line string) {
	testcluster.WaitUntil(f.t, func() error {
		metrics, err := fetchMetrics(indexer)
		if err == nil && !strings.Contains(metrics, line+"\n") {
			return fmt.Errorf("the metrics of %s lack %q", indexer.Name, line)
		}
		return err
	})
}

func TestEmptyIndexerCopiesALongHistoryWithItsContent(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.save(makeCreation("directory/file"))
	filler := client.Change{Files: []client.Operation{client.Assert("absent", client.BaseVersion(0))}}
	for range 101 {
		for range 1000 {
			_, err := f.agent.Submit(filler)
			require.NoError(t, err)
		}
		f.save(filler.Files...)
	}
	f.waitForFile(f.indexers[0], "directory/file")
	f.restartEmptyWithoutLogServers(f.indexers[1])
	f.waitForMetric(f.indexers[1], fmt.Sprint("cutlog_indexer_slot_copies_total ", cluster.SlotCount))
	f.waitForFile(f.indexers[1], "directory/file")
	f.waitForReceipts(f.indexers[1])
}

func TestSlotsOfAnotherHistoryAreReportedAndThenOutvoted(t *testing.T) {
	t.Parallel()
	f := startFixture(t, "--indexers", "3")
	f.save(makeCreation("file"))
	for _, indexer := range f.indexers {
		f.waitForFile(indexer, "file")
		indexer.Stop()
	}
	require.NoError(t, os.RemoveAll(getSlotDirectory(f.indexers[0])))
	options := slotstore.Options{FS: vfs.Default, Directory: getSlotDirectory(f.indexers[0]), Logger: slog.New(slog.DiscardHandler)}
	forged, err := slotstore.Open(options)
	require.NoError(t, err)
	forged.Create(cluster.GetPathSlot("file"))
	forged.Append(forged.GetSlots(), change.Head{}, change.Head{Position: 1, HistoryHash: change.Hash{1}}, nil)
	require.NoError(t, forged.Close())

	f.indexers[0].Start()
	f.WaitForStatus(func(status *cluster.Status) error {
		if !strings.Contains(strings.Join(status.Problems, "\n"), "the history of its slots differs") {
			return fmt.Errorf("the problems are %q", status.Problems)
		}
		return nil
	})
	f.indexers[1].Start()
	f.indexers[2].Start()
	f.waitForFile(f.indexers[0], "file")
	f.WaitUntilHealthy()
}
