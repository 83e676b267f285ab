// Package saveretry repeats saves that the cluster refuses as overloaded.
package saveretry

import (
	"context"
	"errors"
	"time"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/rpc/retry"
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
	for delays := retry.NewBackoff(initialBackoff, maxBackoff); ; {
		receipt, err := agent.Save(ctx, change)
		if !errors.Is(err, client.ErrOverloaded) || !retry.Sleep(ctx, delays.NextBackOff()) {
			return receipt, err
		}
	}
}
