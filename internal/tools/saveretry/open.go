package saveretry

import (
	"context"
	"errors"

	"github.com/civet-labs/cutlog/client"
)

// OpenSettledAgent fences an interrupted run of the agent name, and waits until its last change is published.
// lastPosition is that change's, or 0 if there is none or it was collected.
func OpenSettledAgent(ctx context.Context, store *client.Client, name string) (agent *client.Agent, lastPosition uint64, err error) {
	if agent, err = store.OpenAgent(ctx, name); err != nil || agent.NextSequence() == 1 {
		return agent, 0, err
	}
	last, err := store.WaitForOutcome(ctx, name, agent.NextSequence()-1)
	if errors.Is(err, client.ErrSequenceExpired) {
		return agent, 0, nil
	}
	return agent, last.Position, err
}
