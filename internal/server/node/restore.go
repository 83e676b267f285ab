package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/disk"
	"github.com/civet-labs/cutlog/internal/protocol"
)

const resolverDirectory = "resolver"

// RetainedHistoryDirectory has a resolver's history from before a restore, until the resolver has rebuilt as many positions.
const RetainedHistoryDirectory = "resolver.retained"

// derivedStores may hold positions that a restored history lacks. They are recomputed from the logs and the cuts.
// A log server's floors may be those of a checkpoint that it lacks.
var derivedStores = []string{resolverDirectory, "slots", "floors"}

// StoppedDirectory is the data directory of a node that does not run.
type StoppedDirectory struct {
	Path string
	// HistoryID is empty if the node had none. While IsRestorePending, it is the ID that the restore has drawn.
	HistoryID string
	// saved is nil if the state file is missing or damaged.
	saved   *savedState
	witness WitnessRecord
}

// IsNodeDirectory reports whether path has the owner's file or the state file of a node.
func IsNodeDirectory(path string) bool {
	owners, _ := fs.Glob(os.DirFS(path), ownerNamePrefix+"*") // the pattern is valid
	_, err := os.Lstat(filepath.Join(path, stateFileName))
	return len(owners) > 0 || err == nil
}

// InspectDirectory changes nothing.
func InspectDirectory(path string) (*StoppedDirectory, error) {
	inspected := &StoppedDirectory{Path: path}
	var err error
	if inspected.saved, err = loadState(path); err != nil && !errors.Is(err, errDamagedState) {
		return nil, err
	}
	if inspected.witness, err = readWitnessFile(path); err != nil {
		return nil, err
	}
	if inspected.IsRestorePending() {
		inspected.HistoryID = inspected.witness.HistoryID
		return inspected, nil
	}
	inspected.HistoryID, err = loadHistoryID(path)
	return inspected, err
}

// IsCopy reports whether the files are a copy that neither a leader nor an operator has confirmed.
func (d *StoppedDirectory) IsCopy() bool { return d.witness.Origin == protocol.OriginCopy }

// IsRestorePending reports whether BeginRestore has run, and the node has not seen the restore commit.
func (d *StoppedDirectory) IsRestorePending() bool {
	return d.witness.Origin == protocol.OriginRestored
}

// HasDrawnID reports whether the pending restore drew HistoryID for this directory.
func (d *StoppedDirectory) HasDrawnID() bool { return d.witness.HasDrawnID }

// IsRemovedIn reports whether the saved view of other has the removal of this directory's node.
func (d *StoppedDirectory) IsRemovedIn(other *StoppedDirectory) bool {
	return d.saved != nil && other.saved != nil && d.saved.isRemovedIn(other.saved)
}

// GetArchiveURL returns that of the saved view, or "".
func (d *StoppedDirectory) GetArchiveURL() string {
	if d.saved == nil {
		return ""
	}
	return d.saved.View.ArchiveURL
}

// ConfirmMove declares that a copy has the last state of its node.
func (d *StoppedDirectory) ConfirmMove() error {
	d.witness.Origin = protocol.OriginInPlace
	return replaceWitnessFile(d.Path, d.witness)
}

// HasJoined reports whether the node has seen the history historyID run.
func (d *StoppedDirectory) HasJoined(historyID string) bool {
	return d.HistoryID == historyID && !d.IsRestorePending() && d.witness.Origin != protocol.OriginEmpty
}

// CheckRestore refuses historyID if it was drawn for copies of another history.
func (d *StoppedDirectory) CheckRestore(historyID string) error {
	isRedrawn := d.IsRestorePending() && cluster.HaveSameSource(historyID, d.HistoryID)
	if isRedrawn || d.HistoryID == historyID || cluster.IsRestoreOf(historyID, d.HistoryID) {
		return nil
	}
	return fmt.Errorf("%s holds history %s, but %s restores another; put a copy from the same backup there, or move that directory away",
		d.Path, d.HistoryID, historyID)
}

// BeginRestore moves the directory to the history historyID, which CheckRestore has accepted. drawnID is the ID that this host drew, or "".
// The witness file comes first: until the markers name its history too, the node refuses to start.
func (d *StoppedDirectory) BeginRestore(historyID, drawnID string) error {
	record := WitnessRecord{HistoryID: historyID, Origin: protocol.OriginRestored, HasDrawnID: historyID == drawnID}
	if d.witness.HistoryID == d.HistoryID {
		record.Progress, record.IsFinal = d.witness.Progress, d.witness.IsFinal
	}
	if err := replaceWitnessFile(d.Path, record); err != nil {
		return err
	}
	if err := d.removeDerivedStores(); err != nil {
		return err
	}
	if err := removeHistoryMarkers(vfs.Default, d.Path); err != nil {
		return err
	}
	if err := d.resetSavedView(historyID); err != nil {
		return err
	}
	return saveHistoryID(vfs.Default, d.Path, historyID)
}

func (d *StoppedDirectory) removeDerivedStores() error {
	// Only a history from before cluster version 3 can have changes without a running hash.
	if d.saved != nil && d.saved.View.BootstrapVersion == 0 || d.saved == nil && !d.IsRestorePending() {
		if err := retainResolverHistory(d.Path); err != nil {
			return err
		}
	}
	for _, name := range derivedStores {
		if err := removeDerivedFile(vfs.Default, filepath.Join(d.Path, name)); err != nil {
			return err
		}
	}
	return disk.SyncDirectory(vfs.Default, d.Path)
}

// resetSavedView keeps a view only to start a voter. A saved view may be from a later copy, and have removals that the restore discards.
func (d *StoppedDirectory) resetSavedView(historyID string) error {
	path := filepath.Join(d.Path, stateFileName)
	if d.saved != nil {
		// A directory of the first releases has its owner only in the state file.
		if err := ClaimDirectory(vfs.Default, d.Path, d.saved.View.ClusterID, d.saved.Node); err != nil {
			return err
		}
		if slices.Contains(d.saved.View.ListVoters(), d.saved.Node) {
			pending := d.saved.View.MakePendingView(historyID)
			pending.Version = 1 // so that the view in its Raft state replaces it
			return disk.ReplaceFile(vfs.Default, path, encodeState(&savedState{d.saved.Node, *pending}))
		}
	}
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return disk.SyncDirectory(vfs.Default, d.Path)
}

// removeDerivedFile leaves an empty directory if path is a mount point.
func removeDerivedFile(files vfs.FS, path string) error {
	err := files.RemoveAll(path)
	if errors.Is(err, syscall.EBUSY) {
		if names, listError := files.List(path); listError == nil && len(names) == 0 {
			return disk.SyncDirectory(files, path)
		}
	}
	return err
}

// retainResolverHistory keeps one that is already retained, because the rebuild from it has not reached its end.
func retainResolverHistory(dataDirectory string) error {
	err := os.Rename(filepath.Join(dataDirectory, resolverDirectory), filepath.Join(dataDirectory, RetainedHistoryDirectory))
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, os.ErrExist) {
		return nil
	}
	return err
}
