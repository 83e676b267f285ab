package writer

import (
	"cmp"
	"container/list"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/protocol"
)

// The leader closes a segment whose replicas hear nothing from its writer for a minute. An idle log renews its
// segment, because only an open segment acknowledges saves while the sequencers are down (journal/idle-segments.md).
const (
	// A log is dormant after dormancyRenewalCount renewals without a save.
	dormancyRenewalCount = 20
	// A client renews only the most recently used of its dormant logs: a gateway cannot know which agents are gone.
	defaultMaxDormantLogs = 4096
	// The renewals of an interval fall on renewalTickCount instants, so that they share packets.
	renewalTickCount = 256
)

type idleState struct {
	renewAt time.Duration
	// renewalCount counts the renewals since the last append.
	renewalCount int
	// dormantElement is the log's element of Client.dormantLogs, or nil.
	dormantElement *list.Element
}

func (l *Log) scheduleRenewal(now time.Duration) {
	interval := l.client.config.RenewalInterval
	l.setTimer(&l.renewAt, (now + interval).Truncate(interval/renewalTickCount))
}

func (l *Log) restartIdleTimer(now time.Duration) {
	l.stopRenewals()
	l.renewalCount = 0
	l.scheduleRenewal(now)
}

func (l *Log) stopRenewals() {
	if l.renewAt = Never; l.dormantElement != nil {
		l.client.dormantLogs.Remove(l.dormantElement)
		l.dormantElement = nil
	}
}

func (l *Log) renewSegment(now time.Duration) {
	l.scheduleRenewal(now)
	c := l.client
	if l.phase == appending {
		if l.isIdle() {
			l.rolls.unacknowledgedRollCount = 0 // the segment has refused no record
		}
		renewal := &protocol.RenewSegment{Agent: l.agent, Segment: l.segment.ID}
		for index := range l.replicator.replicas {
			if target := &l.replicator.replicas[index]; target.refusal == 0 {
				c.send(target.peer.node, renewal)
			}
		}
	}
	if l.renewalCount++; l.renewalCount == dormancyRenewalCount {
		if l.dormantElement = c.dormantLogs.PushBack(l); c.dormantLogs.Len() > c.config.MaxDormantLogs {
			c.dormantLogs.Front().Value.(*Log).stopRenewals()
		}
	}
}

func (l *Log) isIdle() bool { return l.phase == appending && l.records.durable == l.records.getLast() }

func needsRegistration(r replica) bool {
	return r.refusal == 0 && (!r.isRegistered || r.connection != r.peer.connection)
}

func (c *Client) scheduleRegistration(now time.Duration) {
	c.registerAt = min(c.registerAt, now+registrationDelay)
}

// registerIdleLogs presents each idle log's grant on the connections that have not carried it. A replica then sends
// its refusal as soon as it has restarted or the segment is closed, so that the log rolls while there is a leader.
func (c *Client) registerIdleLogs() {
	c.registerAt = Never
	var logs []*Log
	for _, log := range c.logsBySegment {
		if log.isIdle() && log.renewAt != Never && slices.ContainsFunc(log.replicator.replicas[:], needsRegistration) {
			logs = append(logs, log)
		}
	}
	slices.SortFunc(logs, func(a, b *Log) int { return cmp.Compare(a.segment.ID, b.segment.ID) })
	for _, log := range logs {
		query := &protocol.QueryAppend{Segment: log.segment.ID, Grant: log.grant, Sequence: log.GetNextSequence()}
		for index := range log.replicator.replicas {
			if target := &log.replicator.replicas[index]; needsRegistration(*target) {
				target.connection, target.isRegistered = target.peer.connection, c.send(target.peer.node, query)
			}
		}
	}
}
