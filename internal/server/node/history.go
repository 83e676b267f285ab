package node

import (
	"context"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

// historyTimeout bounds a request's wait for a new or emptied node to learn the history ID.
const historyTimeout = 3 * time.Second

// checkHistory names the history in the response, and refuses a request that names another.
// Positions, versions and segments mean nothing outside their history.
func (p *process) checkHistory(writer http.ResponseWriter, request *http.Request) error {
	expected, actual := request.Header.Get(transport.HistoryHeader), p.Views.Get().HistoryID
	if actual == "" {
		if transport.IsNodeStream(request) {
			// The ID arrives on such a stream, so the check has to follow.
			go p.closeOnHistoryMismatch(request, expected)
			return nil
		}
		if expected == "" && !strings.HasPrefix(request.URL.Path, "/v1/") || request.URL.Path == "/readyz" {
			return nil
		}
		ctx, cancel := context.WithTimeout(request.Context(), historyTimeout)
		defer cancel()
		actual = p.Views.WaitForHistoryID(ctx)
	}
	if actual == "" {
		// These two routes tell an operator why the cluster has not formed.
		if expected == "" && (request.URL.Path == transport.ViewPath || request.URL.Path == "/v1/status") {
			return nil
		}
		return apierror.New(apierror.Unavailable, "%s has not received the history ID from the sequencers yet", p.Self.Name)
	}
	writer.Header()[transport.HistoryHeader] = []string{actual}
	if expected != "" && expected != actual {
		return apierror.New(apierror.HistoryMismatch,
			"the request is for history %.64q, but %s holds history %s; the cluster was re-created, so earlier positions and versions do not apply",
			expected, p.Self.Name, actual)
	}
	return nil
}

func (p *process) closeOnHistoryMismatch(request *http.Request, expected string) {
	if actual := p.Views.WaitForHistoryID(request.Context()); expected != "" && actual != "" && actual != expected {
		request.Context().Value(connectionKey{}).(net.Conn).Close()
	}
}
