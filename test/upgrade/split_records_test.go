package upgrade

import (
	"archive/zip"
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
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

// startAnchoredCluster returns an upgraded cluster with unhashed changes, once every node has saved the anchor.
func startAnchoredCluster(t *testing.T) *testcluster.Cluster {
	c := testcluster.StartFromArchive(t, formatArchivePath("85212ec"))
	waitForAnchor(t, c)
	return c
}

func waitForAnchor(t *testing.T, c *testcluster.Cluster) {
	var expected cluster.Anchor
	require.NoError(t, json.Unmarshal([]byte(readHead(t, c)), &expected))
	testcluster.WaitUntil(t, func() error {
		for _, member := range c.Nodes {
			var view cluster.View
			_, body := sendRequest(t, http.MethodGet, "http://"+member.Address+transport.ViewPath, "")
			require.NoError(t, json.Unmarshal(body, &view))
			if view.Anchor != expected {
				return fmt.Errorf("%s has the anchor %+v, expected %+v", member.Name, view.Anchor, expected)
			}
		}
		return nil
	})
}

// listFirstShard returns the log servers that hold position 1.
func listFirstShard(t *testing.T, c *testcluster.Cluster) []*testcluster.Node {
	first, err := c.Dial().GetChange(testcluster.NewContext(t), 1)
	require.NoError(t, err)
	shard, _ := c.Connect(c.Token).Views.Get().FindShard(first.Shard)
	return slices.DeleteFunc(c.ListNodes(cluster.LogServer), func(node *testcluster.Node) bool {
		return !slices.Contains(shard.Members[:], node.GetID())
	})
}

// alterFirstRecord gives a stopped log server another record at position 1, as a broken writer could.
func alterFirstRecord(t *testing.T, member *testcluster.Node) {
	paths, err := filepath.Glob(filepath.Join(member.DataDirectory, "log", "*.log"))
	require.NoError(t, err)
	data, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	require.True(t, replacePath(data, "a/b/run", "a/b/new"))
	require.NoError(t, os.WriteFile(paths[0], data, 0o600))
}

// splitFirstChange alters one replica of position 1, and returns its two peers.
func splitFirstChange(t *testing.T, c *testcluster.Cluster) []*testcluster.Node {
	members := listFirstShard(t, c)
	members[0].Stop()
	alterFirstRecord(t, members[0])
	members[0].Start()
	waitUntilReady(t, members[0])
	return members[1:]
}

// revertToRelease stops c, and returns each directory to its content before the upgrade, which has no anchor.
func revertToRelease(t *testing.T, c *testcluster.Cluster) {
	c.Stop()
	archive, err := zip.OpenReader(formatArchivePath("85212ec"))
	require.NoError(t, err)
	defer archive.Close()
	for _, member := range c.Nodes {
		member.Wipe()
		files, err := fs.Sub(archive, member.Name)
		require.NoError(t, err)
		require.NoError(t, os.CopyFS(member.DataDirectory, files))
	}
}

// waitForProblem returns the submatches of pattern in the output of `cutlog status`.
func waitForProblem(t *testing.T, c *testcluster.Cluster, pattern string) (match []string) {
	testcluster.WaitUntil(t, func() error {
		status := c.Invoke(testcluster.Invocation{Arguments: []string{"status"}})
		if match = regexp.MustCompile(pattern).FindStringSubmatch(status.Stdout); match == nil {
			return fmt.Errorf("status is %s%s, expected %q", status.Stdout, status.Stderr, pattern)
		}
		return nil
	})
	return match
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
	c := startAnchoredCluster(t)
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

func TestRebuildWithoutAnAnchorStopsAtASplitRecordUntilItsReplicasAgree(t *testing.T) {
	t.Parallel()
	c := testcluster.StartFromArchive(t, formatArchivePath("85212ec"))
	published, members := readHead(t, c), listFirstShard(t, c)
	revertToRelease(t, c)
	alterFirstRecord(t, members[0])
	for _, member := range listDerivedNodes(c) {
		member.Wipe()
	}
	for _, member := range c.Nodes {
		member.Start()
	}
	waitForProblem(t, c, "stops before position 1,")
	replaceDisksInTurn(t, members[1:])
	require.NotEqual(t, published, readHead(t, c), "the operator has kept the other record")
}

func TestUnhashedRecordsAreRebuiltWithoutOneLogServer(t *testing.T) {
	t.Parallel()
	c := startAnchoredCluster(t)
	published := readHead(t, c)
	c.GetNode("logserver-1").Kill()
	rebuildNodes(listDerivedNodes(c)...)
	require.Equal(t, published, readHead(t, c))
}

const refusalPattern = "differs from the published one at or before position .*`cutlog (cluster accept-rebuild [0-9a-f]{64})`"

// requireRefusedRebuild rebuilds every derived node, and returns the command that the status offers.
func requireRefusedRebuild(t *testing.T, c *testcluster.Cluster) (arguments []string) {
	rebuildNodes(listDerivedNodes(c)...)
	arguments = strings.Fields(waitForProblem(t, c, refusalPattern)[1])
	for _, read := range [][]string{{"head"}, {"ls", "--at", "1"}, {"show", "1"}} {
		result := c.Invoke(testcluster.Invocation{Arguments: append(read, "--timeout", "1s")})
		require.Contains(t, result.Stderr, "unavailable", "%v: %s", read, result.Stdout)
	}
	return arguments
}

func TestRebuildWithoutAnyCopyOfASplitRecordIsRefusedUntilItIsAccepted(t *testing.T) {
	t.Parallel()
	c := startAnchoredCluster(t)
	published := readHead(t, c)
	replaceDisksInTurn(t, splitFirstChange(t, c))
	acceptance := requireRefusedRebuild(t, c)
	mistyped := c.Invoke(testcluster.Invocation{Arguments: []string{"cluster", "accept-rebuild", strings.Repeat("0", 64)}})
	require.Contains(t, mistyped.Stderr, "no running resolver refuses")
	c.Run(acceptance...)
	c.WaitUntilHealthy()
	require.NotEqual(t, published, readHead(t, c))
}

func TestRefusedRebuildCopiesAResolverThatReturns(t *testing.T) {
	t.Parallel()
	c := startAnchoredCluster(t)
	published, holder := readHead(t, c), c.ListNodes(cluster.Resolver)[0]
	replaceDisksInTurn(t, splitFirstChange(t, c))
	holder.Stop()
	rebuilt := slices.DeleteFunc(listDerivedNodes(c), func(member *testcluster.Node) bool { return member == holder })
	rebuildNodes(rebuilt...)
	waitForProblem(t, c, refusalPattern)
	holder.Start()
	for _, member := range rebuilt {
		waitUntilReady(t, member)
	}
	holder.Kill()
	require.Equal(t, published, readHead(t, c))
}

func TestRefusedRebuildSucceedsFromTheReplicaWithThePublishedRecord(t *testing.T) {
	t.Parallel()
	c := startAnchoredCluster(t)
	published, members := readHead(t, c), listFirstShard(t, c)
	for _, member := range members {
		member.Stop()
	}
	for _, member := range members[1:] {
		alterFirstRecord(t, member)
		member.Start()
	}
	requireRefusedRebuild(t, c)
	members[0].Start()
	waitForProblem(t, c, members[0].Name+" holds another change at position 1 ")
	for _, member := range members[1:] {
		member.Stop()
	}
	rebuildNodes(c.ListNodes(cluster.Resolver)...)
	require.Equal(t, published, readHead(t, c))
}
