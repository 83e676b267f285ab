package sequencer

import (
	"crypto/rand"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/server/sequencer/raftstore"
	"github.com/civet-labs/cutlog/internal/server/sequencer/sequencing"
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
	view = view.Clone()
	view.BootstrapIDs = []string{rand.Text()}
	return raftstore.Bootstrap(vfs.Default, getStorageDirectory(dataDirectory), voters, sequencing.MakeInitialRows(view))
}

func getStorageDirectory(dataDirectory string) string { return filepath.Join(dataDirectory, "raft") }
