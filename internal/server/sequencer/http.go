package sequencer

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/server/node"
	"github.com/civet-labs/cutlog/internal/server/sequencer/consensus"
)

const (
	maxRequestBytes = 1 << 20
	// forwardTimeout is how long a follower waits for the leader's status before it gives its own.
	forwardTimeout = 300 * time.Millisecond
	forwardedQuery = "forwarded"
)

func (s *service) registerRoutes() {
	handle := s.environment.Handle
	handle("GET "+control.StatusPath, auth.Reader, s.serveStatus)
	handle("GET "+control.TagsPath, auth.Reader, s.serveTags)
	handle("GET "+control.CommittedViewPath, auth.Node, s.serveCommittedView)
	handle("POST "+control.PutTagPath, auth.Writer, s.newTagChangeHandler(s.machine.PutTag))
	handle("POST "+control.DeleteTagPath, auth.Writer, s.newTagChangeHandler(s.machine.DeleteTag))
	handle("POST "+control.PutImportTagPath, auth.Writer, s.newRequestHandler(s.machine.PutImportTag))
	handle("POST "+control.AddNodesPath, auth.Admin, s.newViewHandler(s.machine.AddNodes))
	handle("POST "+control.RemoveNodePath, auth.Admin, s.newViewHandler(s.machine.RemoveNode))
	handle("POST "+control.RevokeTokenPath, auth.Admin, s.newViewHandler(s.revokeToken))
	handle("POST "+control.OverrideGatePath, auth.Admin, s.serveOverrideGate)
}

// waitForCompletion calls start under the mutex, and waits for it to call done.
func (s *service) waitForCompletion(ctx context.Context, start func(done func(error))) error {
	result := make(chan error, 1)
	if !s.stepMachine(func(time.Duration) { start(func(err error) { result <- err }) }) {
		return errStopped
	}
	select {
	case err := <-result:
		if errors.Is(err, consensus.ErrNotLeader) {
			return apierror.New(apierror.Unavailable, "%s is not the sequencer leader; if there is none, `cutlog status` says why", s.environment.Self.Name)
		}
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// readLinearizably calls read, under the mutex, on a state that reflects every earlier commit.
func (s *service) readLinearizably(ctx context.Context, read func(*state) error) error {
	return s.waitForCompletion(ctx, func(done func(error)) {
		s.machine.node.ReadIndex(func(err error) {
			if err == nil {
				err = read(s.machine.state)
			}
			done(err)
		})
	})
}

func (s *service) serveTags(writer http.ResponseWriter, request *http.Request) error {
	if query := request.URL.Query(); query.Has("name") {
		return s.serveTag(writer, request, query.Get("name"))
	}
	var tags []control.Tag
	err := s.readLinearizably(request.Context(), func(current *state) error {
		tags = make([]control.Tag, 0, len(current.tags))
		for name, position := range current.tags {
			tags = append(tags, control.Tag{Name: name, Position: position})
		}
		return nil
	})
	if err != nil {
		return err
	}
	slices.SortFunc(tags, func(a, b control.Tag) int { return cmp.Compare(a.Name, b.Name) })
	return node.WriteJSON(writer, tags)
}

func (s *service) serveTag(writer http.ResponseWriter, request *http.Request, name string) error {
	if err := control.ValidateTagName(name); err != nil {
		return err
	}
	tag := control.Tag{Name: name}
	err := s.readLinearizably(request.Context(), func(current *state) error {
		var found bool
		if tag.Position, found = current.tags[name]; !found {
			return newTagNotFoundError(name)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return node.WriteJSON(writer, tag)
}

func decodeRequest(writer http.ResponseWriter, request *http.Request) (body control.Request, err error) {
	if err := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxRequestBytes)).Decode(&body); err != nil {
		return body, apierror.New(apierror.InvalidArgument, "the request body is not valid JSON of at most %d bytes: %v", maxRequestBytes, err)
	}
	return body, nil
}

type submitFunc func(request *control.Request, done func(error))

func (s *service) newRequestHandler(submit submitFunc) node.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) error {
		body, err := decodeRequest(writer, request)
		if err != nil {
			return err
		}
		return s.waitForCompletion(request.Context(), func(done func(error)) { submit(&body, done) })
	}
}

// newViewHandler is newRequestHandler, and answers with the resulting view.
func (s *service) newViewHandler(submit submitFunc) node.HandlerFunc {
	handleRequest := s.newRequestHandler(submit)
	return func(writer http.ResponseWriter, request *http.Request) error {
		if err := handleRequest(writer, request); err != nil {
			return err
		}
		view := s.environment.Views.Get()
		s.environment.Logger.Info("changed the cluster view", "route", request.URL.Path, "version", view.Version,
			"token", auth.GetPrincipal(request.Context()).TokenID)
		return node.WriteJSON(writer, view)
	}
}

func (s *service) serveOverrideGate(http.ResponseWriter, *http.Request) error {
	if !s.stepMachine(func(time.Duration) { s.machine.node.OverrideGate() }) {
		return errStopped
	}
	return nil
}

// serveStatus prefers the leader's status, which says the most.
func (s *service) serveStatus(writer http.ResponseWriter, request *http.Request) error {
	self := s.environment.Self
	if current, _ := s.environment.Views.Get().FindNode(self.ID); current.Spare {
		return apierror.New(apierror.Unavailable, "%s is a spare, and does not know the leader", self.Name)
	}
	var leader cluster.NodeID
	s.stepMachine(func(time.Duration) { leader = s.machine.leadership.Leader })
	if leader != 0 && leader != self.ID && !request.URL.Query().Has(forwardedQuery) {
		if body, err := s.fetchStatus(request.Context(), leader); err == nil {
			return node.WriteJSON(writer, body)
		}
	}
	var status *cluster.Status
	if !s.stepMachine(func(time.Duration) { status = s.machine.GetStatus() }) {
		return errStopped
	}
	return node.WriteJSON(writer, status)
}

func (s *service) fetchStatus(ctx context.Context, leader cluster.NodeID) (json.RawMessage, error) {
	ctx, cancel := context.WithTimeout(ctx, forwardTimeout)
	defer cancel()
	response, err := s.environment.Dialer.Do(ctx, leader, transport.Request{Method: http.MethodGet, Path: control.StatusPath + "?" + forwardedQuery})
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}
