package transport

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
)

func TestHedgeRetriesOneAttemptWhileAnotherHangs(t *testing.T) {
	var failureCount atomic.Int32
	cancelled := make(chan struct{})
	result := hedgeAttempts(t.Context(), 2, time.Millisecond, true, func(ctx context.Context, index int) (*http.Response, error) {
		if index == 0 {
			<-ctx.Done()
			close(cancelled)
			return nil, ctx.Err()
		}
		if failureCount.Add(1) < 3 {
			return nil, errors.New("connection refused")
		}
		return &http.Response{Body: http.NoBody}, nil
	})
	require.NoError(t, result.err)
	require.Equal(t, 1, result.index)
	require.NoError(t, result.response.Body.Close())
	<-cancelled
}

func TestHedgeReturnsADefiniteErrorAtOnce(t *testing.T) {
	var attemptCount atomic.Int32
	result := hedgeAttempts(t.Context(), 3, time.Hour, true, func(context.Context, int) (*http.Response, error) {
		attemptCount.Add(1)
		return nil, apierror.New(apierror.NotFound, "absent")
	})
	require.ErrorIs(t, result.err, apierror.NotFound)
	require.EqualValues(t, 1, attemptCount.Load())
}
