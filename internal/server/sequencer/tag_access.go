package sequencer

import (
	"net/http"

	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/server/node"
)

// newTagChangeHandler is newRequestHandler, and refuses the tags that are reserved for imports.
func (s *service) newTagChangeHandler(submit submitFunc) node.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) error {
		return s.newRequestHandler(func(body *control.Request, done func(error)) {
			if err := control.CheckTagChange(request.Context(), body.Name); err != nil {
				done(err)
				return
			}
			submit(body, done)
		})(writer, request)
	}
}
