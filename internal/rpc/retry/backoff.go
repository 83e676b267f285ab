// Package retry decides when an attempt may be repeated or hedged. docs/internals/rpc.md describes the policy.
package retry

import (
	"context"
	"time"

	"github.com/cenkalti/backoff/v5"
)

// Backoff yields the delays of a retry loop. State machines use platform/backoff, which is deterministic.
type Backoff = backoff.BackOff

// NewBackoff returns delays that double from initial to limit, each with a jitter of 50% either way.
func NewBackoff(initial, limit time.Duration) Backoff {
	return &backoff.ExponentialBackOff{
		InitialInterval: initial, MaxInterval: limit, Multiplier: 2, RandomizationFactor: backoff.DefaultRandomizationFactor,
	}
}

// NewNetworkBackoff returns the delays between failed attempts to reach a node. They stay below 500 ms.
func NewNetworkBackoff() Backoff { return NewBackoff(8*time.Millisecond, 330*time.Millisecond) }

// Sleep waits for delay, and returns false if ctx ends first.
func Sleep(ctx context.Context, delay time.Duration) bool {
	select {
	case <-time.After(delay):
		return true
	case <-ctx.Done():
		return false
	}
}
