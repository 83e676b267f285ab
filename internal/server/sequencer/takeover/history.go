package takeover

import (
	"errors"
	"fmt"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

// HistoryGuard keeps the Raft state and the process in one history.
type HistoryGuard struct {
	*controller.Environment
	raft RaftMember
	// loggedHistoryID is the last restored history whose first command CheckRestoreLogged has found in the Raft log.
	loggedHistoryID string
}

// NewHistoryGuard returns the guard of one process.
func NewHistoryGuard(env *controller.Environment, raft RaftMember) *HistoryGuard {
	return &HistoryGuard{Environment: env, raft: raft}
}

// RecognizeHistory adds this sequencer's own evidence to a view that another has offered. The leader that draws a history ID
// applies it alone, and then exchanges Raft messages only with the sequencers that have taken it too.
func (g *HistoryGuard) RecognizeHistory(offered *cluster.View) {
	switch views := g.Views; {
	case views.Get().HistoryID != "" || offered.HistoryID == "":
	case g.hasUnappliedHistoryID(offered.HistoryID):
		views.Update(offered)
	case slices.ContainsFunc(g.State.View.BootstrapIDs, func(id string) bool { return slices.Contains(offered.BootstrapIDs, id) }):
		views.Update(offered) // this disk is from the start of that history, not from a later bootstrap
	case g.State.View.Version == 0:
		for _, empty := range g.raft.ListEmptySequencers() {
			views.Offer(empty, offered) // an empty disk, unlike a bootstrapped one, may have held the ID
		}
	}
}

func (g *HistoryGuard) hasUnappliedHistoryID(historyID string) bool {
	for _, encoded := range g.raft.ListUnappliedCommands() {
		var logged state.Command
		hasView := codec.Decode(encoded, &logged) == nil && (logged.Kind == state.CommandSetView || logged.Kind == state.CommandRestore)
		if hasView && logged.View.HistoryID == historyID {
			return true
		}
	}
	return false
}

// CheckHistoryID refuses a state of another bootstrap than the process's, whose ID is all that the peers can check.
func (g *HistoryGuard) CheckHistoryID() error {
	stored, expected := g.State.View.HistoryID, g.Views.Get().HistoryID
	if stored == "" || expected == "" || cluster.GetHistoryRoot(stored) == cluster.GetHistoryRoot(expected) {
		return nil
	}
	return fmt.Errorf("the Raft state is of history %s, but the data directory is marked with history %s; empty that directory",
		stored, expected)
}

// ErrRestoreMissed is the error of Machine.Process after which the owner must start the sequencer on an empty storage.
var ErrRestoreMissed = errors.New("the Raft state may hold commits that a restore has discarded")

// CheckRestoreLogged fails if the restore has committed, and the Raft log does not lead to it. Raft cannot
// compare such a log with the others, because a restore reuses terms and indexes. It is not needed either: a majority of the
// voters has logged the restore, and every entry before it.
func (g *HistoryGuard) CheckRestoreLogged() error {
	known := g.Views.Get()
	if known.IsRestorePending || known.Version == 0 || !g.IsRestorePending() {
		return nil
	}
	stored, expected := g.State.View, known.HistoryID
	if expected != g.loggedHistoryID && !g.hasUnappliedHistoryID(expected) {
		return fmt.Errorf("%w: it is of history %q, and the cluster has history %s", ErrRestoreMissed, stored.HistoryID, expected)
	}
	g.loggedHistoryID = expected
	return nil
}

// GetBootstrapVersion lets a voter that was bootstrapped by mistake join a history that an earlier release began, once
// the voters have given it that history's ID. Its state is only the first Raft entry, which every history shares.
func (g *HistoryGuard) GetBootstrapVersion() uint32 {
	if known := g.Views.Get(); known.HistoryID != "" && g.State.View.HistoryID == "" {
		return min(known.BootstrapVersion, g.State.View.BootstrapVersion)
	}
	return g.State.View.BootstrapVersion
}
