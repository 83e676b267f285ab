package cli

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/testutil/clocktest"
)

func TestCommandWaitsForAStartingServerButNotForever(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		dialAfterFailures := func(failureCount int, failure error) error {
			_, err := dialStartingServer(t.Context(), transport.ClientConfig{}, func(context.Context, transport.ClientConfig) (int, error) {
				if failureCount--; failureCount >= 0 {
					return 0, failure
				}
				return 1, nil
			})
			return err
		}
		require.NoError(t, dialAfterFailures(20, client.ErrUnavailable))
		require.ErrorIs(t, dialAfterFailures(1000, client.ErrUnavailable), client.ErrUnavailable)
		require.ErrorIs(t, dialAfterFailures(1, client.ErrUnauthenticated), client.ErrUnauthenticated)
	})
}
