package transport

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
)

const (
	// slowPeriod is how long a node that failed or was overtaken is tried last.
	slowPeriod = 2 * time.Second
	minBackoff = 10 * time.Millisecond
	maxBackoff = 500 * time.Millisecond
)

// IsRetryable reports whether another node, or a later attempt, may succeed.
func IsRetryable(err error) bool {
	code := apierror.From(err).Code
	return code == apierror.Unavailable || code == apierror.Overloaded
}

// GetBackoff returns the jittered delay after failureCount consecutive failures.
func GetBackoff(failureCount int) time.Duration {
	limit := min(minBackoff<<min(failureCount, 10), maxBackoff)
	return limit/2 + rand.N(limit/2)
}

type cancellingBody struct {
	io.ReadCloser
	cancel context.CancelFunc
}

func (b cancellingBody) Close() error {
	defer b.cancel()
	return b.ReadCloser.Close()
}

type attemptResult struct {
	index    int
	response *http.Response
	err      error
}

// hedgeAttempts runs attempts 0 to count-1, each hedgeDelay after the previous one or as
// soon as one fails, and returns the first definite result. With retry set, a
// failed attempt is repeated after a backoff, even while another one hangs.
func hedgeAttempts(ctx context.Context, count int, hedgeDelay time.Duration, retry bool, attempt func(context.Context, int) (*http.Response, error)) attemptResult {
	results, finished := make(chan attemptResult), make(chan struct{})
	cancels, failureCounts := make([]context.CancelFunc, 0, count), make([]int, count)
	attemptContexts := make([]context.Context, 0, count)
	defer func() {
		close(finished)
		for _, cancel := range cancels {
			if cancel != nil {
				cancel()
			}
		}
	}()
	runAttempt := func(attemptContext context.Context, index int, delay time.Duration) {
		if delay > 0 {
			time.Sleep(delay)
		}
		response, err := attempt(attemptContext, index)
		select {
		case results <- attemptResult{index, response, err}:
		case <-finished:
			if err == nil {
				response.Body.Close()
			}
		}
	}
	timer := time.NewTimer(hedgeDelay)
	defer timer.Stop()
	startNext := func() {
		if index := len(cancels); index < count {
			attemptContext, cancel := context.WithCancel(ctx)
			attemptContexts, cancels = append(attemptContexts, attemptContext), append(cancels, cancel)
			timer.Reset(hedgeDelay)
			go runAttempt(attemptContext, index, 0)
		}
	}
	startNext()
	var lastError error
	for failedCount := 0; retry || failedCount < count; {
		select {
		case <-timer.C:
			startNext()
		case <-ctx.Done():
			return attemptResult{err: errors.Join(context.Cause(ctx), lastError)}
		case result := <-results:
			if result.err == nil {
				result.response.Body = cancellingBody{result.response.Body, cancels[result.index]}
				cancels[result.index] = nil
			}
			if result.err == nil || !IsRetryable(result.err) {
				return result
			}
			lastError = result.err
			failedCount++
			startNext()
			if retry {
				go runAttempt(attemptContexts[result.index], result.index, GetBackoff(failureCounts[result.index]))
				failureCounts[result.index]++
			}
		}
	}
	return attemptResult{err: lastError}
}

// MarkSlow makes OrderBySpeed put node last for a while.
func (d *Dialer) MarkSlow(node cluster.NodeID) { d.slowUntil.Store(node, time.Now().Add(slowPeriod)) }

// OrderBySpeed returns a copy of nodes with the recently slow ones last.
func (d *Dialer) OrderBySpeed(nodes []cluster.NodeID) []cluster.NodeID {
	now := time.Now()
	var slowNodes []cluster.NodeID
	fastNodes := slices.DeleteFunc(slices.Clone(nodes), func(node cluster.NodeID) bool {
		until, found := d.slowUntil.Load(node)
		isSlow := found && now.Before(until.(time.Time))
		if isSlow {
			slowNodes = append(slowNodes, node)
		}
		return isSlow
	})
	return append(fastNodes, slowNodes...)
}

// DoOnRole is DoHedged for the nodes of one role.
func (d *Dialer) DoOnRole(ctx context.Context, role cluster.Role, hedgeDelay time.Duration, request Request) (*http.Response, error) {
	response, _, err := d.DoHedged(ctx, func(view *cluster.View) []cluster.NodeID { return view.ListNodes(role) }, hedgeDelay, request)
	return response, err
}

// NodeSelector returns the nodes of a view that can serve a request, in order of preference.
type NodeSelector func(*cluster.View) []cluster.NodeID

// DoHedged sends an idempotent request to the selected nodes in order, moving on to the next after hedgeDelay or a retryable
// failure, and returns the first definite response and its node. It retries until ctx ends, and selects again when a view
// adds a node. The caller closes the body.
func (d *Dialer) DoHedged(
	ctx context.Context, selectNodes NodeSelector, hedgeDelay time.Duration, request Request,
) (*http.Response, cluster.NodeID, error) {
	for {
		nodes := d.OrderBySpeed(selectNodes(d.Views.Get()))
		if len(nodes) == 0 {
			d.RefreshView()
			return nil, 0, apierror.New(apierror.Unavailable, "no node in the cluster view serves %s", request.Path)
		}
		round := d.startRound(ctx, nodes, selectNodes)
		result := hedgeAttempts(round.ctx, len(nodes), hedgeDelay, true, func(ctx context.Context, index int) (*http.Response, error) {
			response, err := d.Do(ctx, nodes[index], request)
			if err != nil {
				round.hasFailure.Store(true)
			}
			return response, err
		})
		if isOutdated := round.finish(&result); isOutdated && ctx.Err() == nil {
			continue
		}
		for _, overtaken := range nodes[:result.index] {
			d.MarkSlow(overtaken)
		}
		return result.response, nodes[result.index], result.err
	}
}
