package client_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// readFixture reads without the cache, so that all content comes from the log servers.
type readFixture struct {
	*testcluster.Cluster
	reader *client.Client
	agent  *client.Agent
}

func (f readFixture) dialUncached(t *testing.T, tunnel bool) *client.Client {
	config := f.GetConfig()
	config.DisableCache, config.Tunnel = true, tunnel
	connected, err := client.Dial(testcluster.NewContext(t), config)
	require.NoError(t, err)
	t.Cleanup(func() { connected.Close() })
	return connected
}

func (f readFixture) saveOperations(t *testing.T, operations ...client.Operation) uint64 {
	receipt, err := f.agent.Save(testcluster.NewContext(t), client.Change{Files: operations})
	require.NoError(t, err)
	require.Equal(t, client.StatusApplied, receipt.Status)
	return receipt.Position
}

func collectElements[T any](t *testing.T, elements iter.Seq2[T, error]) (collected []T) {
	for element, err := range elements {
		require.NoError(t, err)
		collected = append(collected, element)
	}
	return collected
}

func TestReads(t *testing.T) {
	testcluster.MarkAsSmokeTest(t)
	f := readFixture{Cluster: testcluster.Start(t)}
	f.reader = f.dialUncached(t, false)
	var err error
	f.agent, err = f.Dial().OpenAgent(testcluster.NewContext(t), "alice")
	require.NoError(t, err)
	t.Run("absent files and positions", f.testAbsence)
	t.Run("every version of an edited file", f.testEditedFile)
	t.Run("large changes are delivered whole", f.testLargeChanges)
	t.Run("node failures", f.testNodeFailures)
	t.Run("no indexer", f.testIndexerOutage)
}

func (f readFixture) testAbsence(t *testing.T) {
	ctx := testcluster.NewContext(t)
	position := f.saveOperations(t, client.Put("present", []byte("text"), client.Base{}))
	files, err := f.reader.NewSnapshot(position).ReadFiles(ctx, []string{"absent", "present"})
	require.NoError(t, err)
	require.Equal(t, client.File{Entry: client.Entry{Path: "absent"}}, files[0])
	require.Equal(t, "text", string(files[1].Content))
	_, err = f.reader.NewSnapshot(position-1).StatFile(ctx, "present")
	require.ErrorIs(t, err, client.ErrNotFound)

	testcluster.WaitUntil(t, func() error {
		ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
		defer cancel()
		if _, err = f.reader.NewSnapshot(position+1).ReadFile(ctx, "present"); errors.Is(err, client.ErrUnavailable) {
			return err // no indexer responded before the deadline
		}
		return nil
	})
	require.ErrorIs(t, err, client.ErrPositionNotPublished)
}

func (f readFixture) testEditedFile(t *testing.T) {
	data := make([]byte, 50_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	versions := map[uint64][]byte{}
	var version uint64
	for index := range 30 {
		data = slices.Concat(data[:index*1000], []byte("an edit"), data[index*1000:])
		version = f.saveOperations(t, client.Put("edited", data, client.BaseVersion(version)))
		versions[version] = data
	}
	for _, reader := range []*client.Client{f.reader, f.dialUncached(t, true)} {
		deltaCount := 0
		for version, expected := range versions {
			file, err := reader.NewSnapshot(version).ReadFile(testcluster.NewContext(t), "edited")
			require.NoError(t, err)
			require.True(t, slices.Equal(expected, file.Content))
			if file.Locator.Encoding == change.EncodingBaseDelta {
				deltaCount++
			}
		}
		require.Greater(t, deltaCount, len(versions)/2)
	}
}

func (f readFixture) testLargeChanges(t *testing.T) {
	const changeCount, operationCount = 3, 20_000
	ctx := testcluster.NewContext(t)
	var last uint64
	for changeIndex := range changeCount {
		operations := make([]client.Operation, operationCount)
		for index := range operations {
			path := fmt.Sprintf("many/%d/%05d%s", changeIndex, index, strings.Repeat("x", 200))
			operations[index] = client.Put(path, []byte(path), client.Base{})
		}
		last = f.saveOperations(t, operations...)
	}
	// A consumer that stops after each change resumes exactly.
	for from := last - changeCount + 1; from <= last; from++ {
		events := collectElements(t, f.reader.FollowHistory(ctx, client.HistoryFilter{From: from, Limit: 1}))
		require.Equal(t, from, events[0].Position)
		require.Len(t, events[0].Change.Operations, operationCount)
	}
	require.Len(t, collectElements(t, f.reader.ListHistory(ctx, client.HistoryFilter{Prefix: "many"})), changeCount)
	require.Len(t, collectElements(t, f.reader.NewSnapshot(last).ListDifferences(ctx, last-1, "")), operationCount)
}

// testNodeFailures stops each indexer and each log server in turn, in the middle of a tree read and of a follow.
func (f readFixture) testNodeFailures(t *testing.T) {
	ctx := testcluster.NewContext(t)
	snapshot, err := f.reader.OpenSnapshot(ctx, "")
	require.NoError(t, err)
	nextEvent, stopFollowing := iter.Pull2(f.reader.FollowHistory(ctx, client.HistoryFilter{From: snapshot.Position() + 1}))
	defer stopFollowing()
	nodes := append(f.ListNodes(cluster.Indexer), f.ListNodes(cluster.LogServer)...)
	fileCount, previousPath, resumeNode := 0, "", func() {}
	for file, err := range snapshot.ReadTree(ctx, "many") {
		require.NoError(t, err)
		require.Equal(t, file.Path, string(file.Content))
		require.Less(t, previousPath, file.Path)
		if previousPath, fileCount = file.Path, fileCount+1; fileCount%10_000 != 1 || len(nodes) == 0 {
			continue
		}
		resumeNode()
		nodes[0].Pause()
		nodes, resumeNode = nodes[1:], nodes[0].Resume
		position := f.saveOperations(t, client.Put(fmt.Sprint("many/new-", fileCount), nil, client.Base{}))
		var event client.HistoryEvent
		for event.Change == nil {
			event, err, _ = nextEvent()
			require.NoError(t, err)
		}
		require.Equal(t, position, event.Position)
	}
	resumeNode()
	require.Equal(t, 60_000, fileCount)
}

// testIndexerOutage ends one follow by its stream timeout, and another by closing its client.
func (f readFixture) testIndexerOutage(t *testing.T) {
	ctx, config := testcluster.NewContext(t), f.GetConfig()
	config.StreamTimeout = time.Millisecond
	bounded, err := client.Dial(ctx, config)
	require.NoError(t, err)
	defer bounded.Close()
	closed, results := f.dialUncached(t, false), make(chan error)
	for _, indexer := range f.ListNodes(cluster.Indexer) {
		indexer.Pause()
		defer indexer.Resume()
	}
	for _, source := range []*client.Client{bounded, closed} {
		go func() {
			for _, err := range source.FollowHistory(ctx, client.HistoryFilter{}) {
				if err != nil {
					results <- err
				}
			}
		}()
	}
	require.ErrorContains(t, <-results, "no indexer continued the stream")
	require.NoError(t, closed.Close())
	err = <-results
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.ErrorContains(t, err, "the client is closed")
}
