package transport

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

const (
	// A round that lasts compares its nodes with the view at this interval.
	viewCheckInterval = 100 * time.Millisecond
	// A client fetches the view once a round has lasted refreshDelayAfterFailure and an attempt has failed.
	// Without a failure the delay is refreshDelay, which exceeds the long poll of a follow.
	refreshDelayAfterFailure = 400 * time.Millisecond
	refreshDelay             = 2 * time.Second
)

var errNodesChanged = errors.New("the cluster view names other nodes")

// hedgeRound is the part of a hedged request that uses one selection of nodes.
type hedgeRound struct {
	ctx        context.Context
	cancel     context.CancelCauseFunc
	timer      *time.Timer
	hasFailure atomic.Bool
	// hasEnded decides between finish and a change of the view, so that a returned body is never cancelled.
	hasEnded atomic.Bool
}

func (d *Dialer) startRound(ctx context.Context, nodes []cluster.NodeID, selectNodes NodeSelector) *hedgeRound {
	round := new(hedgeRound)
	round.ctx, round.cancel = context.WithCancelCause(ctx)
	round.timer = time.AfterFunc(viewCheckInterval, func() {
		isNew := func(node cluster.NodeID) bool { return !slices.Contains(nodes, node) }
		for age := viewCheckInterval; !round.hasEnded.Load(); age += viewCheckInterval {
			if slices.ContainsFunc(selectNodes(d.Views.Get()), isNew) && !round.hasEnded.Swap(true) {
				round.cancel(errNodesChanged)
			} else if age >= refreshDelay || age >= refreshDelayAfterFailure && round.hasFailure.Load() {
				d.RefreshView()
			}
			time.Sleep(viewCheckInterval)
		}
	})
	return round
}

// finish makes the response's body release the round, and reports whether a change of the view ended the round first.
func (r *hedgeRound) finish(result *attemptResult) (isOutdated bool) {
	r.timer.Stop()
	isOutdated = r.hasEnded.Swap(true)
	switch {
	case result.err != nil:
		r.cancel(nil)
	case isOutdated:
		result.response.Body.Close()
		*result = attemptResult{err: errNodesChanged}
	default:
		result.response.Body = cancellingBody{result.response.Body, func() { r.cancel(nil) }}
	}
	return isOutdated
}
