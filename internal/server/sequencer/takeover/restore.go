package takeover

import (
	"fmt"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/consensus"
	"github.com/civet-labs/cutlog/internal/server/sequencer/cuts"
	"github.com/civet-labs/cutlog/internal/server/sequencer/liveness"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

// restorePlan determines where the restored history ends. The leader commits it unaided only if it drops nothing.
type restorePlan struct {
	survey *tailSurvey
	// truncation is nil until the survey is complete.
	truncation *state.Truncation
	// isAccepted means that the operator has named truncation.LastPosition.
	isAccepted bool
}

// advanceRestore says what it waits for.
func (c *Controller) advanceRestore() (waitReason string) {
	if plan := c.pending.restore; plan == nil || !plan.isAccepted && slices.ContainsFunc(plan.survey.skipped, plan.survey.isUp) {
		c.pending.restore = &restorePlan{survey: newTailSurvey(c.Environment)}
	}
	if !slices.ContainsFunc(c.Peers.ListPeers(), func(id cluster.NodeID) bool { return c.Peers.GetPeer(id).Report.HasDrawnID }) {
		return "the restore waits for a node of the host that drew its history ID, because an earlier restore may have used that ID; " +
			"start that host, or stop every node, run `cutlog cluster restore-copies` without --history on a host with a sequencer, " +
			"and give its ID to the other hosts"
	}
	plan := c.pending.restore
	if waitReason := c.findLastPosition(plan); waitReason != "" {
		return "the restore " + waitReason
	}
	causes, lastPosition := c.listLossCauses(plan.survey), plan.truncation.LastPosition
	if len(causes) > 0 && !plan.isAccepted {
		return fmt.Sprintf("the restore can keep the positions through %d, of the %d that the sequencers' copies have: %s; "+
			"supply what is missing, or run `cutlog cluster finish-restore --last-position %[1]d` to drop every later change",
			lastPosition, c.State.LastPosition, strings.Join(causes, "; "))
	}
	if c.beginTerm() {
		c.awaitProposedView(c.proposeRestore(plan.survey.listShortSegments(), len(causes) > 0))
	}
	return "the restore is beginning the new history"
}

// findLastPosition returns "" once plan.truncation is complete.
// Each call reads a bounded number of entries, because a leader that blocks is deposed and loses its survey.
func (c *Controller) findLastPosition(plan *restorePlan) (waitReason string) {
	if plan.truncation == nil {
		if waitReason := plan.survey.advanceSurvey(); waitReason != "" {
			return waitReason
		}
		plan.truncation = c.State.StartTruncation(plan.survey.listShortSegments())
	}
	for entryCount := 0; !plan.truncation.IsComplete(); {
		if entryCount >= c.Limits.CutEntryCount {
			return "is reading the cuts whose records are missing"
		}
		cut, err := plan.truncation.PassCut(c.Storage)
		if err != nil {
			return "cannot read its cuts: " + err.Error()
		}
		entryCount += cuts.CountEntries(cut)
	}
	return ""
}

// listLossCauses is empty only if the copies show that the restore keeps every change that they know of.
// A change without a position is kept only then, because its base may be a dropped position.
func (c *Controller) listLossCauses(survey *tailSurvey) (causes []string) {
	addCause := func(format string, nodes []cluster.NodeID) {
		if len(nodes) > 0 {
			causes = append(causes, fmt.Sprintf(format, c.FormatNodeNames(nodes)))
		}
	}
	addCause("no report from %s", c.listMembers(func(peer *liveness.Peer) bool { return !peer.IsUp(c.Now) }))
	if survey.missingRecord != "" {
		causes = append(causes, survey.missingRecord)
	}
	if survey.maxUncutBase > c.State.LastPosition { // a log server's commit point is only that of its last heartbeat
		causes = append(causes, fmt.Sprint("a save without a position is based on version ", survey.maxUncutBase))
	}
	if c.State.Loss != "" {
		causes = append(causes, "they had lost commits")
	}
	addCause("later commits were seen by %s", slices.DeleteFunc(c.Peers.ListPeers(), func(id cluster.NodeID) bool {
		return c.State.Terms.IncludesPoint(c.Peers.GetPeer(id).Report.Point)
	}))
	addCause("saves without a position may be newer on %s", slices.DeleteFunc(c.Peers.ListPeers(), func(id cluster.NodeID) bool {
		return !survey.uncutHolders[id] || c.Peers.GetPeer(id).Report.IsFinal || slices.Contains(survey.skipped, id)
	}))
	return causes
}

func (c *Controller) proposeRestore(shortSegments []protocol.SegmentTail, dropsUncut bool) (isProposed bool) {
	view := c.State.CloneNextView()
	for _, id := range c.Peers.ListPeers() {
		view.Version = max(view.Version, c.Peers.GetPeer(id).ViewVersion)
	}
	view.HistoryID, view.Version = c.Views.Get().HistoryID, view.Version+state.RestoreViewGap
	return c.Propose(&state.Command{
		Kind: state.CommandRestore, View: view, DropsUncut: dropsUncut, ShortSegments: shortSegments,
		Segment: c.State.LastSegment + state.RestoreSegmentGap,
	}, nil) == nil
}

// FinishRestore accepts the loss of every change after lastPosition, which must be the last that the copies hold.
func (c *Controller) FinishRestore(lastPosition uint64) error {
	if !c.IsRestorePending() && c.State.View.Version > 0 {
		return apierror.New(apierror.InvalidArgument, "no restore is pending; the history ends at position %d", c.State.LastPosition)
	}
	if c.pending == nil {
		return consensus.ErrNotLeader
	}
	plan := c.pending.restore
	if plan == nil || plan.truncation == nil || !plan.truncation.IsComplete() {
		return apierror.New(apierror.Unavailable, "the last position is not known yet: %s", c.pending.waitReason)
	}
	if lastPosition != plan.truncation.LastPosition {
		return apierror.New(apierror.InvalidArgument, "the last position is %d, expected %d: %s",
			lastPosition, plan.truncation.LastPosition, c.pending.waitReason)
	}
	plan.isAccepted = true
	return nil
}

// ObserveRestart repeats the survey of a restore if id is a log server, because its directory may have been replaced.
func (c *Controller) ObserveRestart(id cluster.NodeID) {
	if member, _ := c.State.View.FindNode(id); c.pending != nil && member.Role == cluster.LogServer {
		c.pending.restore = nil
	}
}

// HandleStoredTails takes a log server's response to the survey.
func (c *Controller) HandleStoredTails(from cluster.NodeID, response *protocol.StoredTails) {
	if c.pending != nil && c.pending.restore != nil {
		c.pending.restore.survey.addResponse(from, response)
	}
}
