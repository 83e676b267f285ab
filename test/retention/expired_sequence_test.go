package retention

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
)

// putFileAs opens the agent name, which fences its earlier writer.
func (f *fixture) putFileAs(name, path string, content []byte, baseVersion uint64) (position uint64) {
	writer := *f
	var err error
	writer.agent, err = f.store.OpenAgent(f.ctx, name)
	require.NoError(f.t, err)
	return writer.putFile(path, content, baseVersion)
}

// collectEarlierChanges leaves only a new change of another agent, and the tagged trees.
func (f *fixture) collectEarlierChanges() (headPosition uint64) {
	headPosition = f.putFileAs("other", "other", nil, 0)
	f.runCommand(0, "gc --before %d --force", headPosition)
	f.renewContext()
	return headPosition
}

func TestRebaseStopsAtAnExpiredSequence(t *testing.T) {
	f := startFixture(t)
	f.putFile("file", []byte("a\nb\nc\n"), 0)
	f.Run("tag", "base", "1")
	f.putFile("file", []byte("A\nb\nc\n"), 1)
	loser := client.Change{Files: []client.Operation{client.Put("file", []byte("a\nb\nC\n"), client.BaseVersion(1))}}
	lost, err := f.agent.Save(f.ctx, loser)
	require.NoError(t, err)
	require.Equal(t, client.StatusConflict, lost.Status)
	successor, err := f.store.OpenAgent(f.ctx, "agent")
	require.NoError(t, err)
	rebased, err := successor.RetryWithRebase(f.ctx, loser, lost)
	require.NoError(t, err)
	require.Equal(t, client.StatusApplied, rebased.Status)
	f.putFileAs("third", "file", []byte("a\nb\nc\n"), rebased.Position) // the loser then applies without the collected changes
	headPosition := f.collectEarlierChanges()

	receipt, err := f.agent.RetryWithRebase(f.ctx, loser, lost)
	require.ErrorIs(t, err, client.ErrSequenceExpired)
	require.Equal(t, client.Receipt{Agent: "agent", Sequence: rebased.Sequence}, receipt, "StatusConflict would mean that no attempt applies")
	head, err := f.store.GetHead(f.ctx)
	require.NoError(t, err)
	require.Equal(t, headPosition, head.Position)
}

// A writer cannot tell whether its own change had the sequence. Here a later writer's had.
func TestCloseReportsAnUnacknowledgedChangeWhoseSequenceHasExpired(t *testing.T) {
	f := startFixture(t)
	store, setBlocked := f.DialThroughProxy()
	var agents []*client.Agent
	for _, name := range []string{"closed-first", "closed-with-client"} {
		agent, err := store.OpenAgent(f.ctx, name)
		require.NoError(t, err)
		agents = append(agents, agent)
	}
	setBlocked(true)
	results := make(chan error, 2*len(agents))
	for _, agent := range agents {
		unsaved := client.Change{Files: []client.Operation{client.Put("unsaved", nil, client.Base{})}}
		_, err := agent.SubmitObserved(unsaved, func(_ client.Receipt, err error) { results <- err })
		require.NoError(t, err)
		f.putFileAs(agent.Name(), agent.Name(), nil, 0)
	}
	f.collectEarlierChanges()
	setBlocked(false)

	for range agents {
		require.ErrorIs(t, <-results, client.ErrSequenceExpired)
	}
	require.NotContains(t, f.Run("ls"), "unsaved")
	require.ErrorIs(t, agents[0].Close(f.ctx), client.ErrSequenceExpired)
	require.ErrorIs(t, store.Close(), client.ErrSequenceExpired)
}
