package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/retry"
)

func TestRefusedCallsNeedNoBudgetOnceTheNodeServesAgain(t *testing.T) {
	now, dialer := time.Now(), NewDialer(nil, 0, nil)
	defer dialer.Close()
	for _, code := range []apierror.Code{apierror.Unavailable, apierror.Overloaded} {
		refused := &attempt{link: new(link)}
		refused.complete(&protocol.CallResponse{ErrorCode: code}, nil)
		call := &hedgedCall{outboundCall: outboundCall{dialer: dialer}, latency: new(retry.Latency), newest: refused}
		call.candidates = []candidate{{running: refused}}
		call.collectResults(now)
		_, isCharged := call.planAttempt(now, &call.candidates[0])
		require.True(t, isCharged)

		other := &hedgedCall{outboundCall: call.outboundCall, latency: call.latency, lastError: code}
		other.recordWinner(now.Add(time.Second), &attempt{link: refused.link, startedAt: now}, true)
		_, isCharged = call.planAttempt(now, &call.candidates[0])
		require.Equal(t, code == apierror.Overloaded, isCharged)
	}
}
