package outcomes

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/indexer/history"
	"github.com/civet-labs/cutlog/internal/server/indexer/outcomes/delivery"
	"github.com/civet-labs/cutlog/internal/server/node"
	"github.com/civet-labs/cutlog/internal/server/resolver/feedsource"
	"github.com/civet-labs/cutlog/internal/testutil/resolvertest"
)

func newService(source *resolvertest.History, send resolvertest.SenderFunc) *Service {
	return New(&node.Environment{Sender: send, Logger: slog.New(slog.DiscardHandler)}, source, history.NewWithResolvers(source, source))
}

func makeFeed(t *testing.T, source *resolvertest.History, blockIndex int) *protocol.Feed {
	messages, err := (&feedsource.Read{Through: math.MaxUint64}).BuildMessages(source.Encoded[blockIndex : blockIndex+1])
	require.NoError(t, err)
	return messages[0]
}

func makeWatch(log protocol.LogID, next uint64) *protocol.WatchOutcomes {
	return &protocol.WatchOutcomes{Start: []protocol.LogCursor{{Log: log, Next: next, Agent: resolvertest.FormatAgent(log)}}}
}

// The connections refuse messages at random, lookups fail and race with new outcomes, and the feed jumps.
func TestEveryOutcomeIsSentOnceAndInOrder(t *testing.T) {
	const clientCount, logCount = 3, resolvertest.AgentCount + 1
	source := resolvertest.NewHistory()
	source.GenerateBlocks(rand.New(rand.NewPCG(0, 0)), 50)
	var expected [logCount][]change.Outcome
	for index, published := range source.History {
		expected[source.Changes[index].Log] = append(expected[source.Changes[index].Log], published.Outcome)
	}
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 1))
		var next [clientCount][logCount]uint64
		var lookups []*delivery.Lookup
		s := newService(source, func(to protocol.Address, message protocol.Message) bool {
			if random.IntN(4) == 0 {
				return false
			}
			for _, outcome := range message.(*protocol.Outcomes).Outcomes {
				require.Equal(t, next[to][outcome.Log], outcome.Sequence)
				require.Equal(t, expected[outcome.Log][outcome.Sequence-1], outcome.Outcome)
				next[to][outcome.Log]++
			}
			return true
		})
		m := delivery.NewMachine(
			delivery.Config{Sender: s.sender, RecentCount: 1 + seed, StartLookup: func(lookup *delivery.Lookup) {
				lookups = append(lookups, lookup)
			}},
		)
		finishLookup := func() {
			index := random.IntN(len(lookups))
			lookup := lookups[index]
			outcomes, err := s.readOutcomes(lookup)
			require.NoError(t, err)
			if lookups = slices.Delete(lookups, index, index+1); random.IntN(8) == 0 {
				outcomes, err = nil, errors.New("injected failure")
			}
			m.FinishLookup(lookup, outcomes, err)
		}
		for blockIndex := 0; blockIndex < len(source.Blocks); {
			client, log := protocol.Address(random.IntN(clientCount)), random.Uint32N(logCount)
			switch draw := random.IntN(30); {
			case draw == 0:
				m.HandleDisconnect(client)
				next[client] = [logCount]uint64{}
			case draw == 1:
				m.HandleWatch(client, &protocol.WatchOutcomes{Stop: []protocol.LogID{log}})
				next[client][log] = 0
			case draw < 5:
				next[client][log] = 1 + random.Uint64N(uint64(len(expected[log])*blockIndex/len(source.Blocks)+3))
				m.HandleWatch(client, makeWatch(log, next[client][log]))
			case draw < 10:
				m.Tick()
			case draw < 22 && len(lookups) > 0:
				finishLookup()
			case draw == 29 && seed%2 == 0:
				m.Reset(source.Blocks[blockIndex].Through.Position)
				blockIndex++
			default:
				require.NoError(t, m.HandleFeed(makeFeed(t, source, blockIndex)))
				blockIndex++
			}
		}
		for m.IsBusy() || len(lookups) > 0 {
			if m.Tick(); len(lookups) > 0 {
				finishLookup()
			}
		}
		for client := range next {
			for log, sequence := range next[client] {
				require.True(
					t,
					sequence == 0 || int(sequence) > len(expected[log]),
					"seed %d: client %d stopped at sequence %d",
					seed,
					client,
					sequence,
				)
			}
		}
	}
}

