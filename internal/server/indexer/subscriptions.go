package indexer

import (
	"slices"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/prefetch"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/resolver/rule"
)

// maxLogsPerConnection bounds what one connection can make an indexer store.
const maxLogsPerConnection = 1 << 18

type subscription struct {
	subscriber *subscriber
	log        protocol.LogID
	// next is the first sequence whose outcome has not been sent; queuedNext also counts the subscriber's batch.
	next, queuedNext uint64
	isBehind         bool
}

// subscriber is one connection.
type subscriber struct {
	address       protocol.Address
	subscriptions map[protocol.LogID]*subscription
	// behind lists the subscriptions for which the history may have unsent outcomes.
	behind []*subscription
	// isCatchingUp is set from the call of onBehind until takeBacklog finds nothing.
	isCatchingUp bool
	batch        []protocol.LogOutcome
	batched      []*subscription
}

// subscriptions is the I/O-free state machine that sends outcomes to clients.
//
// A new outcome goes out at once to each subscription that expects it next.
// Nothing is queued for any other, or for a client whose connection is full: it is
// marked as behind, and the owner feeds it from the history, until it expects a
// new outcome again. So a slow client costs no memory and delays nobody.
type subscriptions struct {
	sender protocol.Sender
	// onBehind tells the owner to call takeBacklog and sendBacklog until nothing is left. It must not call back.
	onBehind    func(*subscriber)
	subscribers map[protocol.Address]*subscriber
	byLog       map[protocol.LogID][]*subscription
	// batching lists the subscribers with a non-empty batch.
	batching []*subscriber
}

func newSubscriptions(sender protocol.Sender, onBehind func(*subscriber)) *subscriptions {
	return &subscriptions{
		sender: sender, onBehind: onBehind,
		subscribers: map[protocol.Address]*subscriber{}, byLog: map[protocol.LogID][]*subscription{},
	}
}

func (s *subscriptions) handleWatch(from protocol.Address, message *protocol.WatchOutcomes) {
	client := s.subscribers[from]
	if client == nil {
		client = &subscriber{address: from, subscriptions: map[protocol.LogID]*subscription{}}
		s.subscribers[from] = client
	}
	for _, log := range message.Stop {
		if stopped := client.subscriptions[log]; stopped != nil {
			s.removeSubscription(stopped)
		}
	}
	for _, cursor := range message.Start {
		started := client.subscriptions[cursor.Log]
		if started == nil {
			if len(client.subscriptions) >= maxLogsPerConnection || len(client.behind) >= 2*maxLogsPerConnection {
				continue
			}
			started = &subscription{subscriber: client, log: cursor.Log}
			client.subscriptions[cursor.Log], s.byLog[cursor.Log] = started, append(s.byLog[cursor.Log], started)
		}
		started.next, started.queuedNext = max(cursor.Next, 1), max(cursor.Next, 1)
		s.markBehind(started)
	}
}

func (s *subscriptions) removeSubscription(removed *subscription) {
	delete(removed.subscriber.subscriptions, removed.log)
	s.byLog[removed.log] = slices.DeleteFunc(s.byLog[removed.log], func(other *subscription) bool { return other == removed })
	if len(s.byLog[removed.log]) == 0 {
		delete(s.byLog, removed.log)
	}
}

func (s *subscriptions) handleDisconnect(peer protocol.Address) {
	if client := s.subscribers[peer]; client != nil {
		for _, removed := range client.subscriptions {
			s.removeSubscription(removed)
		}
		client.behind = nil
		delete(s.subscribers, peer)
	}
}

func (s *subscriptions) markBehind(marked *subscription) {
	client := marked.subscriber
	if !marked.isBehind {
		marked.isBehind, client.behind = true, append(client.behind, marked)
	}
	if !client.isCatchingUp {
		client.isCatchingUp = true
		s.onBehind(client)
	}
}

