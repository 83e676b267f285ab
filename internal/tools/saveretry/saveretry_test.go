package saveretry

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/testutil/clocktest"
)

type refusingSaver struct {
	refusal                    error
	refusalCount, attemptCount int
}

func (s *refusingSaver) Save(context.Context, client.Change) (client.Receipt, error) {
	if s.attemptCount++; s.attemptCount <= s.refusalCount {
		return client.Receipt{}, s.refusal
	}
	return client.Receipt{Sequence: 1}, nil
}

func TestOnlyOverloadedSavesAreRepeatedWithBackoff(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		start := time.Now()
		receipt, err := SaveChange(t.Context(), &refusingSaver{refusal: client.ErrOverloaded, refusalCount: 10}, client.Change{})
		require.NoError(t, err)
		require.EqualValues(t, 1, receipt.Sequence)
		require.Greater(t, time.Since(start), maxBackoff)

		_, err = SaveChange(t.Context(), &refusingSaver{refusal: client.ErrUnavailable, refusalCount: 1}, client.Change{})
		require.ErrorIs(t, err, client.ErrUnavailable)
	})
}
