package outcomes

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/testutil/mutationtest"
	"github.com/civet-labs/cutlog/internal/testutil/resolvertest"
)

func TestChangeWhoseOutcomePrecededTheFeedIsNotDenied(t *testing.T) {
	source := resolvertest.NewHistory()
	source.AddBlock(1, makeCreation("first"))
	sent := make(chan protocol.Message, 1)
	s := newService(source, func(_ protocol.Address, message protocol.Message) bool {
		sent <- message
		return true
	})
	require.NoError(t, s.confirmHead(t.Context()))
	s.HandleFeed(makeFeed(t, source, 0, getSlots(1)))
	source.AddBlock(1, makeCreation("second"))
	s.HandleWatch(1, makeWatch(1, 2))
	served := receiveOutcomes(t, sent, 1)
	position, err := s.findServedChange(t.Context(), &protocol.QueryChange{Agent: resolvertest.FormatAgent(1), Sequence: 2})
	require.NoError(t, err)
	published, err := s.history.GetChange(t.Context(), position)
	require.NoError(t, err)
	require.Equal(t, served[0], published.Outcome)
}

func TestMutationOfTheServedPositionIsCaught(t *testing.T) {
	const failingTest = "TestChangeWhoseOutcomePrecededTheFeedIsNotDenied"
	mutation := mutationtest.Mutation{Path: "delivery/machine.go", Original: "m.RecordServedPosition(outcome.Position)"}
	mutationtest.RequireFailure(t, mutation, failingTest, "-run", failingTest)
}
