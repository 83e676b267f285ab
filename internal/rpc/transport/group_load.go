package transport

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

const (
	// groupLoadTTL exceeds the time between a slow agent's reads from one of many groups.
	groupLoadTTL = 10 * time.Second
	// A hedge and its cancellation cost as many packets as a read, which a busy node cannot spare. So the wait before a hedge to it
	// grows to saturatedHedgeDelay, from busyUtilizationPercent to saturatedUtilizationPercent (journal/group-balancing.md).
	busyUtilizationPercent, saturatedUtilizationPercent = 60, 90
	saturatedHedgeDelay                                 = 100 * time.Millisecond
	// Between two members with a QueueDelay of overloadedQueueDelay, a hedge would only displace another read.
	overloadedQueueDelay = 50 * time.Millisecond
	// It is still due after overloadedHedgeDelay, which exceeds the time for which a read yields to newer ones,
	// and once the group has been silent for groupSilenceTimeout beyond the usual hedge delay.
	overloadedHedgeDelay, groupSilenceTimeout = 15 * time.Second, 2 * time.Second
)

// SetGroupLoad sets CallResponse.GroupLoad of the following responses. The caller must not modify members afterwards.
func (s *CallServer) SetGroupLoad(members []protocol.MemberLoad) { s.groupLoad.Store(&members) }

func (s *CallServer) getGroupLoad() []protocol.MemberLoad {
	if members := s.groupLoad.Load(); members != nil {
		return *members
	}
	return nil
}

// recordGroupLoad needs the link's mutex.
func (l *link) recordGroupLoad(response *protocol.CallResponse) {
	if l.groupLoad, l.groupLoadAt = nil, l.receivedAt; len(response.GroupLoad) > 0 {
		l.groupLoad = new(response.GroupLoad)
	}
}

// applyGroupLoad gives the candidates the loads from the newest response of any of them.
func (c *hedgedCall) applyGroupLoad(now time.Time) {
	var newest linkState
	for index := range c.candidates {
		if state := c.findLink(c.candidates[index].node).getState(); state.groupLoadAt.After(newest.groupLoadAt) {
			newest = state
		}
	}
	if !newest.groupLoadAt.After(c.groupLoadAt) || now.Sub(newest.groupLoadAt) > groupLoadTTL {
		return
	}
	c.groupLoadAt = newest.groupLoadAt
	for index := range c.candidates {
		current := &c.candidates[index]
		current.load = newest.findMemberLoad(current.node)
		current.isShed = current.load.ShedPercent > 0 && rand.IntN(100) < int(current.load.ShedPercent)
	}
}

// findMemberLoad returns the zero value unless the last response had the load of node.
func (s *linkState) findMemberLoad(node cluster.NodeID) protocol.MemberLoad {
	if s.groupLoad != nil {
		for _, member := range *s.groupLoad {
			if member.Node == node {
				return member
			}
		}
	}
	return protocol.MemberLoad{}
}

// getNewestLoad returns the load of the node of the newest attempt, which is running.
func (c *hedgedCall) getNewestLoad() protocol.MemberLoad {
	return c.candidates[slices.IndexFunc(c.candidates, func(other candidate) bool { return other.running == c.newest })].load
}

// isNewestNodeBacklogged reports whether the group says that next responds sooner, even after hedgeDelay.
// The caller's own latencies then delay no hedge: they may be from a time when all members were late.
func (c *hedgedCall) isNewestNodeBacklogged(next *candidate, hedgeDelay time.Duration) bool {
	return next.load.Node != 0 && c.getNewestLoad().QueueDelay > hedgeFactor*hedgeDelay
}

// isGroupOverloaded is false if the group no longer hears from the newest attempt's node, or if that is far slower than next.
func (c *hedgedCall) isGroupOverloaded(next *candidate) bool {
	return c.profile.Class == protocol.PointClass && !c.profile.IsLongPoll && next.load.QueueDelay >= overloadedQueueDelay &&
		c.getNewestLoad().QueueDelay >= overloadedQueueDelay && !c.isNewestNodeBacklogged(next, computeMinHedgeDelay(next.load))
}

// planOverloadedHedge returns how long a hedge to next must still wait, if isGroupOverloaded.
func (c *hedgedCall) planOverloadedHedge(now time.Time, next *candidate) time.Duration {
	age := now.Sub(c.newest.startedAt)
	silence := min(age, now.Sub(c.groupLoadAt))
	return min(overloadedHedgeDelay-age, groupSilenceTimeout+computeMinHedgeDelay(next.load)-silence)
}

// computeMinHedgeDelay returns the least age of an attempt that is hedged to member.
func computeMinHedgeDelay(member protocol.MemberLoad) time.Duration {
	const percentRange = saturatedUtilizationPercent - busyUtilizationPercent
	excessPercent := min(max(int(member.UtilizationPercent)-busyUtilizationPercent, 0), percentRange)
	return hedgeFactor*member.QueueDelay + saturatedHedgeDelay*time.Duration(excessPercent)/percentRange
}
