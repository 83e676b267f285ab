package transport

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
)

// raceAddresses tries each of count addresses once, the next after a retryable failure or a delay: firstDelay once, then laterDelay.
// It returns the first definite result and its index, or else the last refusal, or else the last failure.
// It finds a way into the cluster, before there is a stream for calls.
// An address of another history decides the result only if all the others fail too.
func raceAddresses[T any](
	ctx context.Context, count int, firstDelay, laterDelay time.Duration, try func(context.Context, int) (T, error),
) (T, int, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		value T
		index int
		err   error
	}
	results := make(chan result, count)
	var last result
	var mismatch, refusal error
	for startedCount, failedCount, delay := 0, 0, firstDelay; failedCount < count; {
		if index := startedCount; index < count {
			startedCount++
			go func() {
				value, err := try(ctx, index)
				results <- result{value, index, err}
			}()
		}
		select {
		case <-time.After(delay):
			delay = laterDelay
		case last = <-results:
			if failedCount++; errors.Is(last.err, apierror.HistoryMismatch) {
				mismatch = last.err
			} else if last.err == nil || !IsRetryable(last.err) {
				return last.value, last.index, last.err
			} else if isRefusal(last.err) {
				refusal = last.err
			}
		}
	}
	return last.value, last.index, cmp.Or(mismatch, refusal, last.err)
}

// isRefusal reports whether err is the response of a server, and not a failed connection.
func isRefusal(err error) bool {
	_, isCoded := errors.AsType[*apierror.Error](err)
	return isCoded
}
