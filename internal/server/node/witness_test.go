package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/disk"
	"github.com/civet-labs/cutlog/internal/protocol"
)

func makeProgress(previousTermID, previousCount, termID, count uint64) protocol.CommitProgress {
	return protocol.CommitProgress{
		PreviousTermEnd: protocol.CommitPoint{TermID: previousTermID, CommandCount: previousCount},
		Last:            protocol.CommitPoint{TermID: termID, CommandCount: count},
	}
}

func TestWitnessAdmitsOnlyCutsThatAgreeWithWhatItHasSeen(t *testing.T) {
	seen := makeProgress(1, 10, 2, 20)
	for name, test := range map[string]struct {
		sender              protocol.CommitProgress
		isAdmitted, isNewer bool
	}{
		"later in the term":         {makeProgress(1, 10, 2, 21), true, true},
		"next term":                 {makeProgress(2, 20, 3, 21), true, true},
		"lagging":                   {makeProgress(0, 0, 1, 10), true, false},
		"term after a rollback":     {makeProgress(2, 19, 3, 30), false, false},
		"revived entries":           {makeProgress(0, 0, 1, 11), false, false},
		"unknown intermediate term": {makeProgress(3, 25, 4, 30), false, false},
	} {
		var witness Witness
		witness.SetRecord(WitnessRecord{Progress: seen})
		require.Equal(t, test.isAdmitted, witness.AdmitCuts(&protocol.Cuts{Progress: test.sender}), name)
		require.Equal(t, test.isNewer, witness.GetRecord().Progress != seen, name)
	}
}

func TestWitnessFileKeepsItsOriginOnlyInPlace(t *testing.T) {
	directory, expected := t.TempDir(), WitnessRecord{HistoryID: "history", Origin: protocol.OriginEmpty}
	path := filepath.Join(directory, witnessFileName)
	requireRecord := func() {
		t.Helper()
		loaded, err := loadWitnessRecord(directory, expected.HistoryID)
		require.NoError(t, err)
		require.Equal(t, expected, loaded)
	}
	createFile := func() disk.FileID {
		file, err := createWitnessFile(vfs.Default, directory, WitnessRecord{})
		require.NoError(t, err)
		require.NoError(t, file.writeRecord(expected))
		require.NoError(t, file.Close())
		return file.stored.fileID
	}
	requireRecord()
	require.NoError(t, ClaimDirectory(vfs.Default, directory, "prod", 1))
	expected.Origin = protocol.OriginInPlace
	requireRecord()

	expected.Progress = makeProgress(1, 10, 2, 20)
	firstID := createFile()
	require.NoError(t, os.Chmod(path, 0o640))
	requireRecord()

	// Birth times have the resolution of the kernel's tick, which is shorter than any boot of a node.
	copied, err := os.ReadFile(path)
	require.NoError(t, err)
	for fileID := firstID; !fileID.IsOtherFile(firstID); {
		fileID = createFile()
	}
	require.NoError(t, os.WriteFile(path, copied, 0o600))
	expected.Origin = protocol.OriginCopy
	requireRecord()
}

func TestCopyKeepsTheFinalCommitPoint(t *testing.T) {
	directory, expected := t.TempDir(), WitnessRecord{HistoryID: "history", Progress: makeProgress(1, 10, 2, 20)}
	file, err := createWitnessFile(vfs.Default, directory, WitnessRecord{})
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, file.writeFinalRecord(expected))
	loaded, err := loadWitnessRecord(directory, expected.HistoryID)
	require.NoError(t, err)
	require.Equal(t, expected, loaded, "a node that continues in place will see later commits")

	_, err = file.WriteAt([]byte("\n"), witnessFileBytes)
	require.NoError(t, err)
	expected.Origin, expected.IsFinal = protocol.OriginCopy, true
	loaded, err = loadWitnessRecord(directory, expected.HistoryID)
	require.NoError(t, err)
	require.Equal(t, expected, loaded)
}

func TestCopyOfAPendingRestoreNeedsACommandOfItsOwn(t *testing.T) {
	directory := t.TempDir()
	pending := WitnessRecord{HistoryID: "history", Progress: makeProgress(1, 10, 2, 20), Origin: protocol.OriginRestored}
	data := encodeWitness(&storedWitness{WitnessRecord: pending})
	require.NoError(t, os.WriteFile(filepath.Join(directory, witnessFileName), append(data, '\n'), 0o600))
	loaded, err := loadWitnessRecord(directory, "history")
	require.NoError(t, err)
	require.Equal(t, WitnessRecord{HistoryID: "history", Origin: protocol.OriginCopy}, loaded)
}

func TestNodeOnACopyIsReportedReadyOnlyAfterAVerdict(t *testing.T) {
	view, sender, heartbeats := makeView(2), recordingSender{}, new(Heartbeats)
	heartbeats.Witness.SetRecord(WitnessRecord{HistoryID: "history", Origin: protocol.OriginCopy})
	for index, expected := range []bool{false, true} {
		heartbeats.Send(sender, view, 1, cluster.Health{Ready: true})
		require.Equal(t, expected, sender[1][index].(*protocol.Heartbeat).Health.Ready)
		heartbeats.Witness.HandleVerdict(1, &protocol.HistoryVerdict{Boot: 1, HistoryID: "history"})
	}
}

func TestWitnessFileWithoutAFileIDIsACopyOnlyIfDeclared(t *testing.T) {
	directory, data := t.TempDir(), encodeWitness(&storedWitness{WitnessRecord: WitnessRecord{HistoryID: "history"}})
	for suffix, expected := range map[string]protocol.DirectoryOrigin{"": protocol.OriginInPlace, "\n": protocol.OriginCopy} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, witnessFileName), []byte(string(data)+suffix), 0o600))
		loaded, err := loadWitnessRecord(directory, "history")
		require.NoError(t, err)
		require.Equal(t, expected, loaded.Origin)
	}
}
