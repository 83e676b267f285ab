package takeover

import (
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

// Raft cannot notice that a majority of its voters has lost commits. The other nodes have seen them, and say so in each heartbeat.

func describeLoss(missingCommits string) string {
	return "the sequencers have lost commits: " + missingCommits + `; see "Lost commits" in docs/backup.md`
}

// CheckHighWaterMark responds to the report in the heartbeat that the node id has just sent.
func (c *Controller) CheckHighWaterMark(id cluster.NodeID) {
	peer, seen, progress := c.Peers.GetPeer(id), c.inspector.getEvidence(id), c.State.Terms.Progress
	switch isLost := c.State.Loss != ""; {
	case c.ServingTerm == nil && !isLost:
	case !isLost && c.inspector.describeMissingCommits(id, seen) != "":
		// A follower may have applied more than this node, and a successor may have deposed it.
		c.Raft.ReadIndex(func(err error) {
			if missing := c.inspector.describeMissingCommits(id, seen); err == nil && missing != "" && c.ServingTerm != nil {
				c.host.StopServing()
				c.pending = &attempt{}
				c.proposeLoss(missing)
			}
		})
	case seen.HistoryID == c.State.View.HistoryID && (isLost || !seen.IsConfirmed || seen.Point != progress.Last):
		c.Sender.Send(protocol.AddressOf(id), &protocol.HistoryVerdict{
			Boot: peer.Boot, HistoryID: seen.HistoryID, IsLost: isLost, Checked: seen.Point, Progress: progress,
		})
	}
}

// proposeLoss commits the finding, so that it outlives the directory of the node that reported it.
func (c *Controller) proposeLoss(description string) {
	c.Logger.Error("stopping the cluster", "cause", describeLoss(description))
	c.pending.isLossProposed = c.Propose(&state.Command{Kind: state.CommandRecordLoss, Loss: description}, nil) == nil
}

// AdmitRejoinQuery records what a rejoining sequencer says about itself, and reports whether Raft may respond.
func (c *Controller) AdmitRejoinQuery(from cluster.NodeID, query *protocol.QueryGate) bool {
	sender := c.Peers.GetPeer(from)
	sender.IsMajorityInPlace, sender.RejoinPoint = query.IsMajorityInPlace, query.Applied
	if query.Origin != protocol.OriginInPlace {
		sender.Report.Origin = query.Origin
	}
	return c.mayRespondToRejoin(query)
}

// AdmitRaftMessage is false for a voter with lost commits. An override lets it rejoin without a response.
func (c *Controller) AdmitRaftMessage(from cluster.NodeID) bool {
	return !c.isLostPoint(c.Peers.GetPeer(from).RejoinPoint)
}

// mayRespondToRejoin keeps a voter with lost commits from rejoining, so that no leader overwrites them.
// Without a leader this sequencer may only lag, and cannot catch up before that voter has passed.
func (c *Controller) mayRespondToRejoin(query *protocol.QueryGate) bool {
	isStopped := c.State.Loss != "" && c.State.View.HistoryID == c.Views.Get().HistoryID
	return c.State.Terms.IncludesPoint(query.Applied) ||
		!isStopped && !c.State.Terms.ExcludesPoint(query.Applied) && (c.Leadership.Leader == 0 || !c.raft.GetStatus().IsCurrent)
}

// isLostPoint reports whether point is not in the state, and is not among the commands that may follow it either.
func (c *Controller) isLostPoint(point protocol.CommitPoint) bool {
	isStopped := c.State.Loss != "" && c.pending != nil && !c.pending.isTermBegun
	return c.State.Terms.ExcludesPoint(point) || isStopped && !c.State.Terms.IncludesPoint(point)
}

// DescribeHistoryWait says why this member of the Raft group serves nothing, or returns "".
func (c *Controller) DescribeHistoryWait() string {
	switch {
	case c.pending != nil:
		return c.pending.waitReason
	case c.State.Loss != "":
		return describeLoss(c.State.Loss)
	case !c.IsStateServable():
		return "it has yet to apply the restore"
	case c.State.Terms.Progress.Last.TermID == 0 && c.Leadership.Leader != 0:
		return "the first leader waits for the members to join the history"
	}
	return ""
}
