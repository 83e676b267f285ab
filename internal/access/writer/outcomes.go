package writer

import (
	"math"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/platform/backoff"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// announcementCount gateways learn of a log's acknowledgements while ordering is down.
const announcementCount = 2

type outcomeState struct {
	watch *watch
	// outcomeAt is set while published < durable. From outageCheckAt on, it also runs checkForOutage.
	outcomeAt, outageCheckAt time.Duration
	outcomeWaitingSince      time.Duration
}

// watch is the client's subscription to one agent's outcomes. An indexer keeps
// one cursor for each log and connection, so a writer that has ended but still
// expects outcomes shares the watch with its successor.
type watch struct {
	client *Client
	id     protocol.LogID
	agent  string
	logs   []*Log
	subscription
	// former lasts until the new indexer sends an outcome. That one first needs a lookup, which is slow under overload.
	former              subscription
	movedAt, reviewedAt time.Duration
}

// subscription is a WatchOutcomes that went to indexer, under this value of its connection.
type subscription struct {
	indexer    *peer
	connection uint64
}

func (s *subscription) isSubscribed() bool {
	return s.indexer != nil && s.connection == s.indexer.connection
}

func (c *Client) addToWatch(log *Log) {
	if c.watches[log.id] == nil {
		c.watches[log.id] = &watch{client: c, id: log.id, agent: log.agent}
	}
	log.watch = c.watches[log.id]
	log.watch.logs = append(log.watch.logs, log)
}

func (w *watch) remove(log *Log) {
	// The copy keeps a loop over the previous slice valid.
	w.logs = slices.DeleteFunc(slices.Clone(w.logs), func(other *Log) bool { return other == log })
	if len(w.logs) == 0 {
		w.unsubscribe(w.former)
		w.unsubscribe(w.subscription)
		delete(w.client.watches, w.id)
	}
}

// getNextSequence returns the first sequence whose outcome is not reported.
func (w *watch) getNextSequence() uint64 {
	next := uint64(math.MaxUint64)
	for _, log := range w.logs {
		if log.segment.ID != 0 {
			next = min(next, log.records.published+1)
		}
	}
	return next
}

func (w *watch) subscribe(now time.Duration, indexer *peer) {
	if w.reviewedAt = now; indexer != w.indexer {
		w.movedAt = now
		if w.subscription, w.former = w.former, w.subscription; indexer == w.indexer && w.isSubscribed() {
			return
		}
		w.unsubscribe(w.subscription)
	}
	w.subscription = subscription{indexer, indexer.connection}
	w.client.send(indexer.node, &protocol.WatchOutcomes{Start: []protocol.LogCursor{{Log: w.id, Next: w.getNextSequence(), Agent: w.agent}}})
}

func (w *watch) unsubscribe(ended subscription) {
	if ended.isSubscribed() {
		w.client.send(ended.indexer.node, &protocol.WatchOutcomes{Stop: []protocol.LogID{w.id}})
	}
}

func (w *watch) handleOutcome(now time.Duration, source *peer, outcome *protocol.LogOutcome) {
	if source == w.indexer {
		w.unsubscribe(w.former)
		w.former = subscription{}
	}
	for _, log := range w.logs {
		if outcome.Sequence <= log.records.published || outcome.Sequence > log.records.getLast() {
			continue
		}
		if outcome.Segment > log.segment.ID { // a later writer has the sequence
			if outcome.Sequence <= log.records.durable {
				log.Abandon()
			}
			continue
		}
		if record := log.records.getEntry(outcome.Sequence); record.outcome.Status == 0 {
			record.outcome = outcome.Outcome
			// An indexer that is far behind still sends outcomes steadily, so no wait for the next one is long.
			// Under a common overload the windows keep the lag shorter than this.
			if lag := now - record.acknowledgedAt; outcome.Sequence <= log.records.durable && lag >= MaxRetryInterval && w.isSubscribed() {
				w.leaveIfWorse(now, lag, MaxRetryInterval)
			}
			log.publishOutcomes(now)
			log.admitRecords(now)
		}
	}
}

// handleOutcomeStatus repairs a loss. The status follows the outcomes that the indexer has sent, so any that are missing are lost.
func (c *Client) handleOutcomeStatus(now time.Duration, source *peer, status *protocol.OutcomeStatus) {
	if status.Position > source.position {
		c.advancedAt = now
	}
	source.recordStatus(now, status)
	w := c.watches[status.Log]
	if w == nil || w.indexer != source {
		return
	}
	if now-c.advancedAt >= failoverTimeout {
		w.removeLagWindows(now)
	}
	if status.Next == 0 || slices.ContainsFunc(w.logs, func(log *Log) bool {
		return log.records.published < log.records.durable && log.records.published+1 < status.Next
	}) {
		w.subscribe(now, source)
	}
}

// publishOutcomes reports, in order, the outcomes of durable records.
func (l *Log) publishOutcomes(now time.Duration) {
	if !l.records.canPublish() {
		return
	}
	for l.records.canPublish() {
		record := l.records.popPublished()
		// The wait before a move was the timeout itself. As a sample, it would double the timeout of the next log.
		l.client.outcomeDelay.addSample(now, now-max(record.acknowledgedAt, l.watch.movedAt))
		l.lagWindow.observeLag(&l.records, &record, now-record.admittedAt, l.client.config.LagTarget)
		l.emitEvent(Event{Kind: Published, Sequence: l.records.published, Attachment: record.attachment, Outcome: record.outcome})
	}
	if l.records.published < l.records.durable {
		l.restartOutcomeTimer(now)
	} else {
		l.outcomeAt = Never
		l.retireIfFinished()
	}
}

func (l *Log) restartOutcomeTimer(now time.Duration) {
	l.outcomeWaitingSince = now
	l.outageCheckAt = now + l.computeOutageTimeout()
	l.setTimer(&l.outcomeAt, now+outcomeTimeout)
}

func (l *Log) computeOutageTimeout() time.Duration {
	return max(2*l.client.outcomeDelay.computeTimeout(l.outcomeWaitingSince), failoverTimeout)
}

func (l *Log) handleLateOutcome(now time.Duration) {
	waited, timeout := now-l.outcomeWaitingSince, l.client.outcomeDelay.computeTimeout(l.outcomeWaitingSince)
	if l.watch.ensureSubscribed(now); waited >= timeout {
		l.watch.leaveIfWorse(now, waited, timeout)
	}
	isOverdue := now >= l.outageCheckAt
	if isOverdue {
		l.outageCheckAt = now + backoff.ComputeDelay(waited, RequestTimeout, MaxRetryInterval, nil)
		l.checkForOutage(now)
	}
	l.outcomeAt = min(now+computeCheckDelay(waited), l.outageCheckAt)
	if isOverdue {
		l.checkForRemovedReplica(now)
	}
}

// checkForOutage asks whether an outcome was lost, or the history has stopped.
func (l *Log) checkForOutage(now time.Duration) {
	indexer := l.watch.indexer
	if indexer.silentSince >= now {
		l.client.sendQuery(now, indexer, &protocol.QueryOutcomes{Log: l.id})
	}
	if l.client.config.Gateway == 0 {
		l.announceDurable()
	}
	// The outcomes of a shard that the log has left may never come, however fast the history advances.
	awaitsFormerSegment := l.records.published+1 < l.segment.First && now-l.outcomeWaitingSince >= slowReplicaTimeout
	if awaitsFormerSegment || indexer.getSilence(now) >= l.computeOutageTimeout() {
		l.watch.removeLagWindows(now)
	}
}

// removeLagWindows lets acknowledgements continue while ordering, or every indexer, is down.
func (w *watch) removeLagWindows(now time.Duration) {
	for _, log := range w.logs {
		log.lagWindow.size = 0
		log.admitRecords(now)
	}
}

// announceDurable lets other clients learn of this log's acknowledgements while
// ordering is down. Only the writer knows of them, and it accepts no connections.
func (l *Log) announceDurable() {
	l.client.refreshView()
	gateways := l.client.gateways
	for offset := range min(announcementCount, len(gateways)) {
		l.client.send(gateways[(int(l.id)+offset)%len(gateways)], &protocol.AnnounceDurable{Agent: l.agent, Sequence: l.records.durable})
	}
}
