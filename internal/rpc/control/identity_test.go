package control

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/testutil/calltest"
)

func TestWriteWhoseResultWasDroppedIsNotRepeated(t *testing.T) {
	var sequence, executionCount atomic.Uint64
	var losesResponse atomic.Bool
	leader := calltest.StartNode(t)
	putTag := func(_ context.Context, request *protocol.ControlRequest) (*protocol.Empty, error) {
		if request.Sequence != sequence.Load() {
			refusal := apierror.New(apierror.SequenceGap, "the result may have been dropped")
			refusal.NextSequence = sequence.Load()
			return nil, refusal
		}
		executionCount.Add(1)
		if sequence.Add(5000); losesResponse.Swap(false) {
			return nil, apierror.New(apierror.Unavailable, "the response was lost")
		}
		return new(protocol.Empty), nil
	}
	transport.HandleCall(leader.Calls, protocol.PutTag, auth.Reader, putTag)
	client := NewClient(calltest.NewDialer(t, cluster.Sequencer, leader))

	losesResponse.Store(true)
	require.ErrorIs(t, client.PutTag(t.Context(), "release", 1), apierror.Unavailable)
	require.EqualValues(t, 1, executionCount.Load())
	require.NoError(t, client.PutTag(t.Context(), "release", 2))
	require.EqualValues(t, 2, executionCount.Load())
}
