package control

import (
	"context"
	"time"

	"github.com/civet-labs/cutlog/internal/model/agents"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/retry"
)

const minSuspensionPollInterval, maxSuspensionPollInterval = 5 * time.Millisecond, 100 * time.Millisecond

// GetSuspensions returns the rules and the head.
func (c *Client) GetSuspensions(ctx context.Context) (*protocol.Suspensions, error) {
	return callLeader(ctx, c, protocol.GetSuspensions, &protocol.ControlRequest{})
}

// SuspendAgents returns once every change that the agents of pattern will ever have is published.
func (c *Client) SuspendAgents(ctx context.Context, pattern agents.Pattern) error {
	request := protocol.ControlRequest{Name: string(pattern)}
	if _, err := submitRequest(ctx, c, protocol.SuspendAgents, request); err != nil {
		return err
	}
	for delays := retry.NewBackoff(minSuspensionPollInterval, maxSuspensionPollInterval); ; {
		state, err := callLeader(ctx, c, protocol.GetSuspensions, &request)
		switch {
		case err != nil:
			return NewUnfinishedSuspensionError(pattern, apierror.From(err).Message)
		case state.UnfinishedAgent == "":
			return nil
		case !retry.Sleep(ctx, delays.NextBackOff()):
			return NewUnfinishedSuspensionError(pattern, "the last changes of "+state.UnfinishedAgent+" are not published yet")
		}
	}
}

// NewUnfinishedSuspensionError is for a failure after the commit of a suspension.
func NewUnfinishedSuspensionError(pattern agents.Pattern, cause string) error {
	return apierror.New(apierror.Unavailable,
		"%q is suspended, but its last sequences are unknown: %s; see `cutlog status`, and suspend it again to get them", pattern, cause)
}

// ResumeAgents allows the opens of the agents that match pattern.
func (c *Client) ResumeAgents(ctx context.Context, pattern agents.Pattern) error {
	_, err := submitRequest(ctx, c, protocol.ResumeAgents, protocol.ControlRequest{Name: string(pattern)})
	return err
}
