package history

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

var errResolversDown = errors.New("no resolver responded")

// newFailingScan returns a scan that fails for outageDuration, and then returns its query.
func newFailingScan(outageDuration time.Duration) func(context.Context, int) (int, error) {
	endTime := time.Now().Add(outageDuration)
	return func(_ context.Context, query int) (int, error) {
		if time.Now().Before(endTime) {
			return 0, errResolversDown
		}
		return query, nil
	}
}

func TestFailedScanIsRepeatedWhileTheGroupIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		waitForGroup := func(ctx context.Context, _ int) (int, error) {
			transport.ReportOutage(ctx)
			<-ctx.Done()
			return 0, ctx.Err()
		}
		value, err := lookUpOrScan(ctx, 7, waitForGroup, newFailingScan(time.Minute))
		require.NoError(t, err)
		require.Equal(t, 7, value)
	})
}

func TestFailedScanIsNotRepeatedAfterTheLookupHasFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		failLookup := func(context.Context, int) (int, error) { return 0, errors.New("no indexer serves the slot") }
		_, err := lookUpOrScan(t.Context(), 7, failLookup, newFailingScan(time.Minute))
		require.ErrorIs(t, err, errResolversDown)
	})
}
