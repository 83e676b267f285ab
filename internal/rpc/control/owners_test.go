package control

import (
	"context"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestLookupsShareTheNextRequestAndNeverTheOneInFlight(t *testing.T) {
	const lookupCount = MaxOwnerQueryAgents + 10
	batchSizes, release := make(chan int, lookupCount), make(chan struct{})
	finder := ownerFinder{listOwners: func(_ context.Context, agents []string) (owners []LogOwner, err error) {
		batchSizes <- len(agents)
		<-release
		for _, agent := range agents {
			epoch, _ := strconv.ParseUint(agent, 10, 64)
			owners = append(owners, LogOwner{Epoch: epoch})
		}
		return owners, nil
	}}
	var lookups sync.WaitGroup
	for epoch := range uint64(lookupCount + 1) {
		lookups.Go(func() {
			owner, err := finder.findOwner(t.Context(), strconv.FormatUint(epoch, 10))
			assert.NoError(t, err)
			assert.Equal(t, epoch, owner.Epoch)
		})
		if epoch == 0 {
			require.Equal(t, 1, <-batchSizes)
		}
	}
	require.Eventually(t, func() bool {
		finder.mutex.Lock()
		defer finder.mutex.Unlock()
		return len(finder.queue) == 2 && len(finder.queue[1].agents) == 10
	}, time.Minute, time.Millisecond)
	close(release)
	lookups.Wait()
	require.Equal(t, []int{MaxOwnerQueryAgents, 10}, []int{<-batchSizes, <-batchSizes})
}
