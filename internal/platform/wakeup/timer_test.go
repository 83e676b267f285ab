package wakeup

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDeadlineTimerFollowsItsLastDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start, expired := time.Now(), make(chan time.Duration, 10)
		timer := NewDeadlineTimer(func() { expired <- time.Since(start) })
		timer.Set(0, 9*time.Second, true)
		timer.Set(0, 2*time.Second, true)
		require.Equal(t, 2*time.Second, <-expired)
		timer.Set(2*time.Second, 2*time.Second, true)
		require.Equal(t, 2*time.Second, <-expired)
		timer.Set(2*time.Second, 5*time.Second, true)
		timer.Set(2*time.Second, 5*time.Second, false)
		time.Sleep(time.Minute)
		require.Empty(t, expired)
	})
}
