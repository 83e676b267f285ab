package node

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

const sourceID = "0123456789abcdef0123456789abcdef"

// writeStoppedNode returns the directory of node self, whose view has the voter 1 and the removed log server 2.
func writeStoppedNode(t *testing.T, self cluster.NodeID) string {
	directory := t.TempDir()
	view := cluster.View{ClusterID: "prod", HistoryID: sourceID, Version: 5, BootstrapVersion: 4, Nodes: []cluster.Node{
		{ID: 1, Role: cluster.Sequencer}, {ID: 2, Role: cluster.LogServer, Removed: true},
	}}
	require.NoError(t, os.WriteFile(filepath.Join(directory, stateFileName), encodeState(&savedState{self, view}), 0o600))
	for _, store := range []string{"log", "slots"} {
		require.NoError(t, os.Mkdir(filepath.Join(directory, store), 0o700))
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, "floors"), nil, 0o600))
	require.NoError(t, saveHistoryID(vfs.Default, directory, sourceID))
	require.NoError(t, replaceWitnessFile(directory, WitnessRecord{HistoryID: sourceID, Progress: makeProgress(1, 10, 2, 20), IsFinal: true}))
	return directory
}

func inspectDirectory(t *testing.T, path string) *StoppedDirectory {
	inspected, err := InspectDirectory(path)
	require.NoError(t, err)
	return inspected
}

func TestRestoreKeepsTheCommitPointAndOnlyAVotersView(t *testing.T) {
	historyID := cluster.MakeRestoredHistoryID(sourceID, 1)
	for self, keepsView := range map[cluster.NodeID]bool{1: true, 2: false} {
		directory := writeStoppedNode(t, self)
		for range 2 {
			require.NoError(t, inspectDirectory(t, directory).BeginRestore(historyID, historyID))
			markedID, err := loadHistoryID(directory)
			require.NoError(t, err)
			record, err := loadWitnessRecord(directory, markedID)
			require.NoError(t, err)
			require.Equal(t, WitnessRecord{historyID, makeProgress(1, 10, 2, 20), protocol.OriginRestored, true, true}, record)
			saved, err := loadState(directory)
			require.NoError(t, err)
			require.Equal(t, keepsView, saved != nil && saved.View.IsRestorePending)
			require.NoDirExists(t, filepath.Join(directory, "slots"))
			require.NoFileExists(t, filepath.Join(directory, "floors"))
			require.NoError(t, ClaimDirectory(vfs.Default, directory, "prod", self))
		}
	}
}

func TestNodeRefusesAnInterruptedRestoreUntilItIsRepeated(t *testing.T) {
	directory, historyID := writeStoppedNode(t, 1), cluster.MakeRestoredHistoryID(sourceID, 1)
	require.NoError(t, replaceWitnessFile(directory, WitnessRecord{HistoryID: historyID, Origin: protocol.OriginRestored}))
	_, err := loadWitnessRecord(directory, sourceID)
	require.ErrorContains(t, err, "cutlog cluster restore-copies --history "+historyID)
	require.NoError(t, inspectDirectory(t, directory).CheckRestore(historyID))
	require.NoError(t, inspectDirectory(t, directory).BeginRestore(historyID, historyID))
	markedID, err := loadHistoryID(directory)
	require.NoError(t, err)
	require.Equal(t, historyID, markedID)
}

func TestRestoreRefusesACopyOfAnotherHistory(t *testing.T) {
	directory, firstID := writeStoppedNode(t, 1), cluster.MakeRestoredHistoryID(sourceID, 1)
	for _, otherSourceID := range []string{firstID, "fedcba9876543210fedcba9876543210"} {
		require.Error(t, inspectDirectory(t, directory).CheckRestore(cluster.MakeRestoredHistoryID(otherSourceID, 2)))
	}
	require.NoError(t, inspectDirectory(t, directory).BeginRestore(firstID, firstID))
	secondID := cluster.MakeRestoredHistoryID(sourceID, 2)
	require.NoError(t, inspectDirectory(t, directory).CheckRestore(secondID), "two hosts have each drawn an ID")
	require.NoError(t, replaceWitnessFile(directory, WitnessRecord{HistoryID: firstID}))
	require.Error(t, inspectDirectory(t, directory).CheckRestore(secondID), "the node has run in the first restore")
}

// mountPointFS fails like os.RemoveAll on a mount point, but deletes no entry.
type mountPointFS struct{ vfs.FS }

func (mountPointFS) RemoveAll(path string) error {
	return &os.PathError{Op: "unlinkat", Path: path, Err: syscall.EBUSY}
}

func TestRestoreAcceptsAMountedStoreOnlyIfItIsEmpty(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, removeDerivedFile(mountPointFS{vfs.Default}, directory))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "chunk"), nil, 0o600))
	require.ErrorIs(t, removeDerivedFile(mountPointFS{vfs.Default}, directory), syscall.EBUSY)
}
