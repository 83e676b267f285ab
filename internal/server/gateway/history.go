package gateway

import (
	"errors"
	"strconv"

	"github.com/civet-labs/cutlog/internal/access/reader"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/server/node"
)

func (c *call) serveChange() error {
	position, err := c.resolveAt(c.request.PathValue("position"))
	if err != nil {
		return err
	}
	published, err := c.reader.GetChange(c.queryContext, position)
	if err != nil {
		return err
	}
	return node.WriteJSON(c.writer, change.NewJSONPublished(published))
}

// parseHistoryFilter reads every parameter of a history request but to.
func (c *call) parseHistoryFilter() (filter reader.HistoryFilter, follow bool, err error) {
	follow, followError := parseParameter(c.query, "follow", "true or false", strconv.ParseBool)
	reverse, reverseError := parseParameter(c.query, "reverse", "true or false", strconv.ParseBool)
	limit, limitError := parseParameter(c.query, "limit", "a number of changes", func(text string) (uint64, error) { return strconv.ParseUint(text, 10, 64) })
	filter = reader.HistoryFilter{Agent: c.query.Get("agent"), Path: c.query.Get("path"), Prefix: c.query.Get("prefix"), NewestFirst: reverse, Limit: limit}
	if err := errors.Join(followError, reverseError, limitError, filter.Validate()); err != nil {
		return filter, follow, err
	}
	if follow && reverse {
		return filter, follow, apierror.New(apierror.InvalidArgument, "follow and reverse cannot be combined")
	}
	if from := c.query.Get("from"); from != "" {
		filter.From, err = c.reader.ResolvePosition(c.queryContext, from)
	}
	return filter, follow, err
}

func (c *call) serveHistory() error {
	filter, follow, err := c.parseHistoryFilter()
	if err != nil {
		return err
	}
	to := c.query.Get("to")
	switch {
	case follow && to == "":
		return c.followHistory(filter)
	case follow:
		filter.To, err = c.reader.ResolvePosition(c.queryContext, to)
	default:
		filter.To, err = c.resolveAt(to)
	}
	switch {
	case err != nil:
		return err
	case filter.To == 0: // here it is the empty history, not the absence of a bound
		return c.newLineWriter().finish(nil)
	case follow:
		return c.followHistory(filter)
	default:
		return streamLines(c, c.reader.ListHistory(c.request.Context(), filter), change.NewJSONPublished)
	}
}

func (c *call) followHistory(filter reader.HistoryFilter) error {
	lines := c.newLineWriter()
	if err := lines.flushToClient(); err != nil {
		return lines.finish(err)
	}
	for event, err := range c.reader.FollowHistory(c.request.Context(), filter) {
		if err == nil {
			err = lines.writeEvent(event)
		}
		if err != nil {
			return lines.finish(err)
		}
	}
	return lines.finish(nil)
}

// writeEvent flushes on progress only, because progress follows each page of changes.
func (w lineWriter) writeEvent(event reader.HistoryEvent) error {
	if event.Change != nil {
		return w.encoder.Encode(change.NewJSONPublished(event.Change))
	}
	if err := w.encoder.Encode(map[string]uint64{"progress": event.Position}); err != nil {
		return err
	}
	return w.flushToClient()
}
