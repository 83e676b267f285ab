package upgrade

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// replacePath alters the first record with oldPath in a log file of version 1, and reports whether there is one.
func replacePath(data []byte, oldPath, newPath string) bool {
	const fileHeaderBytes, entryPrefixBytes = 16, 40
	index := bytes.Index(data, []byte(oldPath))
	if index < 0 {
		return false
	}
	copy(data[index:], newPath)
	offset := bytes.LastIndex(data[:index], data[fileHeaderBytes:][:4])
	entry, payload := data[offset:][:entryPrefixBytes], data[offset+entryPrefixBytes:]
	headerLength, bodyLength := binary.LittleEndian.Uint32(entry[24:]), binary.LittleEndian.Uint32(entry[28:])
	record := protocol.Record{Sequence: binary.LittleEndian.Uint64(entry[16:]), Header: payload[:headerLength]}
	record.Body = payload[headerLength:][:bodyLength]
	binary.LittleEndian.PutUint32(entry[32:], record.ComputeChecksum())
	binary.LittleEndian.PutUint32(entry[4:], crc32.Update(uint32(offset), crc32.MakeTable(crc32.Castagnoli), entry[8:]))
	return true
}

// splitFirstChange gives one replica another record at position 1, as a broken writer could. It returns that replica's two peers.
func splitFirstChange(t *testing.T, c *testcluster.Cluster) []*testcluster.Node {
	first, err := c.Dial().GetChange(testcluster.NewContext(t), 1)
	require.NoError(t, err)
	shard, _ := c.Connect(c.Token).Views.Get().FindShard(first.Shard)
	members := slices.DeleteFunc(c.ListNodes(cluster.LogServer), func(node *testcluster.Node) bool {
		return !slices.Contains(shard.Members[:], node.GetID())
	})
	members[0].Stop()
	paths, err := filepath.Glob(filepath.Join(members[0].DataDirectory, "log", "*.log"))
	require.NoError(t, err)
	data, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	require.True(t, replacePath(data, "a/b/run", "a/b/new"))
	require.NoError(t, os.WriteFile(paths[0], data, 0o600))
	members[0].Start()
	waitUntilReady(t, members[0])
	return members[1:]
}

func waitUntilReady(t *testing.T, node *testcluster.Node) {
	testcluster.WaitUntil(t, func() error {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+node.Address+"/readyz", nil)
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		if response.Body.Close(); response.StatusCode != http.StatusOK {
			return fmt.Errorf("/readyz of %s has status %d", node.Name, response.StatusCode)
		}
		return nil
	})
}

func rebuildNodes(nodes ...*testcluster.Node) {
	for _, node := range nodes {
		node.Kill()
		node.Wipe()
	}
	for _, node := range nodes {
		node.Start()
	}
}

// replaceDisksInTurn makes both peers copy the third member of their shard.
func replaceDisksInTurn(t *testing.T, peers []*testcluster.Node) {
	for index, peer := range peers {
		peers[1-index].Stop()
		rebuildNodes(peer)
		waitUntilReady(t, peer)
		peers[1-index].Start()
	}
}

func listDerivedNodes(c *testcluster.Cluster) []*testcluster.Node {
	return slices.Concat(c.ListNodes(cluster.Resolver), c.ListNodes(cluster.Indexer))
}

func readHead(t *testing.T, c *testcluster.Cluster) string {
	_, head := sendRequest(t, http.MethodGet, c.Servers[0]+"/v1/head?timeout=2m", "")
	return string(head)
}

func TestRebuildTakesASplitRecordFromAPeersHistory(t *testing.T) {
	t.Parallel()
	c := testcluster.StartFromArchive(t, formatArchivePath("85212ec"))
	published, peers := readHead(t, c), splitFirstChange(t, c)
	replaceDisksInTurn(t, peers) // the logs then lack the published record
	rebuilt := listDerivedNodes(c)[1:]
	rebuildNodes(rebuilt...)
	for _, node := range rebuilt {
		waitUntilReady(t, node)
	}
	listDerivedNodes(c)[0].Kill()
	require.Equal(t, published, readHead(t, c))
}

func TestRebuildStopsAtASplitRecordUntilItsReplicasAgree(t *testing.T) {
	t.Parallel()
	c := testcluster.StartFromArchive(t, formatArchivePath("85212ec"))
	published, peers := readHead(t, c), splitFirstChange(t, c)
	rebuildNodes(listDerivedNodes(c)...)
	c.WaitForStatus(func(status *cluster.Status) error {
		if !strings.Contains(strings.Join(status.Problems, "\n"), "stops before position 1,") {
			return fmt.Errorf("problems are %q, expected a stop", status.Problems)
		}
		return nil
	})
	replaceDisksInTurn(t, peers)
	c.WaitUntilHealthy()
	require.NotEqual(t, published, readHead(t, c), "the operator has kept the other record")
}

func TestUnhashedRecordsAreRebuiltWithoutOneLogServer(t *testing.T) {
	t.Parallel()
	c := testcluster.StartFromArchive(t, formatArchivePath("85212ec"))
	published := readHead(t, c)
	c.GetNode("logserver-1").Kill()
	rebuildNodes(listDerivedNodes(c)...)
	require.Equal(t, published, readHead(t, c))
}

func TestKnownIssueRebuildWithoutAnyCopyOfASplitRecordChangesOutcomes(t *testing.T) {
	t.Parallel()
	c := testcluster.StartFromArchive(t, formatArchivePath("85212ec"))
	published := readHead(t, c)
	replaceDisksInTurn(t, splitFirstChange(t, c))
	rebuildNodes(listDerivedNodes(c)...)
	rebuilt := readHead(t, c)
	knownissue.ExpectFailure(t, rebuilt == published, "a rebuild serves only the published history", rebuilt)
}
