package cli

import (
	"context"
	"time"
)

// signalGrace lets a function that observes its context report the signal itself.
const signalGrace = 3 * time.Second

// runUntilSignal abandons run after a signal has ended ctx, because a terminal or a pipe may block it for ever.
func runUntilSignal(ctx context.Context, run func() error) error {
	result := make(chan error, 2)
	go func() { result <- run() }()
	defer context.AfterFunc(ctx, func() {
		time.Sleep(signalGrace)
		result <- context.Cause(ctx)
	})()
	return <-result
}
