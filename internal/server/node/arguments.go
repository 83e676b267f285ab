package node

import (
	"bytes"
	"io"
	"net/http"
	"net/url"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/apierror"
)

// filterParameters select everything when they are empty.
var filterParameters = []string{"prefix", "path", "agent"}

// ParseQuery refuses what a route would ignore: unknown, repeated and empty parameters, and the body of a method that takes none.
// A misspelled "at", or an unset variable in it, must not read the head.
func ParseQuery(request *http.Request, parameters []string) (url.Values, error) {
	query, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "malformed query: %v", err)
	}
	for name, values := range query {
		switch {
		case !slices.Contains(parameters, name):
			return nil, apierror.New(apierror.InvalidArgument, "unknown query parameter %.64q, expected one of %q", name, parameters)
		case len(values) > 1 && name != writePrefixParameter:
			return nil, apierror.New(apierror.InvalidArgument, "query parameter %s is given %d times", name, len(values))
		case values[0] == "" && !slices.Contains(filterParameters, name):
			return nil, apierror.New(apierror.InvalidArgument, "query parameter %s is empty; omit it to use its default", name)
		}
	}
	if request.Method == http.MethodPut || request.Method == http.MethodPost {
		return query, nil
	}
	return query, RefuseBody(request)
}

// RefuseBody accepts only a body without arguments, which some HTTP libraries always send.
func RefuseBody(request *http.Request) error {
	if request.ContentLength == 0 {
		return nil
	}
	const maxBytes = 64
	body, err := io.ReadAll(io.LimitReader(request.Body, maxBytes))
	if err != nil {
		return NewTruncatedRequestError(err)
	}
	if len(body) == maxBytes || !slices.Contains([]string{"", "{}", "null"}, string(bytes.TrimSpace(body))) {
		return apierror.New(apierror.InvalidArgument, "this route takes its arguments in the query, but the request has the body %.32q", body)
	}
	return nil
}

// NewTruncatedRequestError leaves the outcome unknown, because the request may be the retry of one that took effect.
func NewTruncatedRequestError(cause error) error {
	return apierror.New(apierror.Unavailable, "the request did not arrive completely: %v", cause)
}
