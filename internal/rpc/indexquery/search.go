package indexquery

import (
	"context"
	"iter"
	"strconv"
	"strings"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/search"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

// SearchEvent is a result or, with IsProgress, only the Path and Line through which the results are complete.
type SearchEvent struct {
	protocol.SearchResult
	IsProgress bool
}

// SearchFiles yields the results of query at a published position, in the order of their paths and lines.
func (c *Client) SearchFiles(ctx context.Context, position uint64, query search.Query) iter.Seq2[SearchEvent, error] {
	// A scan's cursor is a string, and no path has a zero byte.
	formatCursor := func(path string, line uint64) string { return strconv.FormatUint(line, 10) + "\x00" + path }
	fetchPage := func(ctx context.Context, destination route, after string, _ uint32) ([]SearchEvent, string, error) {
		request := protocol.SearchFiles{Slots: destination.slots, Position: position, Query: query}
		line, path, _ := strings.Cut(after, "\x00")
		request.StartAfter = path
		request.StartAfterLine, _ = strconv.ParseUint(line, 10, 64)
		// The handler asks for progress reports. Without them, a page that only waits for its turn would be hedged.
		ctx = transport.WithProgressHandler(ctx, func() {})
		page, err := callOwner(ctx, c, destination, protocol.SearchFilesCall, &request)
		if err != nil {
			return nil, "", err
		}
		events := make([]SearchEvent, len(page.Results), len(page.Results)+1)
		for index := range events {
			events[index].SearchResult = page.Results[index]
		}
		if page.After == "" {
			return events, "", nil
		}
		// Without this event, a cursor that has a result would idle until every other has one.
		progress := SearchEvent{IsProgress: true}
		progress.Path, progress.Line = page.After, page.AfterLine
		return append(events, progress), formatCursor(page.After, page.AfterLine), nil
	}
	return scan[SearchEvent]{
		client: c.WithStartAfter(formatCursor(query.StartAfter, query.StartAfterLine)), fetchPage: fetchPage, isByRange: true,
		getPath: func(event *SearchEvent) string { return event.Path },
	}.iterate(ctx)
}

// splitByRange gives each slot its own member, so that a group builds and keeps each filter once. Each part lies in one range.
func (c *Client) splitByRange(routes []route) (parts []route) {
	view := c.dialer.Views.Get()
	for _, whole := range routes {
		owner := view.GetSlotOwner(whole.slots.GetFirst())
		// The last element is empty unless view is newer than whole.
		for _, slots := range append(protocol.SplitSearchSlots(owner), whole.slots.Subtract(owner.Slots)) {
			for remaining := slots.Intersect(whole.slots); !remaining.IsEmpty(); {
				part := remaining.Intersect(protocol.GetSearchRange(remaining.GetFirst()))
				parts = append(parts, route{slots: part, viewVersion: whole.viewVersion, lastMember: new(cluster.NodeID)})
				remaining = remaining.Subtract(part)
			}
		}
	}
	return parts
}
