package sequencer

import (
	"fmt"
	"path/filepath"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/server/sequencer/consensus"
)

// Bootstrap writes the initial state of a new cluster into the data directory
// of the sequencer self. Every initial voter needs it once, with the same view.
// A spare needs no state, so for a spare it does nothing.
func Bootstrap(dataDirectory string, view *cluster.View, self cluster.NodeID) error {
	if !slices.Contains(view.ListNodes(cluster.Sequencer), self) {
		return fmt.Errorf("node %d is not a sequencer of cluster %s", self, view.ClusterID)
	}
	voters := view.ListVoters()
	if !slices.Contains(voters, self) {
		return nil
	}
	return consensus.Bootstrap(getStorageDirectory(dataDirectory), voters, makeInitialRows(view))
}

// BootstrapMemory is Bootstrap for the empty storage of a simulated voter.
func BootstrapMemory(storage *consensus.MemoryStorage, view *cluster.View) {
	storage.Bootstrap(view.ListVoters(), makeInitialRows(view))
}

func getStorageDirectory(dataDirectory string) string { return filepath.Join(dataDirectory, "raft") }

func makeInitialRows(view *cluster.View) []consensus.Row {
	initial := view.Clone()
	initial.Version = 1
	version := integerRow(formatVersion)
	return []consensus.Row{
		{Key: []byte{prefixFormat}, Value: codec.Append(nil, &version)},
		{Key: []byte{prefixView}, Value: codec.Append(nil, initial)},
	}
}
