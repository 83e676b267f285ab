package sequencing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
)

func TestKnownIssueRestoreDoesNotReadAReplacedLogServer(t *testing.T) {
	h := newRestoringHarnessWithSuccessor(t)
	h.startNode(serverC)
	restored := h.runSurvey(0)
	queries := takeMessages[*protocol.QueryStoredTails](h, protocol.AddressOf(serverC))
	knownissue.ExpectFailure(t, len(queries) > 0, "the restore queries the replaced log server", queries)
	require.Nil(t, restored)
	require.Contains(t, h.getTakeoverWait(), "shard 1 lacks records that were written to the replaced logserver-3")
	require.Contains(t, h.getTakeoverWait(), "if no copy has the records, override its gate")
}
