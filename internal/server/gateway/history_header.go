package gateway

import (
	"net/http"
	"strings"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

// needsHistoryHeader reports whether the pattern of a route is that of a tag write or of a collection.
func needsHistoryHeader(pattern string) bool {
	method, path, _ := strings.Cut(pattern, " ")
	return method == http.MethodPut || method == http.MethodDelete || path == "/v1/gc" || path == "/v1/redact"
}

// requireHistoryHeader wraps the handler of a write whose versions, positions or names may have been read in an earlier history.
// The node runtime has already refused a header with another history ID.
func requireHistoryHeader(
	views *cluster.ViewHolder, serve func(http.ResponseWriter, *http.Request) error,
) func(http.ResponseWriter, *http.Request) error {
	return func(writer http.ResponseWriter, request *http.Request) error {
		if view := views.Get(); request.Header.Get(transport.HistoryHeader) == "" && view.HasPredecessor() {
			return apierror.New(apierror.HistoryMismatch,
				"the cluster was restored or re-created, so this write needs the header `%s: %s`; "+
					"first read again every version, position and epoch that came from a response with another value of that header",
				transport.HistoryHeader, view.HistoryID)
		}
		return serve(writer, request)
	}
}
