package sequencing

import (
	"errors"
	"fmt"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// proposeHistoryID names a history that has no ID yet. The sequencers are bootstrapped
// separately, so only a leader can draw a value on which all of them agree.
func (l *leader) proposeHistoryID() {
	view := l.cloneNextView()
	view.HistoryID = fmt.Sprintf("%016x%016x", l.config.Random.Uint64(), l.config.Random.Uint64())
	view.BootstrapIDs = mergeSorted(view.BootstrapIDs, l.peerBootstrapIDs)
	view.ClusterVersion = max(view.ClusterVersion, l.findCommonVersion())
	_, view.HasLatestTag = l.state.tags[protocol.LatestName]
	view.RevokedTokens = append(view.RevokedTokens, l.listMissingRevocations()...)
	_ = l.proposeView(&command{kind: commandSetView, view: view}, func(error) {}) // the next tick repeats a refused proposal
}

// recognizeHistory adds this sequencer's own evidence to a view that another has offered. The leader that draws a history ID
// applies it alone, and then exchanges Raft messages only with the sequencers that have taken it too.
func (m *Machine) recognizeHistory(offered *cluster.View) {
	switch views := m.config.Views; {
	case views.Get().HistoryID == offered.HistoryID || offered.HistoryID == "":
	case m.hasUnappliedHistoryID(offered.HistoryID):
		views.Update(offered)
	case views.Get().HistoryID != "":
	case slices.ContainsFunc(m.state.view.BootstrapIDs, func(id string) bool { return slices.Contains(offered.BootstrapIDs, id) }):
		views.Update(offered) // this disk is from the start of that history, not from a later bootstrap
	case m.state.view.Version == 0:
		for _, empty := range m.node.ListEmptySequencers() {
			views.Offer(empty, offered) // an empty disk, unlike a bootstrapped one, may have held the ID
		}
	}
}

func (m *Machine) hasUnappliedHistoryID(historyID string) bool {
	for _, encoded := range m.node.ListUnappliedCommands() {
		var logged command
		hasView := codec.Decode(encoded, &logged) == nil && (logged.kind == commandSetView || logged.kind == commandRestore)
		if hasView && logged.view.HistoryID == historyID {
			return true
		}
	}
	return false
}

// mergeSorted returns the distinct elements of both slices, in ascending order.
func mergeSorted(first, second []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(first, second))))
}

// checkHistoryID refuses a state of another bootstrap than the process's, whose ID is all that the peers can check.
func (m *Machine) checkHistoryID() error {
	stored, expected := m.state.view.HistoryID, m.config.Views.Get().HistoryID
	if stored == "" || expected == "" || cluster.HaveSameRoot(stored, expected) {
		return nil
	}
	return fmt.Errorf("the Raft state is of history %s, but the data directory is marked with history %s; empty that directory",
		stored, expected)
}

// ErrRestoreMissed is the error of Machine.Process after which the owner must start the sequencer on an empty storage.
var ErrRestoreMissed = errors.New("the Raft state may hold commits that a restore has discarded")

// checkRestoreLogged fails if the process has joined a restored history, and the Raft log does not lead to it. Raft cannot
// compare such a log with the others, because a restore reuses terms and indexes. It is not needed either: a majority of the
// voters has logged the restore, and every entry before it.
func (m *Machine) checkRestoreLogged() error {
	stored, expected := m.state.view, m.config.Views.Get().HistoryID
	if stored.HistoryID == expected || stored.Version == 0 || expected == cluster.GetHistoryRoot(expected) {
		return nil
	}
	if expected != m.loggedHistoryID && !m.hasUnappliedHistoryID(expected) {
		return fmt.Errorf("%w: it is of history %q, and the cluster has history %s", ErrRestoreMissed, stored.HistoryID, expected)
	}
	m.loggedHistoryID = expected
	return nil
}

// getBootstrapVersion lets a voter that was bootstrapped by mistake join a history that an earlier release began, once
// the voters have given it that history's ID. Its state is only the first Raft entry, which every history shares.
func (m *Machine) getBootstrapVersion() uint32 {
	if known := m.config.Views.Get(); known.HistoryID != "" && m.state.view.HistoryID == "" {
		return min(known.BootstrapVersion, m.state.view.BootstrapVersion)
	}
	return m.state.view.BootstrapVersion
}
