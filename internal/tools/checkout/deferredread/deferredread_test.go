package deferredread

import (
	"context"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadWaitsWithoutTheLockAndRunsOnce(t *testing.T) {
	for _, readErr := range []error{nil, io.EOF} {
		isReleased := make(chan struct{})
		attemptCount, readCount := 0, 0
		lock := Lock{IsHeld: func() bool { return true }, Release: func() { close(isReleased) }}
		err := Run(t.Context(), lock, func(ctx context.Context) error {
			attemptCount++
			value, err := Read(ctx, "key", func(context.Context) (int, error) { <-isReleased; readCount++; return 7, readErr })
			if err == nil {
				require.Equal(t, 7, value)
			}
			return err
		})
		require.Equal(t, readErr, err)
		require.Equal(t, []int{2, 1}, []int{attemptCount, readCount})
	}
}
