package reader

import (
	"context"
	"strings"
	"time"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// journal/contended-retries.md has the measurements behind these values.
const (
	// A waiter lets another agent's turn last stallFactor times as long as its own attempt, and at least minStallTimeout.
	stallFactor     = 2
	minStallTimeout = 100 * time.Millisecond
	// Polls lengthen with the wait. The first is short, because an indexer that has stopped is noticed only after it.
	minTurnWait = 100 * time.Millisecond
	// turnGrace is the time for a response beyond the poll.
	turnGrace = time.Second
)

// Retry describes a change that lost, and that its agent is about to attempt again.
type Retry struct {
	// Path is the result of SelectContendedPath for the last attempt.
	Path string
	// FirstPosition is the position of the first attempt.
	FirstPosition uint64
	// AttemptDuration is the time from the first read of the last attempt until its outcome.
	AttemptDuration time.Duration
}

// SelectContendedPath returns the mismatched file with the newest winner, which is likely to be the busiest, or "".
func SelectContendedPath(conflicts []change.Conflict) string {
	var newest change.Conflict
	for _, conflict := range conflicts {
		if conflict.Reason == change.VersionMismatch && conflict.Position >= newest.Position {
			newest = conflict
		}
	}
	return strings.Clone(newest.Path) // it may alias a large response
}

// WaitForTurn waits until the agents that lost on the same file earlier have retried, and reports false if ctx ends first.
// A read at the latest position then includes their changes. The queue is advisory, so its failure ends the wait.
func (r *Reader) WaitForTurn(ctx context.Context, retry Retry) bool {
	request := protocol.WaitForTurn{
		Path: retry.Path, FirstPosition: retry.FirstPosition,
		StallTimeout: max(stallFactor*retry.AttemptDuration, minStallTimeout),
	}
	for startTime := time.Now(); request.Path != ""; {
		request.Wait = min(max(4*time.Since(startTime), minTurnWait), protocol.MaxTurnWait)
		pollContext, cancel := context.WithTimeout(ctx, request.Wait+turnGrace)
		position, err := r.indexers.PollTurn(pollContext, request)
		if cancel(); err != nil || position != 0 {
			break
		}
	}
	return ctx.Err() == nil
}
