package history

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/testutil/clocktest"
)

var errResolversDown = errors.New("no resolver responded")

// newFailingScan returns a scan that fails for duration, and then returns 7.
func newFailingScan(duration time.Duration) func(context.Context) (int, error) {
	endTime := time.Now().Add(duration)
	return func(context.Context) (int, error) {
		if time.Now().Before(endTime) {
			return 0, errResolversDown
		}
		return 7, nil
	}
}

func TestFailedScanIsRepeatedWhileTheGroupIsDown(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		waitForGroup := func(ctx context.Context) (int, error) {
			transport.ReportOutage(ctx)
			<-ctx.Done()
			return 0, ctx.Err()
		}
		value, err := lookUpOrScan(ctx, scanDelay, waitForGroup, newFailingScan(time.Minute))
		require.NoError(t, err)
		require.Equal(t, 7, value)
	})
}

func TestFailedScanIsNotRepeatedAfterTheLookupHasFailed(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		failLookup := func(context.Context) (int, error) { return 0, errors.New("no indexer serves the slot") }
		_, err := lookUpOrScan(t.Context(), scanDelay, failLookup, newFailingScan(time.Minute))
		require.ErrorIs(t, err, errResolversDown)
	})
}
