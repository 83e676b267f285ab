package delivery

import (
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// TickInterval is the period of Machine.Tick. It equals the feed's, so that both share their wakeups.
const TickInterval = 25 * time.Millisecond

// Source is where a lookup reads. Each has its own queue, so one that is slow delays only the subscriptions that need it.
type Source uint8

const (
	// FromResolver is protocol.ReadOutcomesCall. A subscription tries it first.
	FromResolver Source = iota
	// FromOwnSlots is for outcomes that have left the resolvers' memory. An empty run means that there is none through Through.
	FromOwnSlots
	// FromOtherSlots is the same for the slots of other groups, which may be down.
	FromOtherSlots
	// FromHistory completes one outcome that lacks its conflicts.
	FromHistory
	sourceCount
)

const (
	// A lookup returns at most maxLookupOutcomeCount outcomes. With maxLookupCounts, that bounds the memory of any backlog.
	maxLookupOutcomeCount = 1 << 16
	// One connection cannot take every lookup FromHistory.
	maxHistoryLookupsPerConnection = 32
)

var maxLookupCounts = [sourceCount]int{FromResolver: 1, FromOwnSlots: 2, FromOtherSlots: 2, FromHistory: 128}

// Lookup asks the host for the next outcomes of many subscriptions. Only one FromResolver has Slots.
type Lookup struct {
	Source Source
	protocol.ReadOutcomes
	// Positions has the position of each cursor's next outcome for FromHistory, and an upper bound on it for the slots.
	Positions []uint64

	subscriptions []*subscription
	// isReleased means that the lookup no longer counts toward the limits of its source.
	isReleased bool
}

// lookupState belongs to a subscription.
type lookupState struct {
	// isBehind means that published outcomes may be unsent, which no started lookup covers.
	// isPending means that the subscription is in one queue or lookup. isBehind implies it.
	isBehind, isPending bool
	// source has the next outcome, and sourcePosition is its element of Lookup.Positions.
	source         Source
	sourcePosition uint64
}

// lookupShare belongs to a subscriber.
type lookupShare struct {
	// postponed waits until the connection has room, and historyCount is below its limit.
	postponed []*subscription
	// historyCount counts the subscriptions in the queue or in an unreleased lookup FromHistory.
	pendingCount, historyCount int
}

type lookupQueue struct {
	waiting      []*subscription
	runningCount int
	// hasFailed stops new lookups until the next Tick.
	hasFailed bool
}

// lookupQueues belongs to the machine.
type lookupQueues struct {
	queues [sourceCount]lookupQueue
	// The feed has not carried the outcomes of missingSlots after the position missingAfter.
	missingSlots cluster.SlotSet
	missingAfter uint64
}

func (q *lookupQueues) addMissingSlots(slots cluster.SlotSet, after uint64) {
	if slots.IsEmpty() {
		return
	}
	if q.missingSlots.IsEmpty() || after < q.missingAfter {
		q.missingAfter = after
	}
	q.missingSlots = q.missingSlots.Union(slots)
}

func (q *lookupQueues) retryLookups() {
	for source := range q.queues {
		q.queues[source].hasFailed = false
	}
}

func (m *Machine) markBehind(marked *subscription) {
	if marked.isBehind = true; !marked.isPending {
		marked.isPending = true
		marked.subscriber.pendingCount++
		m.enqueueLookup(marked)
	}
}

// enqueueLookup takes a pending subscription that is in no queue or lookup.
func (m *Machine) enqueueLookup(queued *subscription) {
	switch client := queued.subscriber; {
	case !queued.isBehind || !queued.isActive():
		queued.isPending = false
		client.pendingCount--
	case client.isBlocked || queued.source == FromHistory && client.historyCount >= maxHistoryLookupsPerConnection:
		client.postponed = append(client.postponed, queued)
	default:
		if m.queues[queued.source].waiting = append(m.queues[queued.source].waiting, queued); queued.source == FromHistory {
			client.historyCount++
		}
	}
}

// releaseShare takes a subscription that has left the queue or a counted lookup of source.
func (m *Machine) releaseShare(source Source, left *subscription) {
	if source == FromHistory {
		left.subscriber.historyCount--
		m.resumeLookups(left.subscriber)
	}
}

func (m *Machine) resumeLookups(client *subscriber) {
	for len(client.postponed) > 0 && !client.isBlocked && client.historyCount < maxHistoryLookupsPerConnection {
		m.enqueueLookup(popFirst(&client.postponed))
	}
}

func popFirst(queue *[]*subscription) *subscription {
	first := (*queue)[0]
	(*queue)[0], *queue = nil, (*queue)[1:]
	return first
}

func (m *Machine) startLookups() {
	for source := range sourceCount {
		for queue := &m.queues[source]; m.hasFeed && !queue.hasFailed && queue.runningCount < maxLookupCounts[source]; queue.runningCount++ {
			lookup := m.takeLookup(source)
			if lookup == nil {
				break
			}
			m.config.StartLookup(lookup)
		}
	}
}

// takeLookup returns nil if source has no work.
func (m *Machine) takeLookup(source Source) *Lookup {
	var taken []*subscription
	queue, maxCount := &m.queues[source], protocol.MaxOutcomeCursorCount
	if source == FromHistory {
		maxCount = 1
	}
	for len(queue.waiting) > 0 && len(taken) < maxCount {
		if next := popFirst(&queue.waiting); next.isActive() && next.source == source && !next.subscriber.isBlocked {
			next.isBehind, taken = false, append(taken, next)
		} else {
			m.releaseShare(source, next)
			m.enqueueLookup(next)
		}
	}
	if len(taken) == 0 && (source != FromResolver || m.missingSlots.IsEmpty()) {
		return nil
	}
	lookup := &Lookup{Source: source, subscriptions: taken}
	if lookup.Through = m.position; source == FromResolver {
		lookup.Slots, lookup.After, m.missingSlots = m.missingSlots, min(m.missingAfter, m.position), cluster.SlotSet{}
	}
	for _, next := range taken {
		limit := uint32(min(maxLookupOutcomeCount/len(taken), protocol.MaxReceiptsPerCursor))
		lookup.Cursors = append(lookup.Cursors, protocol.ReceiptCursor{Agent: next.Agent, Next: next.Next, Limit: limit})
		lookup.Logs, lookup.Positions = append(lookup.Logs, next.Log), append(lookup.Positions, next.sourcePosition)
	}
	return lookup
}

// ReleaseLookup lets another lookup start beside one FromHistory that stalls, as it does if only an unreachable archive has a winner.
// It does nothing after FinishLookup.
func (m *Machine) ReleaseLookup(lookup *Lookup) {
	if !lookup.isReleased {
		lookup.isReleased = true
		m.queues[FromHistory].runningCount--
		m.releaseShare(FromHistory, lookup.subscriptions[0])
		m.finishStep()
	}
}

// FinishLookup takes the result of a lookup, or nil after a failure.
func (m *Machine) FinishLookup(lookup *Lookup, found *protocol.FoundOutcomes) {
	queue, isCounted := &m.queues[lookup.Source], !lookup.isReleased
	if lookup.isReleased = true; isCounted {
		queue.runningCount--
	}
	switch {
	case found == nil:
		found, queue.hasFailed = new(protocol.FoundOutcomes), true
		m.addMissingSlots(lookup.Slots, lookup.After)
	case !found.CoversSlots && !lookup.Slots.IsEmpty():
		m.markSlotsBehind(lookup.Slots)
	}
	for index, served := range lookup.subscriptions {
		if index >= len(found.Runs) {
			served.isBehind = true
		} else if served.isActive() {
			m.applyRun(lookup.Source, served, lookup.Cursors[index].Next, &found.Runs[index])
		}
		if isCounted {
			m.releaseShare(lookup.Source, served)
		}
		m.enqueueLookup(served)
	}
	m.offerOutcomes(found.SlotOutcomes)
	m.finishStep()
}

func (m *Machine) applyRun(source Source, served *subscription, firstSequence uint64, run *protocol.OutcomeRun) {
	for offset := range min(len(run.Outcomes), len(run.Segments)) {
		m.offerOutcome(served, firstSequence+uint64(offset), run.Segments[offset], &run.Outcomes[offset])
	}
	switch {
	case source != FromResolver:
		served.isBehind = served.isBehind || len(run.Outcomes) > 0
	case served.Next <= run.LastSequence:
		if served.isBehind = true; served.Next > firstSequence || served.source != FromResolver {
			return
		}
		if served.source, served.sourcePosition = FromOtherSlots, run.LastPosition; m.liveSlots.Contains(served.slot) {
			served.source = FromOwnSlots
		}
	}
}
