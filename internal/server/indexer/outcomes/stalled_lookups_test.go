package outcomes

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/history"
	"github.com/civet-labs/cutlog/internal/testutil/clocktest"
	"github.com/civet-labs/cutlog/internal/testutil/resolvertest"
)

// evictedSlots need the archive for the winner of the path "evicted".
type evictedSlots struct {
	*resolvertest.History
	archiveReachable chan struct{}
}

func (s evictedSlots) FindWinners(ctx context.Context, position uint64, queries []protocol.WinnerQuery) ([]protocol.Winner, error) {
	if queries[0].Path == "evicted" {
		select {
		case <-s.archiveReachable:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return s.History.FindWinners(ctx, position, queries)
}

func TestWinnersInAnUnreachableArchiveDelayOnlyTheirLosers(t *testing.T) {
	const stalledCount = 200 // exceeds the limits of a connection and of the indexer
	for _, connectionCount := range []protocol.LogID{1, 10} {
		clocktest.Run(t, func(t *testing.T) {
			source := resolvertest.NewHistory()
			source.AddBlock(stalledCount+2, makeCreation("file")) // a loser at position 1 needs no search
			for log := range protocol.LogID(stalledCount) {
				source.AddBlock(1+log, change.Operation{Kind: change.Put, Path: "evicted", BaseVersion: 1})
			}
			source.AddBlock(stalledCount+1, change.Operation{Kind: change.Put, Path: "local", BaseVersion: 1})
			s, sent := startService(t, source)
			slots := evictedSlots{source, make(chan struct{})}
			s.history = history.New(source, slots)
			for log := range protocol.LogID(stalledCount + 1) {
				s.HandleWatch(protocol.Address(log%connectionCount), makeWatch(1+log, 1))
				synctest.Wait()
			}
			require.Equal(t, []change.Outcome{source.History[stalledCount+1].Outcome}, receiveOutcomes(t, sent, 1))
			close(slots.archiveReachable)
			for index, outcome := range receiveOutcomes(t, sent, stalledCount) {
				require.Equal(t, source.History[1+index].Outcome, outcome)
			}
		})
	}
}
