package gateway

import (
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/server/node"
)

func (c *call) serveHead() error {
	state, err := c.reader.ResolveState(c.queryContext, c.query.Get("at"))
	if err != nil {
		return err
	}
	return node.WriteJSON(c.writer, state)
}

func (c *call) serveTree() error {
	depth := c.query.Get("depth")
	if depth != "" && depth != "0" && depth != "1" {
		return apierror.New(apierror.InvalidArgument, "depth is %.32q, expected 1, or 0 for no limit", depth)
	}
	position, err := c.resolveAt(c.query.Get("at"))
	if err != nil {
		return err
	}
	if depth == "1" {
		entries := c.reader.ListDirectory(c.request.Context(), position, c.query.Get("prefix"))
		return streamLines(c, entries, func(entry change.DirectoryEntry) change.DirectoryEntry { return entry })
	}
	return streamLines(c, c.reader.ListFiles(c.request.Context(), position, c.query.Get("prefix")), change.NewJSONEntry)
}

func (c *call) serveDiff() error {
	if c.query.Get("from") == "" {
		return apierror.New(apierror.InvalidArgument, "query parameter from is required; 0 is the empty tree")
	}
	from, err := c.reader.ResolveState(c.queryContext, c.query.Get("from"))
	if err != nil {
		return err
	}
	to, err := c.resolveAt(c.query.Get("to"))
	if err != nil {
		return err
	}
	return streamLines(c, c.reader.ListDifferences(c.request.Context(), from.Position, to, c.query.Get("prefix")), change.NewJSONDifference)
}
