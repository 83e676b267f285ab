package indexer_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/indexquery"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/server/indexer/index"
	"github.com/civet-labs/cutlog/internal/server/resolver/ordering"
	"github.com/civet-labs/cutlog/internal/server/resolver/rule"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

type fixture struct {
	*testcluster.Cluster
	t        *testing.T
	ctx      context.Context
	dialer   *transport.Dialer
	agent    *client.Agent
	indexers []*testcluster.Node
	receipts []client.Receipt
}

func startFixture(t *testing.T, arguments ...string) *fixture {
	f := &fixture{Cluster: testcluster.Start(t, arguments...), t: t, ctx: testcluster.NewContext(t)}
	f.dialer, f.indexers = f.Connect(""), f.ListNodes(cluster.Indexer)
	var err error
	f.agent, err = f.Dial().OpenAgent(f.ctx, "agent")
	require.NoError(t, err)
	return f
}

func (f *fixture) save(files ...client.Operation) client.Receipt {
	receipt, err := f.agent.Save(f.ctx, client.Change{Files: files})
	require.NoError(f.t, err)
	f.receipts = append(f.receipts, receipt)
	return receipt
}

func makeCreation(path string) client.Operation {
	return client.Put(path, []byte(path), client.BaseVersion(0))
}

// waitForReceipts waits until an indexer gives every receipt that the agent got.
func (f *fixture) waitForReceipts(indexer *testcluster.Node) {
	testcluster.WaitUntil(f.t, func() error {
		for _, expected := range f.receipts {
			published, err := indexquery.NewNodeClient(f.dialer, indexer.GetID()).FindChange(f.ctx, protocol.ChangeQuery{Agent: "agent", Sequence: expected.Sequence})
			if err != nil {
				return err
			}
			if published.Status != expected.Status || published.Position != expected.Position || !slices.Equal(published.Conflicts, expected.Conflicts) {
				return fmt.Errorf("%s has %+v, expected %+v", indexer.Name, published.Receipt, expected)
			}
		}
		return nil
	})
}

func getIndexDirectory(indexer *testcluster.Node) string {
	return filepath.Join(indexer.DataDirectory, "index")
}

func TestReceiptsAreTheSameAfterEveryKindOfRebuild(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.save(makeCreation("gone"), makeCreation("directory/file"))
	f.save(client.Delete("gone", client.BaseVersion(1)))
	var bulk []client.Operation
	for file := range 2000 {
		bulk = append(bulk, makeCreation(fmt.Sprint("bulk/file", file)))
	}
	require.Equal(t, change.StatusApplied, f.save(bulk...).Status)
	conflicting := []client.Operation{client.Assert("gone", client.BaseVersion(1)), makeCreation("directory")}
	expected := []change.Conflict{{Path: "gone", Reason: change.VersionMismatch, Position: 2, Agent: "agent"}, {Path: "directory", Reason: change.PathCollision, Position: 1, Agent: "agent"}}
	require.Equal(t, expected, f.save(conflicting...).Conflicts)

	t.Log("after a restart, only the index knows the deletion")
	for _, indexer := range f.indexers {
		indexer.Stop()
		indexer.Start()
	}
	require.Equal(t, expected, f.save(conflicting...).Conflicts)

	t.Log("one index has a flipped bit and the other is empty, so both are rebuilt from the logs")
	for _, indexer := range f.indexers {
		f.waitForReceipts(indexer)
		indexer.Stop()
	}
	tables, err := filepath.Glob(filepath.Join(getIndexDirectory(f.indexers[0]), "*.sst"))
	require.NoError(t, err)
	require.NotEmpty(t, tables)
	for _, table := range tables {
		data, err := os.ReadFile(table)
		require.NoError(t, err)
		data[10] ^= 1
		require.NoError(t, os.WriteFile(table, data, 0o600))
	}
	f.indexers[1].Wipe()
	for _, indexer := range f.indexers {
		indexer.Start()
		f.waitForReceipts(indexer)
	}

	t.Log("without the log servers, an empty indexer copies its peer")
	f.indexers[1].Kill()
	f.indexers[1].Wipe()
	for _, server := range f.ListNodes(cluster.LogServer) {
		server.Pause()
		defer server.Resume()
	}
	f.indexers[1].Start()
	f.waitForReceipts(f.indexers[1])
}

