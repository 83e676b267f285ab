package faulttest

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/logquery"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// PrepareDiskLoss is called on a running node. Its result is called later, when the node is down.
type PrepareDiskLoss func(*TestBed, *testcluster.Node) (loseDisk func())

func RunWithDiskLosses(t *testing.T, test func(*TestBed, PrepareDiskLoss)) {
	t.Parallel()
	t.Run("empty disk", func(t *testing.T) {
		test(StartTestBed(t, "--archive", "none"), func(_ *TestBed, node *testcluster.Node) func() { return node.Wipe })
	})
	t.Run("old disk", func(t *testing.T) {
		test(StartTestBed(t, "--archive", "none"), func(bed *TestBed, node *testcluster.Node) func() {
			node.Kill()
			oldDisk := node.CopyDisk()
			node.Start()
			bed.WaitUntilHealthy()
			return func() { node.RestoreDisk(oldDisk) }
		})
	})
}

func RestartEmpty(node *testcluster.Node) {
	node.Kill()
	node.Wipe()
	node.Start()
}

func (b *TestBed) GetHeadPosition() uint64 {
	position, err := b.DialUncached().ResolvePosition(testcluster.NewContext(b.T), "")
	require.NoError(b.T, err)
	return position
}

// RequireAllContentOn reads from a healthy survivor alone what every change put, losing ones included.
// It must hold the changes through oldPosition already, so no read can trigger their repair.
func (b *TestBed) RequireAllContentOn(survivor *testcluster.Node, oldPosition uint64) {
	b.T.Helper()
	ctx, connected := testcluster.NewContext(b.T), b.DialUncached()
	var entries []client.Entry
	var locators []change.Locator
	oldEntryCount := 0
	for published, err := range connected.ListHistory(ctx, client.HistoryFilter{}) {
		require.NoError(b.T, err)
		for _, entry := range published.ListPuts() {
			entries, locators = append(entries, entry), append(locators, entry.Locator)
		}
		if published.Position <= oldPosition {
			oldEntryCount = len(entries)
		}
	}
	require.NotZero(b.T, oldEntryCount)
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
		require.NoError(b.T, err)
	}
	applyToPeers((*testcluster.Node).Pause)
	readLocators(locators[:oldEntryCount])
	applyToPeers((*testcluster.Node).Resume)
	// A replica learns of a cut some rounds late, so its health cannot show that it has the newest records.
	readLocators(locators)

	// Without their slots, the indexers fetch all content from the survivor, and the client verifies it.
	applyToPeers((*testcluster.Node).Kill)
	b.ApplyToRoles((*testcluster.Node).Stop, cluster.Indexer)
	b.ApplyToRoles(func(indexer *testcluster.Node) {
		require.NoError(b.T, os.RemoveAll(filepath.Join(indexer.DataDirectory, "slots")))
		indexer.Start()
	}, cluster.Indexer)
	for _, err := range connected.ReadEntries(ctx, slices.Values(entries)) {
		require.NoError(b.T, err)
	}
}

func WaitForProblem(c *testcluster.Cluster, pattern string) {
	c.WaitForStatus(func(status *cluster.Status) error {
		if !slices.ContainsFunc(status.Problems, regexp.MustCompile(pattern).MatchString) {
			return fmt.Errorf("problems are %q, expected one that matches %q", status.Problems, pattern)
		}
		return nil
	})
}

func FetchRoute(t *testing.T, c *testcluster.Cluster, member *testcluster.Node, path string) (string, error) {
	response, err := c.Connect("").Do(testcluster.NewContext(t), member.GetID(), transport.Request{Method: http.MethodGet, Path: path})
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return string(body), err
}
