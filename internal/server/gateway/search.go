package gateway

import (
	"cmp"
	"errors"
	"iter"
	"strconv"
	"time"

	"github.com/civet-labs/cutlog/internal/access/reader"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/search"
	"github.com/civet-labs/cutlog/internal/protocol"
)

const (
	searchStreamBytes = pageMemoryFactor * protocol.SearchPageBytes * cluster.SlotCount / protocol.SearchRangeSize
	// A slow search sends what it has after searchFlushInterval.
	searchFlushInterval = 250 * time.Millisecond
)

var searchParameters = []string{
	"pattern", "at", "min_position", "prefix", "glob", "ignore_case", "fixed", "files_only", "limit",
	"start_after", "start_after_line", "progress",
}

var errLimitReached = errors.New("the limit is reached")

// searchProgress has the parameters that resume a search.
type searchProgress struct {
	change.JSONPath
	Line uint64 `json:"line,omitempty"`
}

func (c *call) serveSearch() error {
	query := search.Query{
		Pattern: c.query.Get("pattern"), Prefix: c.query.Get("prefix"), Glob: c.query.Get("glob"), StartAfter: c.query.Get("start_after"),
	}
	var parseError error
	parseFlag := func(name string) bool {
		value, err := parseParameter(c.query, name, "true or false", strconv.ParseBool)
		parseError = cmp.Or(parseError, err)
		return value
	}
	parseCount := func(name string) uint64 {
		value, err := parseParameter(c.query, name, "a number", func(text string) (uint64, error) { return strconv.ParseUint(text, 10, 64) })
		parseError = cmp.Or(parseError, err)
		return value
	}
	query.IgnoreCase, query.IsFixed, query.FilesOnly = parseFlag("ignore_case"), parseFlag("fixed"), parseFlag("files_only")
	query.StartAfterLine = parseCount("start_after_line")
	limit, hasProgress := parseCount("limit"), parseFlag("progress")
	if parseError != nil {
		return parseError
	} else if limit == 0 && c.query.Get("limit") != "" {
		return apierror.New(apierror.InvalidArgument, "limit is 0, expected at least 1")
	}
	position, err := c.resolveAt(c.query.Get("at"))
	if err != nil {
		return err
	}
	lines, matchCount, flushTime := c.newLineStream(), uint64(0), time.Now()
	listRemaining := func() iter.Seq2[reader.SearchEvent, error] {
		return c.reader.SearchEvents(c.request.Context(), position, query)
	}
	err = streamElements(lines.stream, streamMemory{c.searches, searchStreamBytes}, listRemaining, func(event reader.SearchEvent) error {
		query.StartAfter, query.StartAfterLine = event.Path, event.Line
		if event.IsProgress {
			if time.Since(flushTime) < searchFlushInterval {
				return nil
			}
			flushTime = time.Now()
			return flushSearch(lines, event, hasProgress)
		}
		form := search.NewJSONMatch(event.Match)
		if event.Unreadable != nil {
			form.Unreadable = apierror.From(event.Unreadable)
		} else if matchCount++; limit != 0 && matchCount > limit {
			return errLimitReached
		}
		return lines.encoder.Encode(form)
	})
	if errors.Is(err, errLimitReached) {
		lines.writeLastLine(map[string]bool{"end": true, "truncated": true})
		return nil
	}
	return lines.finish(err)
}

// flushSearch also lets a long search without matches give up its reservation to one that waits.
func flushSearch(lines lineStream, event reader.SearchEvent, hasProgress bool) error {
	if hasProgress {
		if err := lines.encoder.Encode(map[string]searchProgress{"progress": {change.NewJSONPath(event.Path), event.Line}}); err != nil {
			return err
		}
	}
	if lines.blockedTime += searchFlushInterval; lines.chunk == nil {
		return lines.waitForWrite()
	}
	return lines.sendChunk()
}
