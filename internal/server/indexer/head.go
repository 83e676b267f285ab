package indexer

import (
	"context"
	"sync"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/platform/wakeup"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/indexer/headquery"
	"github.com/civet-labs/cutlog/internal/server/node"
)

const headTimeout = time.Second

// headReader runs the head query machine.
type headReader struct {
	environment   *node.Environment
	finishedRound wakeup.Watermark
	timer         *time.Timer

	mutex   sync.Mutex
	machine *headquery.Machine
}

func newHeadReader(environment *node.Environment) *headReader {
	machine := headquery.New(environment.Sender, environment.Views, newRandom())
	return &headReader{environment: environment, timer: time.NewTimer(0), machine: machine}
}

func (h *headReader) stepMachine(step func(now time.Duration)) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	now := h.environment.Now()
	step(now)
	round, _ := h.machine.GetResponse()
	h.finishedRound.Advance(round)
	if due, hasWork := h.machine.GetNextTick(); hasWork {
		h.timer.Reset(due - now)
	}
}

func (h *headReader) handleMessage(from protocol.Address, message protocol.Message) {
	h.stepMachine(func(now time.Duration) { h.machine.Step(now, from, message) })
}

func (h *headReader) run(ctx context.Context) error {
	for {
		select {
		case <-h.timer.C:
			h.stepMachine(h.machine.Tick)
		case <-ctx.Done():
			return nil
		}
	}
}

// queryHead returns the linearizable head position, which this indexer may not have reached yet.
func (h *headReader) queryHead(ctx context.Context) (position uint64, err error) {
	var round uint64
	h.stepMachine(func(now time.Duration) { round = h.machine.RequestHead(now) })
	if !h.finishedRound.WaitWithTimeout(ctx, round, headTimeout) {
		return 0, apierror.New(apierror.Unavailable,
			"%s got no head position from a sequencer leader within %s", h.environment.Self.Name, headTimeout)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	_, position = h.machine.GetResponse()
	return position, nil
}
