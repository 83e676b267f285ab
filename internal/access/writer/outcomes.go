package writer

import (
	"math"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/protocol"
)

const (
	// outcomeTimeout is how long a durable record waits for its outcome before
	// the log is also watched on another indexer.
	outcomeTimeout    = 100 * time.Millisecond
	maxOutcomeTimeout = time.Second
	// hedgeDuration keeps the second subscription after a late outcome, so that
	// sustained lag does not cause two more messages for every save.
	hedgeDuration = 2 * time.Second
	// announceTimeout exceeds a sequencer failover, so that only an outage makes
	// every client connect to gateways.
	announceTimeout   = 400 * time.Millisecond
	announcementCount = 2
)

type outcomeState struct {
	watch *watch
	// outcomeAt is set while published < durable.
	outcomeAt           time.Duration
	outcomeWaitingSince time.Duration
}

// subscription is a WatchOutcomes that was sent under one value of indexer.connection.
type subscription struct {
	indexer    *peer
	connection uint64
}

func (s subscription) isActive() bool {
	return s.indexer != nil && s.connection == s.indexer.connection
}

// watch is the client's subscription to one agent's outcomes. An indexer keeps
// one cursor for each log and connection, so a writer that has ended but still
// expects outcomes shares the watch with its successor.
type watch struct {
	client             *Client
	id                 protocol.LogID
	logs               []*Log
	primary, secondary subscription
	hedgedUntil        time.Duration
}

func (c *Client) addToWatch(log *Log) {
	if c.watches[log.id] == nil {
		c.watches[log.id] = &watch{client: c, id: log.id}
	}
	log.watch = c.watches[log.id]
	log.watch.logs = append(log.watch.logs, log)
}

func (w *watch) remove(log *Log) {
	// The copy keeps a loop over the previous slice valid.
	w.logs = slices.DeleteFunc(slices.Clone(w.logs), func(other *Log) bool { return other == log })
	if len(w.logs) == 0 {
		w.unsubscribe(&w.primary)
		w.unsubscribe(&w.secondary)
		delete(w.client.watches, w.id)
	}
}

func (w *watch) subscribe(indexer *peer) subscription {
	cursor := protocol.LogCursor{Log: w.id, Next: math.MaxUint64}
	for _, log := range w.logs {
		if cursor.Agent = log.agent; log.segment.ID != 0 {
			cursor.Next = min(cursor.Next, log.records.published+1)
		}
	}
	w.client.send(indexer.node, &protocol.WatchOutcomes{Start: []protocol.LogCursor{cursor}})
	return subscription{indexer, indexer.connection}
}

func (w *watch) unsubscribe(target *subscription) {
	if target.isActive() {
		w.client.send(target.indexer.node, &protocol.WatchOutcomes{Stop: []protocol.LogID{w.id}})
	}
	*target = subscription{}
}

// ensureSubscribed replaces a subscription that ended with its connection.
func (w *watch) ensureSubscribed() {
	if w.primary.isActive() {
		return
	}
	if w.secondary.isActive() {
		w.primary, w.secondary = w.secondary, subscription{}
		return
	}
	c := w.client
	c.refreshView()
	if !slices.Contains(c.indexers, c.preferredIndexer) || c.getPeer(c.preferredIndexer).disconnected {
		c.preferredIndexer = c.selectNext(c.indexers, c.preferredIndexer)
	}
	w.primary, w.secondary = w.subscribe(c.getPeer(c.preferredIndexer)), subscription{}
}

// hedgeSubscription repeats the primary subscription, which repairs lost messages, and
// moves the secondary one to the next indexer.
func (w *watch) hedgeSubscription() {
	c := w.client
	c.refreshView()
	w.primary = w.subscribe(w.primary.indexer)
	previous := w.primary.indexer
	if w.secondary.indexer != nil {
		previous = w.secondary.indexer
	}
	next := c.selectNext(c.indexers, previous.node)
	if next == w.primary.indexer.node {
		next = c.selectNext(c.indexers, next)
	}
	if next != previous.node {
		w.unsubscribe(&w.secondary)
	}
	if next != w.primary.indexer.node {
		w.secondary = w.subscribe(c.getPeer(next))
	}
}

func (w *watch) handleOutcome(now time.Duration, source *peer, outcome *protocol.LogOutcome) {
	for _, log := range w.logs {
		if outcome.Sequence <= log.records.published || outcome.Sequence > log.records.getLast() {
			continue
		}
		if record := log.records.getEntry(outcome.Sequence); record.outcome.Status == 0 {
			record.outcome = outcome.Outcome
			w.preferIndexer(now, source)
			log.publishOutcomes(now)
			log.admitRecords(now)
		}
	}
}

// preferIndexer keeps the subscription that delivered an outcome first.
func (w *watch) preferIndexer(now time.Duration, source *peer) {
	if w.secondary.indexer == nil {
		return
	}
	if source == w.secondary.indexer {
		w.primary, w.secondary = w.secondary, w.primary
		w.client.preferredIndexer = source.node
	}
	if now >= w.hedgedUntil {
		w.unsubscribe(&w.secondary)
	}
}

// publishOutcomes reports, in order, the outcomes of durable records.
func (l *Log) publishOutcomes(now time.Duration) {
	previous := l.records.published
	for l.records.canPublish() {
		record := l.records.popPublished()
		l.lagWindow.observeLag(&l.records, l.client.measureLag(now, now-record.acknowledgedAt), l.client.config.LagTarget)
		l.emitEvent(Event{Kind: Published, Sequence: l.records.published, Attachment: record.attachment, Outcome: record.outcome})
	}
	switch {
	case l.records.published == previous:
	case l.records.published < l.records.durable:
		l.restartOutcomeTimer(now)
	default:
		l.outcomeAt = Never
		l.retireIfFinished()
	}
}

func (l *Log) restartOutcomeTimer(now time.Duration) {
	l.outcomeWaitingSince = now
	// Slow acknowledgements are the earliest sign of an overload, in which a second subscription only adds a handshake.
	timeout := l.client.acknowledgementDelay.computeTimeout(now, outcomeTimeout, announceTimeout)
	l.setTimer(&l.outcomeAt, now+l.client.outcomeDelay.computeTimeout(now, timeout, maxOutcomeTimeout))
}

func (l *Log) handleLateOutcome(now time.Duration) {
	waited := now - l.outcomeWaitingSince
	if waited >= 2*outcomeTimeout || !l.watch.primary.isActive() || !l.watch.secondary.isActive() {
		l.watch.hedgeSubscription()
	}
	// Outcomes that were slow before this wait are no sign of an outage.
	timeout := 2 * l.client.outcomeDelay.computeTimeout(l.outcomeWaitingSince, announceTimeout/2, maxOutcomeTimeout)
	if waited >= timeout && l.client.config.Gateway == 0 {
		l.announceDurable()
	}
	if waited >= outageTimeout && l.lagWindow.widenForOutage(l.client.config.LogWindow.UnacknowledgedRecords) {
		l.admitRecords(now)
	}
	l.watch.hedgedUntil = now + hedgeDuration
	l.outcomeAt = now + min(max(waited, outcomeTimeout), maxOutcomeTimeout)
}

// announceDurable lets other clients learn of this log's acknowledgements while
// ordering is down. Only the writer knows of them, and it accepts no connections.
func (l *Log) announceDurable() {
	gateways := l.client.gateways
	for offset := range min(announcementCount, len(gateways)) {
		l.client.send(gateways[(int(l.id)+offset)%len(gateways)], &protocol.AnnounceDurable{Agent: l.agent, Sequence: l.records.durable})
	}
}
