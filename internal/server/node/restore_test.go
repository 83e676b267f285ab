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

func TestDeclaredRestoreLeavesAnEmptyDirectoryEmpty(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, witnessFileName), []byte("\n"), 0o600))
	record, err := loadWitnessRecord(directory, "")
	require.NoError(t, err)
	require.Equal(t, protocol.OriginEmpty, record.Origin)
}

func TestNodeJoinsNoRestoreOfASequencerAtAnotherAddress(t *testing.T) {
	known := &cluster.View{
		HistoryID: "0123456789abcdef0123456789abcdef", Version: 2,
		Nodes: []cluster.Node{{ID: 1, Name: "sequencer-1", Role: cluster.Sequencer, Address: "127.0.0.1:1"}},
	}
	p := &process{foreignNodeSeen: make(chan struct{}, 1)}
	p.Views = cluster.NewNodeViewHolder(known)
	restored := known.Clone()
	restored.HistoryID, restored.Version, restored.Nodes[0].Address = cluster.MakeRestoredHistoryID(known.HistoryID, 1), 3, "127.0.0.2:1"
	p.HandleMessages(protocol.AddressOf(1), []protocol.Message{&protocol.UpdateView{View: *restored}})
	require.Equal(t, known.HistoryID, p.Views.Get().HistoryID)
	require.Len(t, p.foreignNodeSeen, 1, "it polls the sequencers that it knows")

	restored.Nodes[0].Address = known.Nodes[0].Address
	p.HandleMessages(protocol.AddressOf(1), []protocol.Message{&protocol.UpdateView{View: *restored}})
	require.Equal(t, restored.HistoryID, p.Views.Get().HistoryID)
}

func TestVoterJoinsNoRestoreOfAnotherSoleVoter(t *testing.T) {
	current := &cluster.View{HistoryID: "0123456789abcdef0123456789abcdef", Version: 2}
	for id := range cluster.NodeID(4) {
		current.Nodes = append(current.Nodes, cluster.Node{ID: id + 1, Role: cluster.Sequencer, Spare: id == 3})
	}
	restored := current.Clone()
	restored.HistoryID, restored.Version = cluster.MakeRestoredHistoryID(current.HistoryID, 1), 3
	restored.Nodes[1].Spare, restored.Nodes[2].Spare = true, true
	for index, isAccepted := range []bool{true, false, false, true} {
		p := &process{}
		p.Self, p.Views = current.Nodes[index], cluster.NewNodeViewHolder(current)
		p.Views.AcceptRestoredView = p.acceptRestoredView
		p.Views.Offer(1, restored)
		require.Equal(t, isAccepted, p.Views.Get().HistoryID == restored.HistoryID, "sequencer %d", p.Self.ID)
	}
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
