package pendingsave

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

type memoryJournal struct{ outcome *client.Outcome }

func (j *memoryJournal) BeginSave(Record) error { return nil }

func (j *memoryJournal) FinishSave(outcome client.Outcome) error { j.outcome = &outcome; return nil }

func TestInterruptedSaveDoesNotClaimEqualChangeOfLaterEpoch(t *testing.T) {
	store, ctx := testcluster.Start(t).Dial(), testcluster.NewContext(t)
	header := change.Header{Operations: []change.Operation{{Kind: change.Assert, Path: "lock"}}}
	var agent *client.Agent
	var interrupted []Record
	for range 2 {
		var err error
		agent, err = store.OpenAgent(ctx, "agent")
		require.NoError(t, err)
		interrupted = append(interrupted, Record{agent.Name(), agent.NextSequence(), header.ComputeRequestDigest(), agent.Epoch()})
	}
	saved, err := agent.Save(ctx, client.Change{Files: []client.Operation{client.Assert("lock", client.BaseVersion(0))}})
	require.NoError(t, err)

	for index, expected := range []*client.Receipt{nil, &saved} {
		journal := new(memoryJournal)
		receipt, err := Resolve(ctx, store, journal, &interrupted[index])
		require.NoError(t, err)
		require.Equal(t, expected, receipt)
		require.Equal(t, expected != nil, journal.outcome.Status == client.StatusApplied)
	}
}
