package indexer

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
)

type senderFunc func(protocol.Address, protocol.Message) bool

func (f senderFunc) Send(to protocol.Address, message protocol.Message) bool { return f(to, message) }

func makeApplied(log protocol.LogID, sequence uint64) protocol.LogOutcome {
	return protocol.LogOutcome{Log: log, Sequence: sequence, Outcome: change.Outcome{Status: change.StatusApplied}}
}

// The connections refuse messages at random, winners are deferred at random, and
// new outcomes race with reads of the history.
func TestEveryOutcomeIsSentOnceAndInOrder(t *testing.T) {
	const clientCount, logCount = 3, 3
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var last [logCount]uint64
		var next [clientCount][logCount]uint64
		var workers []func() bool
		var s *subscriptions
		sender := senderFunc(func(to protocol.Address, message protocol.Message) bool {
			if random.IntN(4) == 0 {
				return false
			}
			for _, outcome := range message.(*protocol.Outcomes).Outcomes {
				require.Equal(t, makeApplied(outcome.Log, next[to][outcome.Log]), outcome)
				next[to][outcome.Log]++
			}
			return true
		})
		s = newSubscriptions(sender, func(client *subscriber) {
			var read []protocol.LogOutcome
			workers = append(workers, func() bool {
				s.sendBacklog(client, read, nil)
				cursors := s.takeBacklog(client, 2)
				read = nil
				for _, cursor := range cursors {
					for sequence := cursor.Next; sequence <= min(last[cursor.Log], cursor.Next+2); sequence++ {
						read = append(read, makeApplied(cursor.Log, sequence))
					}
				}
				return len(cursors) > 0
			})
		})
		runWorker := func() {
			if worker := workers[0]; worker() {
				workers = append(workers, worker)
			}
			workers = workers[1:]
		}
		for range 300 {
			client, log := protocol.Address(random.IntN(clientCount)), random.Uint32N(logCount)
			switch draw := random.IntN(20); {
			case draw == 0:
				s.handleDisconnect(client)
				next[client] = [logCount]uint64{}
			case draw == 1:
				s.handleWatch(client, &protocol.WatchOutcomes{Stop: []protocol.LogID{log}})
				next[client][log] = 0
			case draw < 5:
				next[client][log] = 1 + random.Uint64N(last[log]+3)
				s.handleWatch(client, &protocol.WatchOutcomes{Start: []protocol.LogCursor{{Log: log, Next: next[client][log]}}})
			case draw < 12 && len(workers) > 0:
				runWorker()
			default:
				outcomes := []protocol.LogOutcome{makeApplied(log, last[log]+1), makeApplied(log, last[log]+2)}
				if last[log] += 2; draw == 19 {
					outcomes[random.IntN(2)].Outcome = change.Outcome{}
				}
				s.sendNew(outcomes)
			}
		}
		for len(workers) > 0 {
			runWorker()
		}
		for client := range next {
			for log, sequence := range next[client] {
				require.True(t, sequence == 0 || sequence > last[log], "seed %d: client %d stopped at sequence %d of %d", seed, client, sequence, last[log])
			}
		}
	}
}
