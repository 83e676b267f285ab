package mcpserver

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestSavesWithRebase(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--sequencers", "1")
	s := startRawSession(t, c, "model")
	s.callTool("save_change", formatCreations(`a\n\nb\n\nc\n\nd\n`, "file"))
	formatEdit := func(oldText, newText string) string {
		return fmt.Sprintf(`{"rebase":true,"files":[{"op":"edit","path":"file","base_version":1,"old_text":%q,"new_text":%q}]}`, oldText, newText)
	}
	require.JSONEq(t, `{"agent":"model","sequence":2,"status":"applied","position":2}`, s.callTool("save_change", formatEdit("a", "A")))

	// A later save must wait, or it would take the sequence of the next attempt.
	for index, line := range []string{"b", "c", "d"} {
		s.sendLine(formatCall(index, "save_change", formatEdit(line, line+line)))
	}
	for range 3 {
		require.Regexp(t, `"applied".*"rebased":"[^"]*read`, s.readResponse().Result.Content[0].Text)
	}
	require.Regexp(t, `"conflict".*"merge_conflict":"[^}]*file`, s.callTool("save_change", formatEdit("a", "other")))
	require.Equal(t, "A\n\nbb\n\ncc\n\ndd\n", c.Run("cat", "file"))
}

func TestAttemptThatIsStillBeingSentIsNotReportedAsAbsent(t *testing.T) {
	t.Parallel()
	c, ctx := testcluster.Start(t, "--sequencers", "1"), testcluster.NewContext(t)
	server := newConnectedTools(c.Dial())
	agent, err := server.getAgent(ctx)
	require.NoError(t, err)
	require.ErrorContains(t, server.reportUnknownAttempt(agent, 1, client.ErrUnavailable), "sequence 1")
	shortContext, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
	defer cancel()
	_, err = server.getOutcome(shortContext, getOutcomeInput{Sequence: 1})
	require.ErrorIs(t, err, client.ErrUnavailable)

	_, err = agent.Save(ctx, client.Change{Files: []client.Operation{client.Put("a", nil, client.Base{})}})
	require.NoError(t, err)
	_, err = server.getOutcome(ctx, getOutcomeInput{Sequence: 1})
	require.NoError(t, err)
}
