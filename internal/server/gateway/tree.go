package gateway

import (
	"iter"

	"github.com/civet-labs/cutlog/internal/access/reader"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/server/node"
)

func (c *call) serveHead() error {
	state, err := c.reader.ResolveState(c.queryContext, c.query.Get("at"))
	if err != nil {
		return err
	}
	c.setPositionHeader(state.Position)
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
	ctx, prefix := c.request.Context(), c.query.Get("prefix")
	if depth == "1" {
		return streamScan(c, c.getListingMemory(prefix),
			func(source *reader.Reader) iter.Seq2[change.DirectoryEntry, error] {
				return source.ListDirectory(ctx, position, prefix)
			},
			func(entry change.DirectoryEntry) (string, any) { return entry.Path, entry })
	}
	return streamScan(c, c.getScanMemory(),
		func(source *reader.Reader) iter.Seq2[change.Entry, error] {
			return source.ListFiles(ctx, position, prefix)
		},
		func(entry change.Entry) (string, any) { return entry.Path, change.NewJSONEntry(entry) })
}

// streamScan responds with a line for each element of a scan in byte order.
func streamScan[T any](
	c *call, needed streamMemory, startScan func(*reader.Reader) iter.Seq2[T, error], describeElement func(T) (path string, form any),
) error {
	lastPath, lines := c.query.Get("start_after"), c.newLineStream()
	listRemaining := func() iter.Seq2[T, error] { return startScan(c.reader.WithStartAfter(lastPath)) }
	return lines.finish(streamElements(lines.stream, needed, listRemaining, func(element T) error {
		var form any
		lastPath, form = describeElement(element)
		return lines.encoder.Encode(form)
	}))
}

func (c *call) serveDiff() error {
	if c.query.Get("from") == "" {
		return apierror.New(apierror.InvalidArgument, "query parameter from is required; 0 is the empty tree")
	}
	from, err := c.reader.ResolvePublishedPosition(c.queryContext, c.query.Get("from"))
	if err != nil {
		return err
	}
	to, err := c.resolveAt(c.query.Get("to"))
	if err != nil {
		return err
	}
	return streamScan(c, c.getScanMemory(), func(source *reader.Reader) iter.Seq2[change.Difference, error] {
		return source.ListDifferences(c.request.Context(), from, to, c.query.Get("prefix"))
	}, func(difference change.Difference) (string, any) {
		return difference.Path, change.NewJSONDifference(difference)
	})
}
