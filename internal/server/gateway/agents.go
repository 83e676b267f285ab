package gateway

import (
	"cmp"
	"context"
	"strconv"

	"github.com/civet-labs/cutlog/internal/model/agents"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/server/node"
)

func (c *call) serveAgents() error {
	cursor, err := parseParameter(c.query, "cursor", "the next_cursor of the previous page", func(text string) (uint64, error) {
		return strconv.ParseUint(text, 10, 31)
	})
	if err != nil {
		return err
	}
	return c.sendAgentPage(agents.Pattern(cmp.Or(c.query.Get("pattern"), "*")), uint32(cursor))
}

func (c *call) sendAgentPage(pattern agents.Pattern, cursor uint32) error {
	return c.sendLargeJSON(c.writer, c.request.WithContext(c.queryContext), c.agentPages, 1, func() (any, error) {
		return c.reader.ReadAgentPage(c.queryContext, pattern, cursor)
	})
}

// parseAgentPattern returns the pattern in the path of a write without a body, and the context with the write's identity.
func (c *call) parseAgentPattern() (context.Context, agents.Pattern, error) {
	pattern := agents.Pattern(c.request.PathValue("pattern"))
	ctx, err := c.identifyWrite(0)
	return ctx, pattern, cmp.Or(pattern.Validate(), node.RefuseBody(c.request), err)
}

func (c *call) serveSuspension() error {
	ctx, pattern, err := c.parseAgentPattern()
	if err != nil {
		return err
	}
	if err := c.reader.StopAgents(ctx, pattern); err != nil {
		return err
	}
	if err := c.sendAgentPage(pattern, 0); err != nil {
		return control.NewUnfinishedSuspensionError(pattern, apierror.From(err).Message)
	}
	return nil
}

func (c *call) serveResumption() error {
	ctx, pattern, err := c.parseAgentPattern()
	if err != nil {
		return err
	}
	if err := c.reader.ResumeAgents(ctx, pattern); err != nil {
		return err
	}
	return node.WriteJSON(c.writer, struct{}{})
}
