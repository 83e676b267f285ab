package rebuilds

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/faulttest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestIndexerIsRebuiltBesidePeer(t *testing.T) {
	faulttest.RunWithDiskLosses(t, func(bed *faulttest.TestBed, prepare faulttest.PrepareDiskLoss) {
		load := bed.StartLoad()
		indexers := bed.ListNodes(cluster.Indexer)
		loseDisk := prepare(bed, indexers[0])
		load.WaitForOutcomes()
		indexers[0].Kill()
		loseDisk()
		indexers[0].Start()
		load.WaitForOutcomes()
		bed.WaitUntilHealthy()
		indexers[1].Kill()
		load.Finish()
		bed.Verify()
	})
}

func TestIndexersAreRebuiltFromLogsAlone(t *testing.T) {
	bed := faulttest.StartTestBed(t, "--archive", "none")
	bed.StartLoad().Finish()
	load := bed.StartLoad()
	bed.ApplyToRoles((*testcluster.Node).Kill, cluster.Indexer, cluster.Aggregator)
	bed.ApplyToRoles(faulttest.RestartEmpty, cluster.Indexer, cluster.Aggregator)
	load.Finish()
	bed.Verify()
}

// flipBits damages every file of a stopped node that holds more than metadata,
// at several offsets of its written part.
func flipBits(t testing.TB, node *testcluster.Node) {
	const flipCount, minFileBytes = 7, 4096
	damagedCount := 0
	require.NoError(t, filepath.WalkDir(node.DataDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || strings.HasPrefix(entry.Name(), "node.") {
			return err
		}
		data, err := os.ReadFile(path)
		writtenBytes := len(bytes.TrimRight(data, "\x00"))
		if err != nil || writtenBytes < minFileBytes {
			return err
		}
		for index := range flipCount {
			data[writtenBytes*(index+1)/(flipCount+1)] ^= 1 << index
		}
		damagedCount++
		return os.WriteFile(path, data, 0o600)
	}))
	require.NotZero(t, damagedCount, "%s has no file to damage", node.Name)
}

func TestFlippedBitsAreRepaired(t *testing.T) {
	t.Parallel()
	for _, role := range []cluster.Role{cluster.LogServer, cluster.Sequencer, cluster.Indexer} {
		t.Run(string(role), func(t *testing.T) {
			bed := faulttest.StartTestBed(t, "--archive", "none")
			load, nodes := bed.StartLoad(), bed.ListNodes(role)
			load.WaitForOffers()
			oldPosition := bed.GetHeadPosition()
			nodes[0].Stop()
			flipBits(t, nodes[0])
			nodes[0].Start()
			load.WaitForOutcomes()
			bed.WaitUntilHealthy()
			// Without this peer, every quorum and every read of the index needs the damaged node.
			nodes[1].Kill()
			load.Finish()
			bed.Verify()
			if role == cluster.LogServer {
				bed.RequireAllContentOn(nodes[0], oldPosition)
			}
		})
	}
}
