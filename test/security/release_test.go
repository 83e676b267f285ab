package security

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestReleaseWithEndPastItsRecordsBlocksNothing(t *testing.T) {
	t.Parallel()
	c, ctx := testcluster.Start(t, "--tls"), testcluster.NewContext(t)
	writer := c.Connect(createToken(t, c, "--role", "writer", "--agent", "owner").Token)
	segment, err := openSegment(t, c, writer, "owner").Decode()
	require.NoError(t, err)
	exchangeMessage(t, writer, c.WaitForLeader(), &protocol.ReleaseSegment{Agent: "owner", Writer: 1, Segment: segment.ID, End: 5})

	agent, err := c.Dial().OpenAgent(ctx, "owner")
	require.NoError(t, err)
	require.EqualValues(t, 1, agent.NextSequence())
	receipt, err := agent.Save(ctx, client.Change{Files: []client.Operation{client.Put("a", []byte("a"), client.Base{})}})
	require.NoError(t, err)
	require.EqualValues(t, 1, receipt.Position)
	c.WaitUntilHealthy()
}
