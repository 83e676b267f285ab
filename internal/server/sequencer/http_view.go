package sequencer

import (
	"net/http"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/server/node"
)

// deliveryTimeout bounds the wait for a node that sends heartbeats, but receives nothing.
const deliveryTimeout = 2 * downTimeout

func (s *service) serveCommittedView(writer http.ResponseWriter, request *http.Request) error {
	var view *cluster.View
	err := s.readLinearizably(request.Context(), func(current *state) error {
		if view = current.view; view.HistoryID == "" {
			return apierror.New(apierror.Unavailable, "the history ID is not committed yet")
		}
		return nil
	})
	if err != nil {
		return err
	}
	return node.WriteNewerView(writer, request, view)
}

// revokeToken is Machine.RevokeToken, but succeeds only once the nodes that are up refuse the token.
func (s *service) revokeToken(request *control.Request, done func(error)) {
	s.machine.RevokeToken(request, func(err error) {
		if err != nil {
			done(err)
			return
		}
		version := s.machine.state.view.Version
		go func() {
			s.waitForViewDelivery(version)
			done(nil)
		}()
	})
}

func (s *service) waitForViewDelivery(version uint64) {
	isDelivered := false
	for deadline := time.Now().Add(deliveryTimeout); !isDelivered && time.Now().Before(deadline); time.Sleep(TickInterval) {
		s.stepMachine(func(time.Duration) { isDelivered = s.machine.isViewDelivered(version) })
	}
}
