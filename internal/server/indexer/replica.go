package indexer

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/platform/wakeup"
	"github.com/civet-labs/cutlog/internal/server/indexer/index"
	"github.com/civet-labs/cutlog/internal/server/resolver/ordering"
	"github.com/civet-labs/cutlog/internal/server/resolver/rule"
)

const headTimeout = time.Second

// replica is one open index with the ordering machine and the resolver that
// feed it. A rebuild or a copied checkpoint replaces it as a whole.
type replica struct {
	*service
	// lifetime ends when the replica stops.
	lifetime context.Context
	index    *index.Index
	// state belongs to runResolver.
	state      *rule.Resolver
	statistics statistics
	// copySource and disagreement describe the work of monitorPeers for GetHealth; nil if there is none.
	copySource, disagreement atomic.Pointer[string]
	replayPause              replayPause
	// prepareSlots leaves processors for the save path while large headers are parsed.
	prepareSlots chan struct{}

	machineMutex sync.Mutex
	machine      *ordering.Machine
	// isTickingSlowly means that runTicker must be woken when the machine becomes busy.
	isTickingSlowly        bool
	hasChanges, becameBusy chan struct{}
	headRound              wakeup.Watermark
}

func newReplica(ctx context.Context, s *service, opened *index.Index, restored index.Restored) *replica {
	r := &replica{
		service: s, lifetime: ctx, index: opened, state: restored.Resolver,
		hasChanges: make(chan struct{}, 1), becameBusy: make(chan struct{}, 1),
		prepareSlots: make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 1)),
	}
	r.statistics.addBatch(s.environment.Now(), &batchCounts{}, r.state.GetFileCount())
	r.machine = ordering.New(ordering.Config{
		Sender: s.environment.Sender, Views: s.environment.Views, Cursor: restored.Cursor,
		Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), Prepare: r.prepareHeader,
	})
	return r
}

// run works until the lifetime ends, or until an error says why the replica must be replaced.
func (r *replica) run() error {
	group, ctx := errgroup.WithContext(r.lifetime)
	group.Go(func() error { return r.index.Run(ctx) })
	group.Go(func() error { return r.monitorPeers(ctx) })
	group.Go(func() error { r.runResolver(ctx); return nil })
	group.Go(func() error { return r.runTicker(ctx) })
	return group.Wait()
}

// stepMachine calls step under the machine's mutex, and wakes whoever waits for its effects.
func (r *replica) stepMachine(step func(now time.Duration)) {
	r.machineMutex.Lock()
	defer r.machineMutex.Unlock()
	step(r.environment.Now())
	if r.machine.HasChanges() {
		wakeup.Notify(r.hasChanges)
	}
	if r.isTickingSlowly && r.machine.IsBusy() {
		r.isTickingSlowly = false
		wakeup.Notify(r.becameBusy)
	}
	round, _ := r.machine.GetHeadAnswer()
	r.headRound.Advance(round)
}

func (r *replica) getStatus() ordering.Status {
	r.machineMutex.Lock()
	defer r.machineMutex.Unlock()
	return r.machine.GetStatus(r.environment.Now())
}

func (r *replica) runTicker(ctx context.Context) (err error) {
	for timer := time.NewTimer(0); err == nil; {
		select {
		case <-timer.C:
			r.stepMachine(func(now time.Duration) {
				r.machine.Tick(now)
				if r.isTickingSlowly, err = !r.machine.IsBusy(), r.machine.GetError(); r.isTickingSlowly {
					timer.Reset(ordering.IdleTickInterval)
				} else {
					timer.Reset(ordering.BusyTickInterval)
				}
			})
		case <-r.becameBusy:
			timer.Reset(ordering.BusyTickInterval)
		case <-ctx.Done():
			return nil
		}
	}
	return fmt.Errorf("%w: %w", index.ErrDamaged, err)
}

// queryHead returns the linearizable head position, which the index may not have reached yet.
func (r *replica) queryHead(ctx context.Context) (position uint64, err error) {
	var round uint64
	r.stepMachine(func(now time.Duration) { round = r.machine.RequestHead(now) })
	ctx, cancel := context.WithTimeout(ctx, headTimeout)
	defer cancel()
	if r.headRound.Wait(ctx, round) != nil {
		return 0, apierror.New(apierror.Unavailable, "%s got no head position from a sequencer leader within %s", r.environment.Self.Name, headTimeout)
	}
	r.machineMutex.Lock()
	defer r.machineMutex.Unlock()
	_, position = r.machine.GetHeadAnswer()
	return position, nil
}
