package checkpoints

import (
	"slices"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

// trimmer proposes to delete the rows that a checkpoint covers.
type trimmer struct {
	*controller.Term
	pass trimPass
}

type trimPass struct {
	isRunning bool
	// checkpoint and retainedCount are those of the last pass.
	checkpoint, retainedCount uint64
}

// startTrimming starts a pass after each checkpoint, and when a voter's disk becomes short of space. running may be nil.
func (t *trimmer) startTrimming(running *checkpointAttempt) {
	next := trimPass{checkpoint: t.State.Committed.Number, retainedCount: uint64(t.Limits.RetainedCuts)}
	if next.checkpoint == 0 || t.pass.isRunning || t.State.HoldsTrimming() {
		return
	}
	isShort := func(id cluster.NodeID) bool { return t.Peers.GetPeer(id).Health.IsShortOfSpace }
	if t.IsShortOfSpace || slices.ContainsFunc(t.State.View.ListVoters(), isShort) {
		next.retainedCount = 0
	}
	if next == t.pass {
		return
	}
	t.pass = next
	cut := min(t.State.GetLastTrimmableCut(), t.State.Committed.Cut-min(t.State.Committed.Cut, next.retainedCount))
	if running != nil {
		cut = min(cut, running.archived.StoredCut) // Archived.ReadLogs needs the later ones
	}
	t.trimPage(cut, state.SegmentKey{})
}

// trimPage proposes to delete the cuts through cut, and a page of the segments from key start on. It then continues with the next.
func (t *trimmer) trimPage(cut uint64, start state.SegmentKey) {
	trim, committed, retainedCount := &state.Command{Kind: state.CommandTrim}, t.State.Committed, t.pass.retainedCount
	if cut > t.State.TrimmedCut {
		trim.Cut = cut
	}
	var next *state.SegmentKey
	read := func() (err error) {
		if trim.Position, err = state.ReadCutEnd(t.Storage, trim.Cut); err != nil || committed.LastSegment <= retainedCount {
			return err
		}
		return state.ScanSegments(t.Storage, start, func(stored *protocol.SegmentState) bool {
			if key := (state.SegmentKey{Shard: stored.Shard, ID: stored.ID}); len(trim.SegmentKeys) == t.Limits.TrimmedRowCount {
				next = &key
			} else if key.ID <= committed.LastSegment-retainedCount && committed.CoversSegment(key) {
				trim.SegmentKeys = append(trim.SegmentKeys, key)
			}
			return next == nil
		})
	}
	continuePass := func(error) {
		if t.pass.isRunning = false; next != nil {
			t.trimPage(0, *next)
		}
	}
	finish := func() {
		if t.HasEnded() || trim.Cut == 0 && len(trim.SegmentKeys) == 0 {
			t.pass.isRunning = false
		} else if t.Propose(trim, continuePass) != nil {
			t.pass = trimPass{}
		}
	}
	if t.pass.isRunning = true; !t.ReadInBackground(read, finish) {
		t.pass = trimPass{}
	}
}
