package coordinator

import (
	"slices"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// mayBeLost reports whether the call has a durable receipt that the forced removal of a log server may have voided.
func (c *Call) mayBeLost() bool {
	return c.status != 0 && slices.ContainsFunc(c.machine.config.Views.Get().Nodes, func(node cluster.Node) bool {
		return node.Removed && node.Role == cluster.LogServer
	})
}

func (c *Call) newLossError() error {
	return apierror.New(apierror.Fenced, "agent %s: change %d was acknowledged, but is lost, because its log servers were removed by force; "+
		"open the agent, and save it again", c.Agent, c.Sequence)
}