// startService runs a service whose feed starts after the blocks that source has so far.
func startService(t *testing.T, source *resolvertest.History) (*Service, chan protocol.Message) {
	sent := make(chan protocol.Message, 100)
	s := newService(source, func(_ protocol.Address, message protocol.Message) bool {
		sent <- message
		return true
	})
	go func() { _ = s.Run(t.Context()) }() // it never fails
	s.Reset(uint64(len(source.Changes)))
	return s, sent
}

func makeCreation(path string) change.Operation {
	return change.Operation{Kind: change.Put, Path: path}
}

func TestOutcomesContinueWhileTheSlotsAreDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := resolvertest.NewHistory()
		source.AddBlock(1, makeCreation("directory/file"))
		s, sent := startService(t, source)
		source.AddBlock(2, makeCreation("directory"))
		source.AddBlock(2, makeCreation("file"))
		source.AreSlotsDown.Store(true)
		s.HandleWatch(0, makeWatch(1, 1))
		s.HandleWatch(0, makeWatch(2, 1))
		for index := 1; index <= 2; index++ {
			s.HandleFeed(makeFeed(t, source, index))
			require.Equal(t, source.History[index].Outcome, (<-sent).(*protocol.Outcomes).Outcomes[0].Outcome)
			published, err := s.FindChange(t.Context(), &protocol.ChangeQuery{Agent: "agent-2", Sequence: uint64(index)})
			require.NoError(t, err)
			require.Equal(t, source.History[index], *published)
		}
		t.Log("only the cursor from before the feed's start has waited")
		source.AreSlotsDown.Store(false)
		require.Equal(t, source.History[0].Outcome, (<-sent).(*protocol.Outcomes).Outcomes[0].Outcome)
	})
}

func TestOutcomeWithManyConflictsIsComplete(t *testing.T) {
	source, operations := resolvertest.NewHistory(), make([]change.Operation, 5000)
	s, sent := startService(t, source)
	for index := range operations {
		operations[index] = makeCreation(fmt.Sprint("file", index))
	}
	source.AddBlock(1, operations...)
	source.AddBlock(1, operations...)
	s.HandleWatch(0, makeWatch(1, 2))
	s.HandleFeed(makeFeed(t, source, 0))
	feed := makeFeed(t, source, 1)
	require.Less(t, len(feed.Outcomes[0]), 100, "the conflicts do not go to every indexer")
	s.HandleFeed(feed)
	require.Len(t, source.History[1].Conflicts, len(operations))
	require.Equal(t, source.History[1].Outcome, (<-sent).(*protocol.Outcomes).Outcomes[0].Outcome)
}

func TestChangesAreFoundBeforeAndAfterTheFeedsStart(t *testing.T) {
	source, random := resolvertest.NewHistory(), rand.New(rand.NewPCG(0, 0))
	source.GenerateBlocks(random, 10)
	s, _ := startService(t, source)
	source.GenerateBlocks(random, 10)
	for index := 10; index < 18; index++ {
		s.HandleFeed(makeFeed(t, source, index))
	}
	for _, expected := range source.History {
		published, err := s.FindChange(context.Background(), &protocol.ChangeQuery{Agent: expected.Agent, Sequence: expected.Sequence})
		require.NoError(t, err)
		require.Equal(t, expected, *published)
	}
	for _, query := range []protocol.ChangeQuery{
		{Agent: "agent-1"}, {Agent: "agent-1", Sequence: math.MaxUint64}, {Agent: "new", Sequence: 1},
	} {
		_, err := s.FindChange(t.Context(), &query)
		require.ErrorIs(t, err, apierror.NotFound)
	}
}

func TestQueryWaitsForItsChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := resolvertest.NewHistory()
		s, sent := startService(t, source)
		source.AddBlock(1, makeCreation("file"))
		for sequence := uint64(1); sequence <= 2; sequence++ {
			s.HandleQueryChange(0, &protocol.QueryChange{Nonce: sequence, Agent: "agent-1", Sequence: sequence, Wait: true})
		}
		synctest.Wait()
		require.Empty(t, sent)
		s.HandleFeed(makeFeed(t, source, 0))
		synctest.Wait()
		require.Len(t, sent, 1)
		require.Equal(t, protocol.NewChangeState(1, source.History[0].Outcome, &source.History[0].Header, 1), <-sent)
		time.Sleep(changeQueryWait)
		require.Equal(t, &protocol.ChangeState{Nonce: 2}, <-sent)
		require.Empty(t, s.waits)
	})
}