// forgeIndex gives a stopped indexer a history in which the first change was invalid.
func (f *fixture) forgeIndex(indexer *testcluster.Node) {
	require.NoError(f.t, os.RemoveAll(getIndexDirectory(indexer)))
	forged, err := index.Open(index.Options{FS: vfs.Default, Directory: getIndexDirectory(indexer), Logger: slog.New(slog.DiscardHandler)})
	require.NoError(f.t, err)
	published, err := indexquery.NewClient(f.dialer).GetChange(f.ctx, 1)
	require.NoError(f.t, err)
	require.Equal(f.t, "agent", published.Agent)
	forged.Append(&ordering.Change{CutNumber: 1, Log: 1, Sequence: 1, Agent: "agent"}, rule.New(rule.Seed{}).Resolve(1, "agent", 1, &rule.Parsed{}))
	cancelled, cancel := context.WithCancel(f.ctx)
	cancel()
	require.NoError(f.t, errors.Join(forged.Run(cancelled), forged.Close()))
}

func TestDivergedIndexerIsReportedAndThenOutvoted(t *testing.T) {
	t.Parallel()
	f := startFixture(t, "--indexers", "3")
	f.save(makeCreation("file"))
	f.indexers[0].Stop()
	f.forgeIndex(f.indexers[0])
	f.indexers[2].Stop()
	f.indexers[0].Start()
	f.WaitForStatus(func(status *cluster.Status) error {
		if !strings.Contains(strings.Join(status.Problems, "\n"), "history differs") {
			return fmt.Errorf("the problems are %q", status.Problems)
		}
		return nil
	})
	f.indexers[2].Start()
	f.waitForReceipts(f.indexers[0])
	f.WaitUntilHealthy()
}

func TestBadQueriesAreRefusedWithTheirCause(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.save(makeCreation("file"))
	queries := indexquery.NewClient(f.dialer)
	_, err := queries.GetState(f.ctx, protocol.At{Position: math.MaxUint64})
	require.ErrorIs(t, err, apierror.PositionNotPublished)
	_, err = queries.GetEntries(f.ctx, protocol.At{Head: true}, []string{"a/../b"})
	require.ErrorIs(t, err, apierror.InvalidArgument)
	for _, sequence := range []uint64{0, 2, math.MaxUint64} {
		_, err = queries.FindChange(f.ctx, protocol.ChangeQuery{Agent: "agent", Sequence: sequence})
		require.ErrorIs(t, err, apierror.NotFound)
	}
	malformed := protocol.OverrideGate
	for malformed.ID = protocol.GetState.ID; malformed.ID <= protocol.FindChange.ID; malformed.ID++ {
		_, err := transport.CallNode(f.ctx, f.dialer, f.indexers[0].GetID(), malformed, &protocol.Empty{})
		require.ErrorIs(t, err, apierror.InvalidArgument)
	}
	statistics, err := queries.GetStatistics(f.ctx)
	require.NoError(t, err)
	require.LessOrEqual(t, statistics.Position, uint64(1))
}

func TestOutcomeWithManyConflictsIsComplete(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	var creations []client.Operation
	var expected []change.Conflict
	for file := range 5000 {
		path := fmt.Sprint("bulk/file", file)
		creations = append(creations, makeCreation(path))
		expected = append(expected, change.Conflict{Path: path, Reason: change.VersionMismatch, Position: 1, Agent: "agent"})
	}
	require.Equal(t, change.StatusApplied, f.save(creations...).Status)
	require.Equal(t, expected, f.save(creations...).Conflicts)
	require.Equal(t, change.StatusApplied, f.save(makeCreation("file")).Status)
}
