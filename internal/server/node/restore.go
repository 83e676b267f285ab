package node

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/disk"
	"github.com/civet-labs/cutlog/internal/platform/wakeup"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// ErrRestored ends a boot, and restarts the process, once the data directory has dropped what a restored history lacks.
var ErrRestored = errors.New("the cluster was restored from a copy")

const resolverDirectory = "resolver"

// RetainedHistoryDirectory has a resolver's history from before a restore, until the resolver has rebuilt as many positions.
const RetainedHistoryDirectory = "resolver.retained"

// derivedFiles may hold positions that a restored history lacks. They are recomputed from the logs and the cuts.
var derivedFiles = []string{resolverDirectory, "slots", witnessFileName}

// acceptRestoredView implements cluster.ViewHolder.AcceptRestoredView. Only a sequencer continues, because its Raft log may.
func (p *process) acceptRestoredView(view *cluster.View) bool {
	if p.Self.Role == cluster.Sequencer {
		if isRestoreOfAnotherSoleVoter(p.Self.ID, p.Views.Get(), view) {
			return false
		}
		p.heartbeats.Witness.SetRecord(WitnessRecord{HistoryID: view.HistoryID})
		wakeup.Notify(p.witnessChanged)
		return true
	}
	select {
	case p.restoredViews <- view:
	default:
	}
	return false
}

// isRestoreOfAnotherSoleVoter reports whether self votes in current, and one other sequencer is the majority of restored.
// That sequencer may run on a disk of an abandoned restore, so it must not make the voters discard their Raft state.
func isRestoreOfAnotherSoleVoter(self cluster.NodeID, current, restored *cluster.View) bool {
	isVoter := slices.Contains(current.ListVoters(), self) && !slices.Contains(current.JoiningVoters, self)
	return isVoter && slices.ContainsFunc(restored.ListVoters(), func(voter cluster.NodeID) bool {
		return voter != self && restored.HasVoterMajority(func(id cluster.NodeID) bool { return id == voter })
	})
}

// offerView takes a view that the node source has sent unasked. A copy of the cluster that was restored at other addresses
// sends its view to the members whose addresses it has kept. Only the sequencers that such a member polls speak for its cluster.
func (p *process) offerView(source cluster.NodeID, view *cluster.View) {
	current := p.Views.Get()
	known, isKnown := current.FindNode(source)
	offered, _ := view.FindNode(source)
	if isKnown && known.Address != offered.Address && current.HistoryID != "" && current.HistoryID != view.HistoryID {
		wakeup.Notify(p.foreignNodeSeen)
		return
	}
	p.Views.Offer(source, view)
}

// restoredError stops a node that must join the history of view.
type restoredError struct {
	error
	view *cluster.View
}

func (p *process) stopOnRestore(ctx context.Context, stop context.CancelCauseFunc) {
	select {
	case view := <-p.restoredViews:
		p.isSuperseded.Store(true)
		p.listener.closeConnections()
		stop(restoredError{ErrRestored, view})
	case <-ctx.Done():
	}
}

// joinRestoredHistory needs a stopped role. After a crash the directory still has its old ID, and the steps repeat.
func (p *process) joinRestoredHistory(view *cluster.View) error {
	p.Logger.Warn("joining a restored history", "history_id", view.HistoryID, "previous_history_id", p.savedHistoryID)
	if view.BootstrapVersion == 0 { // only such a history can have changes without a running hash
		if err := retainResolverHistory(p.DataDirectory); err != nil {
			return err
		}
	}
	for _, name := range derivedFiles {
		if err := removeDerivedFile(p.FS, filepath.Join(p.DataDirectory, name)); err != nil {
			return err
		}
	}
	if err := disk.SyncDirectory(p.FS, p.DataDirectory); err != nil {
		return err
	}
	if err := p.saveState(view); err != nil {
		return err
	}
	return ErrRestored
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

// restartProcess discards the caches and connections, which hold positions of the history before a restore.
// It keeps the process ID and the standard streams, so it needs no supervisor.
func restartProcess(ctx context.Context) error {
	executable, err := os.Executable()
	if err != nil || ctx.Err() != nil { // a restart would forget the signal that ended ctx
		return err
	}
	return syscall.Exec(executable, os.Args, os.Environ())
}

func (p *process) handleVerdict(verdict *protocol.HistoryVerdict) {
	witness := &p.heartbeats.Witness
	wasLost := witness.IsHistoryLost()
	witness.HandleVerdict(p.Boot, verdict)
	if wakeup.Notify(p.witnessChanged); witness.IsHistoryLost() && !wasLost {
		p.Logger.Error("refusing all clients", "cause", lostHistoryDetail)
		p.listener.closeConnections()
	}
}
