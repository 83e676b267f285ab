package deltas

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/content"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestVersionThatDeclaresACachedHashIsNeitherReadNorUsedAsABase(t *testing.T) {
	f := startFixture(t)
	cached := f.dialWithCache(64 << 20)
	agent := f.openAgent(cached, "correct")
	for _, size := range []int{20_000, 100, 2 << 20} {
		path, data := fmt.Sprint("file", size), generateRandomBytes(1, size)
		version := f.putFile(agent, path, data, 0)
		f.requireContent(cached, path, data)
		statusCode, _ := f.readOverHTTP(path)
		require.Equal(t, http.StatusOK, statusCode)
		version = f.SaveStored("broken", testcluster.NewStoredPut(path, version, data, makePrefixDelta(size, []byte("other"))))

		for _, store := range []*client.Client{f.uncached, cached} {
			_, err := store.ReadFile(f.ctx, path)
			require.ErrorContains(t, err, "SHA-256")
			_, err = store.NewSnapshot(version).ReadFiles(f.ctx, []string{path})
			require.ErrorContains(t, err, "SHA-256")
		}
		statusCode, _ = f.readOverHTTP(path)
		require.NotEqual(t, http.StatusOK, statusCode)

		for index := range 5 {
			data[50+index]++
			version = f.putFile(agent, path, data, version)
			f.requireContent(f.uncached, path, data)
		}
	}
}

func TestDeltaWithoutABaseDoesNotDecodeAgainstTheCache(t *testing.T) {
	f := startFixture(t)
	cached, data := f.dialWithCache(64<<20), generateRandomBytes(1, 20_000)
	version := f.putFile(f.openAgent(cached, "correct"), "file", data, 0)
	deletion := testcluster.StoredChange{Operations: []change.Operation{{Kind: change.Delete, Path: "file", BaseVersion: version}}}
	copy(data, "edit")
	f.SaveStored("broken", deletion, testcluster.NewStoredPut("file", 0, data, makePrefixDelta(len(data), []byte("edit"))))
	for _, store := range []*client.Client{f.uncached, cached} {
		_, err := store.ReadFile(f.ctx, "file")
		require.ErrorContains(t, err, "out of range")
	}
}

func TestRetryThatFindsAnotherRecordDoesNotMakeItABase(t *testing.T) {
	f := startFixture(t)
	data := generateRandomBytes(1, 20_000)
	f.SaveStored("agent", testcluster.NewStoredPut("file", 0, data, content.Part{Data: generateRandomBytes(2, len(data))}))
	agent := f.openAgent(f.dialWithCache(64<<20), "agent")
	retried, err := agent.SaveAt(f.ctx, 1, makePut("file", data, client.BaseVersion(0)))
	require.NoError(t, err)
	data[0]++
	f.putFile(agent, "file", data, retried.Position)
	f.requireContent(f.uncached, "file", data)
}

func (f *fixture) requireDelta(pending *client.Pending) {
	f.t.Helper()
	receipt, err := pending.WaitForOutcome(f.ctx)
	require.NoError(f.t, err)
	published, err := f.uncached.GetChange(f.ctx, receipt.Position)
	require.NoError(f.t, err)
	require.Less(f.t, published.Operations[0].StoredSize, uint32(100), "stored bytes of a one-byte edit")
}

func TestBaseStaysFromTheReadUntilTheSave(t *testing.T) {
	f := startFixture(t)
	creator, paths := f.openAgent(f.uncached, "creator"), make([]string, 20)
	for index := range paths {
		paths[index] = fmt.Sprint("file", index)
		f.putFile(creator, paths[index], generateRandomBytes(byte(index), 5000*(index+1)), 0)
	}
	for _, cacheBytes := range []int{1, 64 << 10} {
		store := f.dialWithCache(cacheBytes)
		snapshot, err := store.OpenSnapshot(f.ctx, "")
		require.NoError(t, err)
		files, err := snapshot.ReadFiles(f.ctx, paths)
		require.NoError(t, err)
		// Each file has a second edit in progress, which loses.
		for _, path := range paths {
			file, err := store.ReadLatestFile(f.ctx, path)
			require.NoError(t, err)
			files = append(files, file)
		}
		agent := f.openAgent(store, "editor")
		for _, file := range files {
			file.Content[0]++
			pending, err := agent.Submit(makePut(file.Path, file.Content, client.BaseVersion(file.Version)))
			require.NoError(t, err)
			f.requireDelta(pending)
			f.requireContent(f.uncached, file.Path, file.Content)
		}
	}
}

func TestSaveThatIsNotDurableYetIsABaseForItsWriter(t *testing.T) {
	f := startFixture(t)
	agent, data := f.openAgent(f.dialWithCache(1<<20), "agent"), generateRandomBytes(1, 20_000)
	for _, node := range f.ListNodes(cluster.LogServer) {
		node.Pause()
	}
	first, err := agent.Submit(makePut("file", data, client.BaseVersion(0)))
	require.NoError(t, err)
	data[0]++
	second, err := agent.Submit(makePut("file", data, client.BaseSequence(first.Sequence())))
	require.NoError(t, err)
	for _, node := range f.ListNodes(cluster.LogServer) {
		node.Resume()
	}
	f.requireDelta(second)
	f.requireContent(f.uncached, "file", data)
}

func TestSaveOfAFencedWriterIsNoBaseForTheNextEpoch(t *testing.T) {
	f := startFixture(t)
	store, lost := f.dialWithCache(1<<20), generateRandomBytes(1, 20_000)
	fenced := f.openAgent(store, "agent")
	f.putFile(f.openAgent(f.uncached, "agent"), "file", bytes.Repeat([]byte("x"), len(lost)), 0)
	_, err := fenced.Save(f.ctx, makePut("file", lost, client.BaseVersion(0)))
	require.ErrorIs(t, err, client.ErrFenced)

	edited := slices.Concat(lost, []byte("edit"))
	_, err = f.openAgent(store, "agent").Save(f.ctx, makePut("file", edited, client.BaseSequence(1)))
	require.NoError(t, err)
	f.requireContent(f.uncached, "file", edited)
}

// Without a timeout, only the size can keep the fetch from loading the base.
func TestSaveDoesNotFetchABaseMuchLargerThanItsFile(t *testing.T) {
	f := startFixture(t)
	data, creator := generateRandomBytes(1, 4<<20), f.openAgent(f.uncached, "creator")
	config := f.GetConfig()
	config.CacheBytes, config.DeltaBaseTimeout = 64<<20, testcluster.Timeout
	agent := f.openAgent(f.dialWithConfig(config), "editor")
	for size, isFetched := range map[int]bool{520 << 10: false, 3 << 20: true} {
		path := fmt.Sprint("file", size)
		f.putFile(agent, path, data[:size], f.putFile(creator, path, data, 0))
		entry := f.requireContent(f.uncached, path, data[:size])
		require.Equal(t, isFetched, entry.Locator.Length < 100, "size %d", size)
	}
}
