package deltas

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/content"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/indexquery"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// measureLongestChain returns the most deltas, and the most bytes of deltas, in any chain in the logs. All changes put one path.
func (f *fixture) measureLongestChain() (maxCount, maxBytes int) {
	type chainSize struct{ deltaCount, deltaBytes int }
	chains := map[content.Name]chainSize{}
	for published, err := range f.uncached.ListHistory(f.ctx, client.HistoryFilter{}) {
		require.NoError(f.t, err)
		put, chain := published.Operations[0], chainSize{}
		if put.Encoding == change.EncodingBaseDelta {
			base := chains[content.NameBase(published.Agent, put.Path, put.BaseVersion, put.BaseSequence)]
			chain = chainSize{base.deltaCount + 1, base.deltaBytes + int(put.StoredSize)}
		}
		chains[content.NameBase("", put.Path, published.Position, 0)] = chain
		chains[content.NameBase(published.Agent, put.Path, 0, published.Sequence)] = chain
		maxCount, maxBytes = max(maxCount, chain.deltaCount), max(maxBytes, chain.deltaBytes)
	}
	return maxCount, maxBytes
}

// Each writer learns the length of the chain from indexers, which store whole copies within it.
func TestAlternatingContentsOfTwoWritersGetAWholeCopy(t *testing.T) {
	f := startFixture(t)
	stores, data := []*client.Client{f.dialWithCache(1 << 20), f.dialWithCache(1 << 20)}, generateRandomBytes(1, 5000)
	agents := []*client.Agent{f.openAgent(stores[0], "even"), f.openAgent(stores[1], "odd")}
	f.putFile(agents[0], "file", data, 0)
	for index := range 300 {
		entry := f.requireContent(stores[index%2], "file", data)
		data[0] ^= 1
		f.putFile(agents[index%2], "file", data, entry.Version)
	}
	maxCount, _ := f.measureLongestChain()
	require.Equal(t, 256, maxCount)
}

func TestRunOfLosingEditsIsBoundedInBytes(t *testing.T) {
	f := startFixture(t)
	agent, data := f.openAgent(f.dialWithCache(64<<20), "agent"), generateRandomBytes(0, 1<<20)
	f.putFile(agent, "file", []byte("winner"), 0)
	base := client.BaseVersion(0)
	for index := range byte(12) {
		copy(data, generateRandomBytes(index+1, len(data)/4))
		receipt, err := agent.Save(f.ctx, makePut("file", data, base))
		require.NoError(t, err)
		require.Equal(t, client.StatusConflict, receipt.Status)
		base = client.BaseSequence(receipt.Sequence)
	}
	maxCount, maxBytes := f.measureLongestChain()
	require.Positive(t, maxCount)
	require.LessOrEqual(t, maxBytes, len(data))
}

func TestLongStoredChainReadsInABoundedResponseAfterARebuild(t *testing.T) {
	const fileBytes, editBytes, editCount = 8 << 20, 7 << 20, 12
	f := startFixture(t)
	data := generateRandomBytes(0, fileBytes)
	version := f.putFile(f.openAgent(f.uncached, "creator"), "file", data, 0)
	for index := range byte(editCount) {
		copy(data, generateRandomBytes(index+1, editBytes))
		edit := testcluster.NewStoredPut("file", version, data, makePrefixDelta(fileBytes, data[:editBytes]))
		// An indexer's background work stores no whole copy of a version with a wrong hash, so the read meets the entire chain.
		if index < editCount-1 {
			edit.Operations[0].SHA256[0]++
		}
		version = f.SaveStored("broken", edit)
	}
	f.rebuildIndexers()
	at := protocol.PositionSelector{Position: version}
	_, stored, err := indexquery.NewClient(f.Connect("")).ReadFiles(f.ctx, at, []protocol.FileQuery{{Path: "file"}}, true)
	require.NoError(t, err)
	partCount := len(stored[0].Parts)
	require.LessOrEqual(t, partCount*editBytes, 2*content.MaxDeltaFileBytes)
	store := f.dialWithCache(64 << 20)
	f.requireContent(store, "file", data)
	for file, err := range f.uncached.NewSnapshot(version).ReadTree(f.ctx, "") {
		require.NoError(t, err)
		require.True(t, bytes.Equal(data, file.Content))
	}
	_, err = f.uncached.NewSnapshot(version-1).ReadFile(f.ctx, "file")
	require.ErrorContains(t, err, "SHA-256")

	data[0]++
	f.putFile(f.openAgent(store, "editor"), "file", data, version)
	require.Equal(t, change.EncodingRaw, f.requireContent(f.uncached, "file", data).Locator.Encoding, "the next edit ends the chain")
}
