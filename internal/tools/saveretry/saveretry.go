// Package saveretry repeats saves that the cluster refuses as overloaded.
package saveretry

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/civet-labs/cutlog/client"
)

const (
	initialBackoff = 20 * time.Millisecond
	maxBackoff     = 2 * time.Second
)

// Saver is the part of client.Agent that SaveChange uses.
type Saver interface {
	Save(ctx context.Context, change client.Change) (client.Receipt, error)
}

// SaveChange saves change, with exponential backoff while the error is
// client.ErrOverloaded. Such a refusal consumes no sequence, so the change appears at most once.
func SaveChange(ctx context.Context, agent Saver, change client.Change) (client.Receipt, error) {
	for backoff := initialBackoff; ; backoff = min(2*backoff, maxBackoff) {
		receipt, err := agent.Save(ctx, change)
		if !errors.Is(err, client.ErrOverloaded) {
			return receipt, err
		}
		select {
		case <-ctx.Done():
			return receipt, err
		case <-time.After(backoff/2 + rand.N(backoff)):
		}
	}
}