// markAllBehind is for a history that has grown without sendNew.
func (s *subscriptions) markAllBehind() {
	for _, list := range s.byLog {
		for _, marked := range list {
			s.markBehind(marked)
		}
	}
}

// makeOutcome returns the outcome of the change just resolved. If only the
// history can name one of its winners, it has no status.
func makeOutcome(state *rule.Resolver, header *change.Header, result *rule.Result) change.Outcome {
	outcome := change.Outcome{Status: result.Status, Position: result.Position}
	for index := range result.Conflicts {
		conflict := &result.Conflicts[index]
		if conflict.Deferred {
			return change.Outcome{}
		}
		outcome.Conflicts = append(outcome.Conflicts, conflict.Expand(header, state.GetLog(conflict.Log).Agent))
	}
	return outcome
}

// sendNew sends the results of makeOutcome, which the history already holds, in one message for each connection.
func (s *subscriptions) sendNew(outcomes []protocol.LogOutcome) {
	for index := range outcomes {
		for _, receiver := range s.byLog[outcomes[index].Log] {
			prefetch.Object(receiver)
		}
	}
	for index := range outcomes {
		outcome := &outcomes[index]
		for _, receiver := range s.byLog[outcome.Log] {
			if receiver.queuedNext == outcome.Sequence && outcome.Outcome.Status != 0 {
				s.addToBatch(receiver, outcome)
			} else if receiver.queuedNext <= outcome.Sequence {
				s.markBehind(receiver)
			}
		}
	}
	s.sendBatches()
}

func (s *subscriptions) addToBatch(receiver *subscription, outcome *protocol.LogOutcome) {
	client := receiver.subscriber
	if len(client.batch) == 0 {
		s.batching = append(s.batching, client)
	}
	if receiver.queuedNext == receiver.next {
		client.batched = append(client.batched, receiver)
	}
	client.batch = append(client.batch, *outcome)
	receiver.queuedNext++
}

// sendBatches reports whether every connection took its message.
func (s *subscriptions) sendBatches() (hasSentAll bool) {
	hasSentAll = true
	for _, client := range s.batching {
		isSent := s.sender.Send(client.address, &protocol.Outcomes{Outcomes: client.batch})
		for _, receiver := range client.batched {
			if isSent {
				receiver.next = receiver.queuedNext
			} else {
				receiver.queuedNext = receiver.next
				s.markBehind(receiver)
			}
		}
		client.batch, client.batched, hasSentAll = nil, client.batched[:0], hasSentAll && isSent
	}
	clear(s.batching)
	s.batching = s.batching[:0]
	return hasSentAll
}

// takeBacklog returns up to maxCount cursors from which to read the history. An empty result ends the catch-up.
func (s *subscriptions) takeBacklog(client *subscriber, maxCount int) (cursors []protocol.LogCursor) {
	for ; len(client.behind) > 0 && len(cursors) < maxCount; client.behind = client.behind[1:] {
		taken := client.behind[0]
		if taken.isBehind = false; client.subscriptions[taken.log] == taken {
			cursors = append(cursors, protocol.LogCursor{Log: taken.log, Next: taken.next})
		}
	}
	client.isCatchingUp = len(cursors) > 0
	return cursors
}

// sendBacklog sends outcomes from the history, and marks their logs and those of
// the unread cursors as behind again. It reports whether the connection took them.
func (s *subscriptions) sendBacklog(client *subscriber, outcomes []protocol.LogOutcome, unread []protocol.LogCursor) bool {
	for _, cursor := range unread {
		if receiver := client.subscriptions[cursor.Log]; receiver != nil {
			s.markBehind(receiver)
		}
	}
	for index := range outcomes {
		if receiver := client.subscriptions[outcomes[index].Log]; receiver != nil {
			if receiver.queuedNext == outcomes[index].Sequence {
				s.addToBatch(receiver, &outcomes[index])
			}
			s.markBehind(receiver)
		}
	}
	return s.sendBatches()
}
