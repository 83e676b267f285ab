package gateway

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/civet-labs/cutlog/internal/access/reader"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/server/node"
)

const (
	defaultTimeout = reader.DefaultPublishTimeout
	maxTimeout     = time.Hour
)

// call is one request to a route of the read API.
type call struct {
	*service
	writer  http.ResponseWriter
	request *http.Request
	query   url.Values
	reader  *reader.Reader
	timeout time.Duration
	// queryContext bounds the work before the response begins. A stream then
	// lasts as long as its client keeps reading and an indexer responds.
	queryContext context.Context
}

func (s *service) serveRoute(route route, writer http.ResponseWriter, request *http.Request) error {
	query, timeout, err := parseQuery(request, route.parameters)
	if err != nil {
		return err
	}
	source := s.reader.WithPublishTimeout(timeout).WithStreamTimeout(timeout)
	if query.Has("min_position") {
		position, err := strconv.ParseUint(query.Get("min_position"), 10, 64)
		if err != nil || query.Get("at") != protocol.LatestName {
			return apierror.New(apierror.InvalidArgument, "min_position is %.32q and at is %.32q, expected a position and at=latest",
				query.Get("min_position"), query.Get("at"))
		}
		source = source.WithMinPosition(position)
	}
	caller := node.GetCaller(request)
	ctx, cancel := context.WithTimeout(transport.WithFlow(request.Context(), xxhash.Sum64String(caller)), timeout+reader.QueryGrace)
	defer cancel()
	if err := s.scheduler.waitForTurn(ctx, route.class, caller, timeout); err != nil {
		return err
	}
	return route.serve(&call{s, writer, request, query, source, timeout, ctx})
}

// parseQuery also returns the timeout, which every route takes.
func parseQuery(request *http.Request, parameters []string) (url.Values, time.Duration, error) {
	query, err := node.ParseQuery(request, slices.Concat(parameters, []string{"timeout"}))
	if err != nil {
		return nil, 0, err
	}
	timeout, err := parseTimeout(query.Get("timeout"))
	return query, timeout, err
}

func parseTimeout(value string) (time.Duration, error) {
	if value == "" {
		return defaultTimeout, nil
	}
	timeout, err := time.ParseDuration(value)
	if err != nil || timeout < 0 || timeout > maxTimeout {
		return 0, apierror.New(apierror.InvalidArgument, "timeout is %.32q, expected a duration such as 500ms, of at most %s", value, maxTimeout)
	}
	return timeout, nil
}

// parseParameter returns the zero value for a parameter that is absent.
func parseParameter[T any](query url.Values, name, expected string, parse func(string) (T, error)) (value T, err error) {
	if text := query.Get(name); text != "" {
		if value, err = parse(text); err != nil {
			return value, apierror.New(apierror.InvalidArgument, "%s is %.32q, expected %s", name, text, expected)
		}
	}
	return value, nil
}

func (c *call) parseBool(name string) (bool, error) {
	return parseParameter(c.query, name, "true or false", strconv.ParseBool)
}

func (c *call) parseUint(name, expected string) (uint64, error) {
	return parseParameter(c.query, name, expected, func(text string) (uint64, error) { return strconv.ParseUint(text, 10, 64) })
}

// resolveAt waits for the position that at names, and puts it in the response's headers.
func (c *call) resolveAt(at string) (uint64, error) {
	position, err := c.reader.ResolvePublishedPosition(c.queryContext, at)
	if err == nil {
		c.setPositionHeader(position)
	}
	return position, err
}

func (c *call) setPositionHeader(position uint64) {
	c.writer.Header().Set("Cutlog-Position", strconv.FormatUint(position, 10))
}
