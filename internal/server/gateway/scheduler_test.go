package gateway

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/testutil/clocktest"
)

func TestBacklogIsServedByClassAndAgentWithoutExpiredRequests(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	clocktest.Run(t, func(t *testing.T) {
		s, started, errs, finished := newScheduler(), make(chan string, 10), make(chan error, 10), make(chan struct{})
		submitRequest := func(class protocol.Class, flow string, timeout time.Duration) {
			go func() {
				errs <- s.runWithPermit(t.Context(), class, flow, timeout, func() error {
					started <- flow
					<-finished
					return nil
				})
			}()
			synctest.Wait()
		}
		for _, agent := range []string{"greedy", "greedy", "greedy", "greedy", "modest"} {
			submitRequest(saveClass, agent, time.Hour)
		}
		submitRequest(bulkClass, "build", time.Hour)
		submitRequest(pointClass, "read", time.Hour)
		submitRequest(saveClass, "expired", 10*time.Second)
		require.ErrorIs(t, <-errs, apierror.Unavailable)
		for _, expected := range []string{"greedy", "greedy", "modest", "greedy"} {
			require.Len(t, started, 1)
			require.Equal(t, expected, <-started)
			finished <- struct{}{}
			synctest.Wait()
		}
		require.ElementsMatch(t, []string{"greedy", "read", "build"}, []string{<-started, <-started, <-started})
		close(finished)
	})
}
