package logserver_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/logquery"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// fixture is a real cluster with saved files. Their content is random, so it is stored raw.
type fixture struct {
	*testcluster.Cluster
	t        *testing.T
	dialer   *transport.Dialer
	client   *client.Client
	agent    *client.Agent
	locators []change.Locator
	contents [][]byte
}

func startFixture(t *testing.T) *fixture {
	f := &fixture{Cluster: testcluster.StartWithoutArchive(t), t: t}
	f.dialer, f.client = f.Connect(""), f.Dial()
	var err error
	f.agent, err = f.client.OpenAgent(testcluster.NewContext(t), "writer")
	require.NoError(t, err)
	return f
}

// saveFiles saves one change with a new file of each length.
func (f *fixture) saveFiles(lengths ...int) {
	var saved client.Change
	for _, length := range lengths {
		content := make([]byte, length)
		_, _ = rand.NewChaCha8([32]byte{byte(len(f.contents))}).Read(content)
		saved.Files = append(saved.Files, client.Put(fmt.Sprint("file", len(f.contents)), content, client.BaseVersion(0)))
		f.contents = append(f.contents, content)
	}
	ctx := testcluster.NewContext(f.t)
	receipt, err := f.agent.Save(ctx, saved)
	require.NoError(f.t, err)
	published, err := f.client.GetChange(ctx, receipt.Position)
	require.NoError(f.t, err)
	for _, entry := range published.ListPuts() {
		f.locators = append(f.locators, entry.Locator)
	}
}

func (f *fixture) readContent(node *testcluster.Node, locators ...change.Locator) (*protocol.ContentItems, error) {
	request := &protocol.ContentRequest{Locators: locators}
	return transport.CallNode(testcluster.NewContext(f.t), f.dialer, node.GetID(), protocol.ReadContent, request)
}

// waitUntilHeld waits until node itself serves every file. Whatever it serves meanwhile must be right.
func (f *fixture) waitUntilHeld(node *testcluster.Node) {
	testcluster.WaitUntil(f.t, func() error {
		for index, locator := range f.locators {
			for expected := range slices.Chunk(f.contents[index], protocol.MaxContentBytes) {
				locator.Length = uint32(len(expected))
				response, err := f.readContent(node, locator)
				if err != nil {
					return err
				}
				if status := response.Items[0].Status; status == protocol.ContentUnknown || status == protocol.ContentMissing {
					return fmt.Errorf("%s lacks file %d", node.Name, index)
				}
				require.True(f.t, bytes.Equal(expected, response.Items[0].Data), "%s served wrong bytes of file %d", node.Name, index)
				locator.Offset += locator.Length
			}
		}
		return nil
	})
}

// damageFile flips a bit in the stored copy of a file's last bytes.
func (f *fixture) damageFile(node *testcluster.Node, index int) {
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "log", "*.log"))
	require.NoError(f.t, err)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(f.t, err)
		if offset := bytes.Index(data, f.contents[index][len(f.contents[index])-32:]); offset >= 0 {
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			require.NoError(f.t, err)
			defer file.Close()
			_, err = file.WriteAt([]byte{data[offset] ^ 1}, int64(offset))
			require.NoError(f.t, err)
			return
		}
	}
	f.t.Fatalf("%s does not store file %d", node.Name, index)
}

func TestReplicaHealsOnRealProcesses(t *testing.T) {
	f := startFixture(t)
	f.saveFiles(100)
	f.saveFiles(5000, 50_000, 200, 3<<20)
	node := f.ListNodes(cluster.LogServer)[0]
	f.waitUntilHeld(node)

	t.Log("flipped bits in a small record and deep in a large one")
	f.damageFile(node, 0)
	f.damageFile(node, 4)
	// The read starts at the damaged node, because the dialer is connected to no other log server.
	contents, err := logquery.NewClient(f.dialer).ReadContent(testcluster.NewContext(t), f.locators)
	require.NoError(t, err)
	require.True(t, bytes.Equal(bytes.Join(f.contents, nil), bytes.Join(contents, nil)))
	f.waitUntilHeld(node)

	t.Log("a kill, with saves while the server is down")
	node.Kill()
	oldDisk := node.CopyDisk()
	f.saveFiles(300, 2<<20)
	node.Start()
	f.waitUntilHeld(node)

	t.Log("an old disk")
	node.Stop()
	node.RestoreDisk(oldDisk)
	f.saveFiles(400)
	node.Start()
	f.waitUntilHeld(node)

	t.Log("an empty disk, with another member paused")
	node.Kill()
	node.Wipe()
	f.waitUntilHeld(f.ListNodes(cluster.LogServer)[2])
	f.ListNodes(cluster.LogServer)[1].Pause()
	node.Start()
	f.waitUntilHeld(node)
	f.ListNodes(cluster.LogServer)[1].Resume()
	f.WaitUntilHealthy()
}

func TestBadReadRequestsAreRefused(t *testing.T) {
	f := startFixture(t)
	f.saveFiles(100)
	node, ctx := f.ListNodes(cluster.LogServer)[0], testcluster.NewContext(t)
	for _, locators := range [][]change.Locator{make([]change.Locator, protocol.MaxContentItems+1), {{Length: protocol.MaxContentBytes + 1}}} {
		_, err := f.readContent(node, locators...)
		require.ErrorIs(t, err, apierror.LimitExceeded)
	}

	queries, locator := logquery.NewClient(f.dialer), f.locators[0]
	for _, offset := range []uint32{1, 1<<32 - 1} {
		outside := locator
		outside.Offset = offset
		_, err := queries.ReadContent(ctx, []change.Locator{outside})
		require.ErrorIs(t, err, apierror.NotFound)
	}
}
