package saves

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestCloseReportsAbandonedChanges(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t)
	idle, busy := c.Dial(), c.Dial()
	createFile(t, openAgent(t, idle, "idle"), "idle")
	agent := openAgent(t, busy, "busy")
	createFile(t, agent, "durable")
	for _, logServer := range c.ListNodes(cluster.LogServer) {
		logServer.Kill()
	}
	submitCreation(t, agent, "first")
	submitCreation(t, agent, "second")

	require.NoError(t, idle.Close())
	err := busy.Close()
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.ErrorContains(t, err, "2 submitted changes")
}

func TestAgentCloseReportsAChangeThatFailsMeanwhile(t *testing.T) {
	t.Parallel()
	c, ctx := testcluster.Start(t), testcluster.NewContext(t)
	store := c.Dial()
	agent := openAgent(t, store, "agent")
	for _, logServer := range c.ListNodes(cluster.LogServer) {
		logServer.Kill()
	}
	submitCreation(t, agent, "file")
	closeResult := make(chan error)
	go func() { closeResult <- agent.Close(ctx) }()
	testcluster.WaitUntil(t, func() error {
		if _, err := agent.Submit(newCreation("file")); !errors.Is(err, client.ErrFenced) {
			return errors.New("the close has not begun")
		}
		return nil
	})
	_ = store.Close() // TestCloseReportsAbandonedChanges covers its error
	require.ErrorIs(t, <-closeResult, client.ErrUnavailable)
}

func TestCloseReportsChangesThatWereFencedEarlier(t *testing.T) {
	t.Parallel()
	c, ctx := testcluster.Start(t), testcluster.NewContext(t)
	store, rival := c.Dial(), c.Dial()
	var agent *client.Agent
	results := make(chan error, 2)
	// A late response of the sequencers can report the fence before the submission, which then fails.
	testcluster.WaitUntil(t, func() error {
		agent = openAgent(t, store, "agent")
		openAgent(t, rival, "agent")
		_, err := agent.SubmitObserved(newCreation("file"), func(_ client.Receipt, err error) { results <- err })
		return err
	})
	require.ErrorIs(t, <-results, client.ErrFenced)
	require.ErrorIs(t, agent.Close(ctx), client.ErrFenced)
	require.ErrorIs(t, store.Close(), client.ErrFenced)
}
