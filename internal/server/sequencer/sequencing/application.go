package sequencing

import (
	"fmt"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/server/sequencer/consensus"
	"github.com/civet-labs/cutlog/internal/server/sequencer/cuts"
	"github.com/civet-labs/cutlog/internal/server/sequencer/raftstore"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

// application hides the callbacks of the Raft node from the Machine's owner.
type application Machine

// Restore implements consensus.Application.
func (a *application) Restore(store raftstore.Reader) error {
	m := (*Machine)(a)
	loaded, err := state.Load(store, uint64(m.env.Limits.ReplayedCuts))
	if err != nil {
		return err
	}
	previous := m.env.State.View
	m.env.State = loaded
	m.feed.ClearRecentCuts()
	return m.observeView(previous)
}

// Apply implements consensus.Application. The attachment, if any, is a func(error).
func (a *application) Apply(entry consensus.Entry, store raftstore.Transaction) error {
	m := (*Machine)(a)
	var applied state.Command
	if err := codec.Decode(entry.Command, &applied); err != nil {
		return fmt.Errorf("the command at Raft index %d: %w", entry.Index, err)
	}
	previous, previousPosition := m.env.State.View, m.env.State.LastPosition
	result, err := m.env.State.Apply(store, &applied)
	switch {
	case err != nil:
		return err
	case result.Cut != nil:
		m.feed.AddRecentCut(result.Cut)
	case applied.Kind == state.CommandRestore:
		m.observeRestore(&applied, previousPosition)
	}
	if err := m.observeView(previous); err != nil {
		return err
	}
	if m.leader == nil {
		return nil
	}
	if result.Closed != nil {
		m.leader.segments.ObserveClose(result.Closed)
	}
	if done, _ := entry.Attachment.(func(error)); done != nil {
		done(result.Refusal)
	}
	return nil
}

// ObserveLeadership implements consensus.Application.
func (a *application) ObserveLeadership(leadership consensus.Leadership) {
	m := (*Machine)(a)
	previous := m.env.Leadership
	m.env.Leadership = leadership
	if !leadership.IsLeading || leadership.Term != previous.Term {
		m.takeover.CancelTakeover()
		(*leaderHost)(m).StopServing()
	}
	if m.leader == nil && !m.takeover.IsPending() && leadership.IsLeading {
		m.takeover.StartTakeover()
	}
	if leadership.Leader != previous.Leader || leadership.Term != previous.Term {
		m.feed.AnnounceLeader()
		if leadership.Leader != 0 && leadership.Term != m.countedTerm {
			m.countedTerm = leadership.Term
			m.env.Totals.LeaderChanges++
		}
	}
	m.routeDeferredRequests()
}

// observeView publishes the applied view if it is not previous.
func (m *Machine) observeView(previous *cluster.View) error {
	view := m.env.State.View
	if view == previous {
		return nil
	}
	if err := m.history.CheckHistoryID(); err != nil {
		return err
	}
	if view.HistoryID != previous.HistoryID {
		m.takeover.ObserveHistoryID()
		m.nextViewOffer = m.env.Now
	}
	if m.env.IsRestorePending() {
		m.env.Views.Update(view.MakePendingView(m.env.Views.Get().HistoryID))
	} else {
		m.env.Views.Update(view)
	}
	m.env.Peers.TrackShardMembers(previous, view)
	return nil
}

// observeRestore drops the soft state that names positions of the history that ended at previousPosition.
func (m *Machine) observeRestore(restore *state.Command, previousPosition uint64) {
	m.env.Logger.Warn("began a new history from restored copies", "history_id", restore.View.HistoryID, "position", m.env.State.LastPosition,
		"dropped_position_count", previousPosition-m.env.State.LastPosition, "drops_unpublished_changes", restore.DropsUncut)
	m.feed = cuts.NewFeed(m.env, m.getRequester)
	m.env.Peers.ResetPositions()
}
