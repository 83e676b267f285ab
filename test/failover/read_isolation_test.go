package failover

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/indexquery"
	"github.com/civet-labs/cutlog/internal/testutil/failovertest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func saveOperations(t *testing.T, store *client.Client, name string, operations ...client.Operation) client.Receipt {
	t.Helper()
	agent, err := store.OpenAgent(testcluster.NewContext(t), name)
	require.NoError(t, err)
	receipt, err := agent.Save(testcluster.NewContext(t), client.Change{Files: operations})
	require.NoError(t, err)
	return receipt
}

func killGroup(c *testcluster.Cluster, view *cluster.View, slot cluster.Slot) {
	for _, member := range view.GetSlotOwner(slot).Members {
		node, _ := view.FindNode(member)
		c.GetNode(node.Name).Kill()
	}
}

func TestLargeLoserNamesEveryWinner(t *testing.T) {
	t.Parallel()
	const deletionCount, directoryCount = 9000, 600 // a resolver remembers no change with so many deletions
	c := testcluster.Start(t, "--sequencers", "1", "--indexers", "4", "--resolvers", "1")
	store := c.Dial()
	var creations, deletions, losing []client.Operation
	expected := map[string]string{}
	for index := range deletionCount {
		path := fmt.Sprint("file", index)
		creations = append(creations, client.Put(path, nil, client.Base{}))
		deletions = append(deletions, client.Delete(path, client.BaseVersion(1)))
		losing, expected[path] = append(losing, client.Put(path, nil, client.BaseVersion(1))), "second"
	}
	for index := range directoryCount {
		path := fmt.Sprint("directory", index)
		creations = append(creations, client.Put(path+"/a", nil, client.Base{}))
		deletions = append(deletions, client.Put(path+"/b", nil, client.Base{}))
		if losing, expected[path] = append(losing, client.Put(path, nil, client.Base{})), "first"; index%2 == 0 {
			losing, expected[path] = append(losing, client.Delete(path+"/a", client.BaseVersion(1))), "second"
		}
	}
	saveOperations(t, store, "first", creations...)
	saveOperations(t, store, "second", deletions...)
	requireWinners := func() {
		winners := map[string]string{}
		for _, conflict := range saveOperations(t, store, "loser", losing...).Conflicts {
			winners[conflict.Path] = conflict.Agent
		}
		require.Equal(t, expected, winners)
	}
	requireWinners()
	killGroup(c, c.Connect("").Views.Get(), 0)
	requireWinners()
}

// An indexer holds a shared budget during a fetch, so it must not wait for a shard that is down.
func TestReadsOfADeadShardDelayNoOthers(t *testing.T) {
	t.Parallel()
	// The first checkpoint starts with the first save, and the indexer would read the file from it.
	c := testcluster.StartWithoutArchive(t, "--sequencers", "1")
	data := make([]byte, 17<<20)                  // too large for an indexer to store
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // it never fails
	at := protocol.PositionSelector{Position: saveOperations(t, c.Dial(), "a", client.Put("file", data, client.Base{})).Position}
	dialer := c.Connect("")
	indexer := indexquery.NewNodeClient(dialer, dialer.Views.Get().ListNodes(cluster.Indexer)[0])
	for _, server := range c.ListNodes(cluster.LogServer) {
		server.Kill()
	}
	testcluster.WaitUntil(t, func() error {
		_, _, err := indexer.ReadFiles(testcluster.NewContext(t), at, []protocol.FileQuery{{Path: "file"}}, true)
		if !strings.Contains(fmt.Sprint(err), "the log servers are down") {
			return fmt.Errorf("the read did not end by the outage: %w", err)
		}
		return nil
	})
}

func TestArchivesOfADeadGroupDelayNoOtherReads(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--sequencers", "1", "--indexers", "4", "--resolvers", "1")
	saveOperations(t, c.Dial(), "a", client.Put("file", nil, client.Base{}))
	killGroup(c, c.Connect("").Views.Get(), 0)
	paths := make([]string, 5000)
	for index := range paths {
		paths[index] = fmt.Sprintf("%040d", index)
	}
	body, err := json.Marshal(map[string]any{"paths": paths})
	require.NoError(t, err)
	server := c.GetConfig().Servers[0]
	var sent, finished sync.WaitGroup
	defer finished.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for range 24 {
		sent.Add(1)
		markSent := sync.OnceFunc(sent.Done)
		traced := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) { markSent() }})
		request, err := http.NewRequestWithContext(traced, http.MethodPost, server+"/v1/archive?timeout=1h", bytes.NewReader(body))
		require.NoError(t, err)
		finished.Go(func() {
			defer markSent()
			if response, err := http.DefaultClient.Do(request); err == nil {
				response.Body.Close()
			}
		})
	}
	sent.Wait()
	// The reads repeat because the gateway may not have parsed the bodies yet.
	for end := time.Now().Add(time.Second); time.Now().Before(end); {
		failovertest.WaitForResponse(t, http.MethodGet, server+"/v1/history/1", "", http.StatusOK, "applied")
	}
}
