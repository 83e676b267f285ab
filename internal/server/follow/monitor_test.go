package follow

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/protocol"
)

func (r *mockResolver) readHead(context.Context) (uint64, error) { return r.position.Get(), nil }

func (r *mockResolver) probeIsolation(context.Context, uint64) isolation {
	if r.isCutOff.Load() {
		return isolatedWithoutLeader
	}
	return notIsolated
}

// idleProber finds no fault.
type idleProber struct{}

func (idleProber) readHead(context.Context) (uint64, error) { return 0, nil }

func (idleProber) probeIsolation(context.Context, uint64) isolation { return notIsolated }

func TestIsolatedNodeServesOldChangesButNoProgress(t *testing.T) {
	runFixture(t, 5, func(f *fixture) {
		f.resolver.position.Advance(f.getEnd())
		followHead := func() (err error) {
			for startTime := time.Now(); time.Since(startTime) < 3*lagTimeout; {
				_, err = f.server.followHistory(f.Context(), &protocol.FollowHistory{From: f.getEnd() + 1})
			}
			return err
		}
		require.NoError(f, followHead())
		f.resolver.isCutOff.Store(true)
		require.ErrorIs(f, followHead(), apierror.Unavailable)
		f.checkFollower(protocol.FollowHistory{From: 1})
		f.resolver.isCutOff.Store(false)
		require.NoError(f, followHead())

		time.Sleep(2 * idleTimeout)
		for _, expectedLoad := range []protocol.FollowLoad{protocol.DegradedLoad, 0} {
			load, err := f.server.getLoad(f.Context(), nil)
			require.NoError(f, err)
			require.Equal(f, expectedLoad, *load)
			time.Sleep(avoidancePeriod)
		}
	})
}

func TestOnlyALateRelayIsBypassed(t *testing.T) {
	for _, relayDelay := range []time.Duration{0, 300 * time.Millisecond} {
		runFixture(t, 200, func(f *fixture) {
			defer time.Sleep(idleTimeout)
			first := f.addGateway()
			f.server.prober = &f.resolver
			f.server.relay = func(ctx context.Context, request *protocol.FollowBlocks) (*protocol.RelayedPages, error) {
				defer time.Sleep(relayDelay)
				return first.relayBlocks(ctx, request)
			}
			f.runFollowers([]protocol.FollowHistory{{From: 1}}, pageInterval/2, 0)
			require.Equal(f, relayDelay == 0, f.server.renewStream().isRelayed.Load())
		})
	}
}

func TestIsolationOutlastsAPauseBetweenRequests(t *testing.T) {
	runFixture(t, 5, func(f *fixture) {
		f.resolver.position.Advance(f.getEnd())
		f.resolver.isCutOff.Store(true)
		followHead := func() error {
			_, err := f.server.followHistory(f.Context(), &protocol.FollowHistory{From: f.getEnd() + 1})
			return err
		}
		for followHead() == nil {
			continue
		}
		time.Sleep(2 * idleTimeout)
		for range 4 * lagTimeout / protocol.FollowWait {
			require.ErrorContains(f, followHead(), "neither a sequencer leader nor every resolver")
		}
	})
}

// isolateIdleServer returns once the server has refused a follower, and has then had none for longer than avoidancePeriod.
func (f *fixture) isolateIdleServer() (followHead func() error) {
	f.resolver.position.Advance(f.getEnd())
	f.resolver.isCutOff.Store(true)
	followHead = func() error {
		_, err := f.server.followHistory(f.Context(), &protocol.FollowHistory{From: f.getEnd() + 1})
		return err
	}
	for followHead() == nil {
		continue
	}
	time.Sleep(2 * avoidancePeriod)
	return followHead
}

func TestIsolationOutlastsTheAvoidancePeriod(t *testing.T) {
	runFixture(t, 5, func(f *fixture) {
		followHead := f.isolateIdleServer()
		for range 4 * lagTimeout / protocol.FollowWait {
			require.ErrorContains(f, followHead(), "neither a sequencer leader nor every resolver")
		}
	})
}

func TestIsolationThatEndedWithoutFollowersRefusesNoRequest(t *testing.T) {
	runFixture(t, 5, func(f *fixture) {
		followHead := f.isolateIdleServer()
		f.resolver.isCutOff.Store(false)
		for range 4 * lagTimeout / protocol.FollowWait {
			require.NoError(f, followHead())
		}
	})
}
