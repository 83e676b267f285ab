package promises

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/access/save"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func newCreation(path string) client.Change {
	return client.Change{Files: []client.Operation{client.Put(path, []byte("locked"), client.BaseVersion(0))}}
}

func openGoAgent(t *testing.T, store *client.Client, name string) *client.Agent {
	agent, err := store.OpenAgent(testcluster.NewContext(t), name)
	require.NoError(t, err)
	return agent
}

// Two writers of one agent create a lock file with equal changes. Only one may be told that it did.
func TestFencedWriterDoesNotClaimEqualChangeOfSuccessor(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t)
	ctx := testcluster.NewContext(t)
	fenced := openGoAgent(t, c.Dial(), "agent")
	_, err := openGoAgent(t, c.Dial(), "agent").Save(ctx, newCreation("lock"))
	require.NoError(t, err)
	received, err := fenced.Save(ctx, newCreation("lock"))
	require.ErrorIs(t, err, client.ErrFenced, "the receipt is %v", received)

	received, err = fenced.SaveAt(ctx, 1, newCreation("lock"))
	require.ErrorIs(t, err, client.ErrFenced, "the receipt is %v", received)
}

// The replaced writer's own next sequence exists already, so overloaded would deny a published change.
func TestReplacedWriterWithFullWindowFindsExistingChange(t *testing.T) {
	t.Parallel()
	const windowCount, windowSize = 32, 8192
	c := testcluster.Start(t)
	ctx, store := testcluster.NewContext(t), c.Dial()
	replaced := openGoAgent(t, store, "agent")
	_, err := openGoAgent(t, c.Dial(), "agent").SaveAt(ctx, 1, newCreation("lock"))
	require.NoError(t, err)
	var fillers []*client.Agent
	for index := range windowCount + 1 {
		fillers = append(fillers, openGoAgent(t, store, fmt.Sprint("filler-", index)))
	}
	applyToNodes(c.ListNodes(cluster.LogServer), (*testcluster.Node).Kill)
	for index := range windowCount * windowSize {
		_, err := fillers[index/windowSize].Submit(newCreation("filler"))
		require.NoError(t, err)
	}
	_, err = fillers[windowCount].SubmitAt(ctx, 1, newCreation("filler"))
	require.ErrorIs(t, err, client.ErrOverloaded)

	_, err = replaced.SaveAt(ctx, 1, newCreation("lock"))
	require.ErrorIs(t, err, client.ErrFenced)
	_, err = replaced.SaveAt(ctx, 1, newCreation("other"))
	require.ErrorIs(t, err, client.ErrSequenceReused)
}

// Earlier releases stored symlinks with any content.
func TestArchiveHoldsSymlinksWithImpossibleTargets(t *testing.T) {
	t.Parallel()
	r := startRun(t)
	var links []save.File
	var expected []archivedFile
	for index, target := range []string{"", "a\x00b", strings.Repeat("t", 2<<20), strings.Repeat("t", 4095)} {
		links = append(links, save.File{Path: fmt.Sprint(index), Mode: client.ModeSymlink, Content: []byte(target)})
		expected = append(expected, archivedFile{fmt.Sprint(index), "file", hashContent([]byte(target))})
	}
	expected[3].Mode = "symlink"
	r.cluster.SaveWithoutGitRules(links...)
	received, err := r.gateways[0].runQuery(query{Kind: "archive", At: new(uint64(1))})
	require.NoError(t, err)
	require.Equal(t, expected, received.Archive)
}

// The damage is in a block that opening the store does not read, but loading the state does.
func TestSequencerRejoinsAfterDamageToItsState(t *testing.T) {
	t.Parallel()
	r := startRun(t)
	g := r.newGenerator()
	for range 200 {
		name := fmt.Sprintf("/v1/tags/t%x", g.generateText(120))
		retryUnknown(r, func() (any, error) {
			return nil, r.gateways[0].callJSON(http.MethodPut, name, nil, []byte(`{"position":0}`), &struct{}{})
		})
	}
	damaged := r.cluster.ListNodes(cluster.Sequencer)[0]
	applyToNodes([]*testcluster.Node{damaged}, (*testcluster.Node).Kill, (*testcluster.Node).Wipe, (*testcluster.Node).Start)
	r.cluster.WaitUntilHealthy() // it has flushed a snapshot
	damaged.Kill()
	tables, err := filepath.Glob(filepath.Join(damaged.DataDirectory, "raft", "store-*", "*.sst"))
	require.NoError(t, err)
	require.NotEmpty(t, tables)
	data, err := os.ReadFile(tables[0])
	require.NoError(t, err)
	data[len(data)/2] ^= 1
	require.NoError(t, os.WriteFile(tables[0], data, 0o600))
	damaged.Start()
	r.cluster.WaitUntilHealthy()
	require.DirExists(t, filepath.Join(damaged.DataDirectory, "raft.damaged-00000001"))
}

// A reader that pauses closes its TCP window, which the kernel counts against a node's 4 s TCP_USER_TIMEOUT.
func TestResponsesSurviveAPausedReader(t *testing.T) {
	t.Parallel()
	const contentBytes, pauseDuration = 24 << 20, 8 * time.Second
	r := startRun(t, "--tls")
	put := client.Put("large", make([]byte, contentBytes), client.BaseVersion(0))
	_, err := openGoAgent(t, r.cluster.Dial(), "agent").Save(testcluster.NewContext(t), client.Change{Files: []client.Operation{put}})
	require.NoError(t, err)
	var readers sync.WaitGroup
	for _, path := range []string{"/v1/files/large", "/v1/archive"} {
		readers.Go(func() {
			_, err := r.gateways[0].sendRequest(http.MethodGet, path, nil, nil, func(_ http.Header, body io.Reader) error {
				time.Sleep(pauseDuration)
				byteCount, err := io.Copy(io.Discard, body)
				assert.GreaterOrEqual(t, byteCount, int64(contentBytes), path)
				return err
			})
			assert.NoError(t, err, path)
		})
	}
	readers.Wait()
}
