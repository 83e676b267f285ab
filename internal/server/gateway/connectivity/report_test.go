package connectivity

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMoreImportantDependencyDecides(t *testing.T) {
	withoutLogServers, withoutLeader := report{unreachable, reachable, reachable}, report{reachable, reachable, unreachable}
	require.True(t, withoutLeader.isBetterThan(withoutLogServers, saveRequest))
	require.False(t, withoutLogServers.isBetterThan(withoutLeader, saveRequest))
	require.False(t, withoutLeader.isBetterThan(withoutLeader, saveRequest))
	require.False(t, report{}.isBetterThan(withoutLogServers, saveRequest))
	require.False(t, withoutLeader.isBetterThan(report{}, saveRequest))
}

// A takeover during an outage would fence a writer that needs fewer replicas to continue than its recovery does.
func TestOutageOfWholeRoleMakesNoGatewayBetter(t *testing.T) {
	const step = 10 * time.Millisecond
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		outageStart := 3 * time.Second
		outageEnd := outageStart + time.Duration(random.IntN(400))*step
		var streaks [2]probeStreak
		var resultTimes [2]time.Duration
		for now := time.Duration(0); now < 10*time.Second; now += step {
			for index := range streaks {
				if now >= resultTimes[index] {
					streaks[index].addResult(time.Unix(1, 0).Add(now), now < outageStart || now >= outageEnd)
					resultTimes[index] = now + time.Duration(random.Int64N(int64(probeInterval+probeTimeout)))
				}
			}
			first, second := report{streaks[0].getReachability()}, report{streaks[1].getReachability()}
			require.False(t, first.isBetterThan(second, saveRequest) || second.isBetterThan(first, saveRequest), "seed %d at %s", seed, now)
		}
	}
}
