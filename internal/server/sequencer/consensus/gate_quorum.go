package consensus

import (
	"fmt"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// findWaitReason says why the answers of this round do not suffice, or returns "".
func (n *Node) findWaitReason() string {
	g := &n.gate
	if g.committed.membership.Index == 0 {
		return "it has no data, and no sequencer that has data answers; an empty directory never starts a new cluster"
	}
	if g.isOverridden && !n.isWithinStragglerTimeout() {
		return ""
	}
	for _, membership := range g.listMemberships() {
		if waitReason := n.checkVoters(membership.Voters); waitReason != "" {
			return waitReason
		}
	}
	return ""
}

func (n *Node) isWithinStragglerTimeout() bool {
	return n.timers.now-n.gate.roundStart < stragglerTimeout
}

// checkVoters requires answers from a majority of voters that are current, which
// excludes this node, or else from every other voter, with fewer than a majority empty.
func (n *Node) checkVoters(voters []cluster.NodeID) (waitReason string) {
	majority, currentCount := len(voters)/2+1, 0
	var empty []cluster.NodeID
	for _, voter := range voters {
		answer := n.gate.answers[voter]
		switch {
		case voter == n.config.Self && n.log.flushedLast.Index == 0:
			empty = append(empty, voter)
		case answer == nil:
		case answer.IsCurrent:
			currentCount++
		case answer.Last.Index == 0:
			empty = append(empty, voter)
		}
	}
	if currentCount >= majority {
		return ""
	}
	if silent := n.listUnresponsive(voters); len(silent) > 0 {
		return fmt.Sprintf("it waits for %s: after a start it needs %d up-to-date voters of %d (it has %d), or else every other voter",
			n.joinNames(silent), majority, len(voters), currentCount)
	}
	if len(empty) >= majority {
		return fmt.Sprintf("%s, a majority of the voters, have no data, so history may be lost; restore a disk or override the gate", n.joinNames(empty))
	}
	// These voters may all be stale, and only their successors know the newer membership.
	if silent := n.listUnresponsive(n.config.ListSequencers()); len(silent) > 0 && n.gate.query.FenceTerm == 0 && n.isWithinStragglerTimeout() {
		return "it waits briefly for " + n.joinNames(silent)
	}
	return ""
}

// listUnresponsive returns the other nodes among nodes that have not answered this round.
func (n *Node) listUnresponsive(nodes []cluster.NodeID) []cluster.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(id cluster.NodeID) bool {
		return id == n.config.Self || n.gate.answers[id] != nil
	})
}

func (n *Node) joinNames(nodes []cluster.NodeID) string {
	names := make([]string, len(nodes))
	for index, id := range nodes {
		names[index] = n.config.GetNodeName(id)
	}
	return strings.Join(names, ", ")
}

func (n *Node) describeWaiting() string {
	g := &n.gate
	switch {
	case g.isIdle, g.isCurrent && !n.applied.membership.Contains(n.config.Self):
		return ""
	case !g.isCurrent && g.waitReason != "":
		return "at the start gate: " + g.waitReason
	case !g.hasPassed:
		return "at the start gate: it is asking the other voters"
	case n.snapshots.incoming != nil:
		return fmt.Sprintf("receiving a snapshot from the leader (%d chunks so far)", n.snapshots.incoming.nextNumber)
	case !g.isCurrent:
		return fmt.Sprintf("catching up: it has entry %d and needs entry %d of term %d", n.log.flushedLast.Index, g.floor.Index, g.floor.Term)
	case n.leadership.Leader == 0:
		return "no leader: an election needs a majority of " + n.joinNames(n.applied.membership.Voters)
	}
	return ""
}
