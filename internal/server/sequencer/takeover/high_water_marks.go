package takeover

import (
	"fmt"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/archive"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

// Raft cannot notice that a majority of its voters has lost commits. The other nodes have seen them, and say so in each heartbeat.

// highWaterMark is what one heartbeat shows to have been committed.
type highWaterMark struct {
	protocol.WitnessReport
	viewVersion, position uint64
}

// getHighWaterMark returns none for a node that has no history, or whose commit point is from before a restore.
func (c *Controller) getHighWaterMark(id cluster.NodeID) highWaterMark {
	peer := c.Peers.GetPeer(id)
	if peer.Report.HistoryID == "" || peer.Report.Origin == protocol.OriginRestored {
		return highWaterMark{WitnessReport: protocol.WitnessReport{HistoryID: peer.Report.HistoryID}}
	}
	if member, _ := c.State.View.FindNode(id); member.Role == cluster.Sequencer { // its position may be from before a restore
		return highWaterMark{peer.Report, peer.ViewVersion, 0}
	}
	return highWaterMark{peer.Report, peer.ViewVersion, peer.Health.Position}
}

// describeMissingCommits returns "" if the applied state includes what the node id has seen.
func (c *Controller) describeMissingCommits(id cluster.NodeID, seen highWaterMark) string {
	var missing string
	switch {
	case seen.position > c.State.LastPosition:
		missing = fmt.Sprint("position ", seen.position)
	case seen.viewVersion > c.State.View.Version || !c.State.Terms.IncludesPoint(seen.Point):
		missing = "commits that they lack"
	default:
		return ""
	}
	return fmt.Sprintf("they end at position %d, and %s has seen %s", c.State.LastPosition, c.GetNodeName(id), missing)
}

// findMissingCommits includes the nodes that the view lacks, because their addition may be among the lost commits.
func (c *Controller) findMissingCommits() string {
	for _, id := range c.Peers.ListPeers() {
		if missing := c.describeMissingCommits(id, c.getHighWaterMark(id)); missing != "" && c.Peers.GetPeer(id).IsUp(c.Now) {
			return missing
		}
	}
	return ""
}

func (c *Controller) describeLoss(missingCommits string) string {
	remedy := `see "Lost commits" in docs/restore-copies.md`
	if strings.Contains(missingCommits, archive.AheadDescription) {
		remedy = c.DescribeArchiveRestore()
	} else if c.State.View.ArchiveURL != "" {
		remedy = c.DescribeArchiveRestore() + "; " + remedy
	}
	return "the sequencers have lost commits: " + missingCommits + "; " + remedy
}

// CheckHighWaterMark responds to the report in the heartbeat that the node id has just sent.
func (c *Controller) CheckHighWaterMark(id cluster.NodeID) {
	peer, seen, progress := c.Peers.GetPeer(id), c.getHighWaterMark(id), c.State.Terms.Progress
	switch isLost := c.State.Loss != ""; {
	case c.ServingTerm == nil && !isLost, c.IsRestorePending():
	case !isLost && c.describeMissingCommits(id, seen) != "":
		c.confirmMissingCommits(id, seen)
	case seen.HistoryID == c.State.View.HistoryID && (isLost || !seen.IsConfirmed || seen.Point != progress.Last):
		c.Sender.Send(protocol.AddressOf(id), &protocol.HistoryVerdict{
			Boot: peer.Boot, HistoryID: seen.HistoryID, IsLost: isLost, Checked: seen.Point, Progress: progress,
		})
	}
}

// confirmMissingCommits stops the cluster, unless a linearizable read includes what the node id has seen.
func (c *Controller) confirmMissingCommits(id cluster.NodeID, seen highWaterMark) {
	// A follower may have applied more than this node, and a successor may have deposed it.
	c.Raft.ReadIndex(func(err error) {
		if missing := c.describeMissingCommits(id, seen); err == nil && missing != "" && c.ServingTerm != nil {
			c.host.StopServing()
			c.pending = &attempt{}
			c.proposeLoss(missing)
		}
	})
}

// CheckRejoin keeps a replaced node from deleting commits that the state lacks. It may have sent the leader no heartbeat.
func (c *Controller) CheckRejoin(request *protocol.ControlRequest) error {
	seen := highWaterMark{WitnessReport: request.Witness}
	if seen.HistoryID != c.State.View.HistoryID || seen.Origin == protocol.OriginRestored {
		return nil
	}
	for _, node := range request.Nodes {
		if missing := c.describeMissingCommits(node.ID, seen); missing != "" {
			c.confirmMissingCommits(node.ID, seen)
			return apierror.New(apierror.Unavailable, "the sequencers may have lost commits: %s", missing)
		}
	}
	return nil
}

// proposeLoss commits the finding, so that it outlives the directory of the node that reported it.
func (c *Controller) proposeLoss(description string) {
	c.Logger.Error("stopping the cluster", "cause", c.describeLoss(description))
	c.pending.isLossProposed = c.Propose(&state.Command{Kind: state.CommandRecordLoss, Loss: description}, nil) == nil
}

// AdmitRejoinQuery records what a rejoining sequencer has applied, and reports whether Raft may respond.
// In a restore it always may: FilterRejoinResponse keeps two conflicting copies apart.
func (c *Controller) AdmitRejoinQuery(from cluster.NodeID, query *protocol.QueryGate) bool {
	peer := c.Peers.GetPeer(from)
	if peer.LastRejoin = *query; query.FenceTerm >= peer.FencedRejoin.FenceTerm {
		peer.FencedRejoin = *query
	}
	return c.IsRestorePending() || c.mayRespondToRejoin(query)
}

// FilterRejoinResponse makes a voter count as empty if its copy has commits that a restore from this node's copy discards.
func (c *Controller) FilterRejoinResponse(response *protocol.GateResponse) *protocol.GateResponse {
	if c.IsRestorePending() && c.isLostPoint(response.Point) {
		return &protocol.GateResponse{Query: response.Query, Term: response.Term, Incarnations: response.Incarnations}
	}
	return response
}

// AdmitRaftMessage is false for a voter with lost commits. An override lets it rejoin without a response.
func (c *Controller) AdmitRaftMessage(from cluster.NodeID, message *protocol.RaftMessage) bool {
	peer := c.Peers.GetPeer(from)
	isFencedProcess := func(sender protocol.Incarnation) bool {
		return sender.Node == from && sender.Process == peer.FencedRejoin.Process
	}
	if slices.ContainsFunc(message.Incarnations, isFencedProcess) { // LastRejoin may be a delayed query of its predecessor
		return !c.isLostPoint(peer.FencedRejoin.Applied)
	}
	return !c.isLostPoint(peer.LastRejoin.Applied)
}

// mayRespondToRejoin keeps a voter with lost commits from rejoining, so that no leader overwrites them.
// Without a leader this sequencer may only lag, and cannot catch up before that voter has passed.
func (c *Controller) mayRespondToRejoin(query *protocol.QueryGate) bool {
	isStopped := c.State.Loss != ""
	return c.State.Terms.IncludesPoint(query.Applied) ||
		!isStopped && !c.State.Terms.ExcludesPoint(query.Applied) && (c.Leadership.Leader == 0 || !c.raft.GetStatus().IsCurrent)
}

// isLostPoint reports whether point is not in the state, and is not among the commands that may follow it either.
func (c *Controller) isLostPoint(point protocol.CommitPoint) bool {
	mayBeFollowed := c.pending == nil && !c.IsRestorePending() || c.pending != nil && c.pending.isTermBegun
	isStopped := c.State.Loss != "" && !mayBeFollowed
	return c.State.Terms.ExcludesPoint(point) || isStopped && !c.State.Terms.IncludesPoint(point)
}

// DescribeHistoryWait says why this member of the Raft group serves nothing, or returns "".
func (c *Controller) DescribeHistoryWait() string {
	switch {
	case c.pending != nil:
		return c.pending.waitReason
	case c.IsRestorePending():
		return "it has yet to apply the restore"
	case c.State.Loss != "":
		return c.describeLoss(c.State.Loss)
	case c.State.Terms.Progress.Last.TermID == 0 && c.Leadership.Leader != 0:
		return "the first leader waits for the members to join the history"
	}
	return ""
}
