package consensus

import (
	"fmt"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// findWaitReason says why the responses of this round do not suffice, or returns "".
func (g *gate) findWaitReason() string {
	if g.committed.Membership.Index == 0 {
		return "it has no data, and no sequencer that has data responds; an empty directory never starts a new cluster"
	}
	if copies := g.listUnconfirmedCopies(); len(copies) > 0 {
		return DescribeCopiedVoters(g.config.joinNames(copies), "")
	}
	if g.isOverridden && !g.isWithinStragglerTimeout() && len(g.mismatchedPeers) == 0 {
		return ""
	}
	for _, membership := range g.listMemberships() {
		if waitReason := g.checkVoters(membership); waitReason != "" && len(g.mismatchedPeers) > 0 {
			return fmt.Sprintf("its bootstrap differs from that of %s in the nodes of the cluster file, the archive or the restored checkpoint; "+
				`see "Different bootstraps" in docs/status.md`, g.config.joinNames(slices.Sorted(slices.Values(g.mismatchedPeers))))
		} else if waitReason != "" {
			return waitReason
		}
	}
	return ""
}

func (g *gate) isWithinStragglerTimeout() bool {
	return g.clocks.now-g.roundStart < stragglerTimeout
}

// checkVoters requires responses from a majority of voters that are current, which
// excludes this node, or else from every other voter, with fewer than a majority empty.
func (g *gate) checkVoters(membership Membership) (waitReason string) {
	voters := membership.Voters
	majority, currentCount := len(voters)/2+1, 0
	for _, voter := range voters {
		if g.hasCurrentResponse(voter) {
			currentCount++
		}
	}
	if currentCount >= majority {
		return ""
	}
	if silent := g.listUnresponsive(voters); len(silent) > 0 {
		return fmt.Sprintf("it waits for %s: after a start it needs %d up-to-date voters of %d (it has %d), or else every other voter; "+
			"start them, or see `cutlog node override-gate --help` if they are gone for good",
			g.config.joinNames(silent), majority, len(voters), currentCount)
	}
	if empty := g.listEmpty(voters); len(empty)-g.countCopiedSpares(membership) >= majority {
		return fmt.Sprintf("%s, a majority of the voters, have no data, so history may be lost; restore a disk or override the gate",
			g.config.joinNames(empty))
	}
	// These voters may all be stale, and only their successors know the newer membership.
	if silent := g.listUnresponsive(g.config.ListSequencers()); len(silent) > 0 && g.query.FenceTerm == 0 && g.isWithinStragglerTimeout() {
		return "it waits briefly for " + g.config.joinNames(silent)
	}
	return ""
}

// getResponse returns this node's own state, or the response of voter in this round, or nil.
func (g *gate) getResponse(voter cluster.NodeID) *protocol.GateResponse {
	if voter == g.config.Self {
		return g.buildResponse(g.query)
	}
	return g.responses[voter]
}

// countCopiedSpares counts the empty voters of a restore that have lost nothing, because they were copied before they joined membership.
// It returns 0 if no voter's log has membership: only that log is known to be newer than the copies of the replaced voters.
// All voters must have responded.
func (g *gate) countCopiedSpares(membership Membership) (spareCount int) {
	isLogged := false
	for _, voter := range membership.Voters {
		response := g.getResponse(voter)
		if response.Origin == protocol.OriginRestored && response.Last.Index == 0 {
			spareCount++
		}
		isLogged = isLogged || response.Last.Index >= membership.Index
	}
	if !isLogged {
		return 0
	}
	return spareCount
}

// ListEmptySequencers returns the sequencers that are known to have no data, from the start gate's current round.
func (n *Node) ListEmptySequencers() []cluster.NodeID {
	return n.gate.listEmpty(n.config.ListSequencers())
}

func (g *gate) listEmpty(nodes []cluster.NodeID) (empty []cluster.NodeID) {
	for _, id := range nodes {
		response := g.responses[id]
		if id == g.config.Self && g.log.flushedLast.Index == 0 || response != nil && !response.IsCurrent && response.Last.Index == 0 {
			empty = append(empty, id)
		}
	}
	return empty
}

// listUnresponsive returns the other nodes among nodes that have not responded to this round.
func (g *gate) listUnresponsive(nodes []cluster.NodeID) []cluster.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(id cluster.NodeID) bool {
		return id == g.config.Self || g.responses[id] != nil
	})
}

func (c *Config) joinNames(nodes []cluster.NodeID) string {
	names := make([]string, len(nodes))
	for index, id := range nodes {
		names[index] = c.GetNodeName(id)
	}
	return strings.Join(names, ", ")
}

func (n *Node) describeWaiting() string {
	g := &n.gate
	switch {
	case g.isIdle, g.isCurrent && !n.applied.Membership.Contains(n.config.Self):
		return ""
	case !g.isCurrent && g.waitReason != "":
		return "at the start gate: " + g.waitReason
	case !g.hasPassed:
		return "at the start gate: it is asking the other voters"
	case n.snapshotReceiver.incoming != nil:
		return fmt.Sprintf("receiving a snapshot from the leader (%d chunks so far)", n.snapshotReceiver.incoming.nextNumber)
	case n.isDiverged():
		return fmt.Sprintf(`its committed entry %d of term %d is not in the leader's log, so it cannot catch up; `+
			`see "A diverged voter" in docs/status.md`, n.divergedEntry.Index, n.divergedEntry.Term)
	case !g.isCurrent:
		return fmt.Sprintf("catching up: it has entry %d and needs entry %d of term %d", n.log.flushedLast.Index, g.floor.Index, g.floor.Term)
	case n.leadership.Leader == 0:
		return "no leader: an election needs a majority of " + n.config.joinNames(n.applied.Membership.Voters)
	}
	return ""
}
