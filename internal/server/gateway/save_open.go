package gateway

import (
	"context"
	"net/http"
	"strconv"

	"github.com/civet-labs/cutlog/internal/access/saver"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/server/node"
)

const previousEpochParameter = "previous_epoch"

func (s *saveService) serveEpoch(writer http.ResponseWriter, request *http.Request) error {
	name := request.PathValue("agent")
	if err := change.ValidateAgentName(name); err != nil {
		return err
	}
	_, timeout, err := parseSaveQuery(request, nil)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(request.Context(), timeout)
	defer cancel()
	owner, err := s.control.GetOwner(ctx, name)
	if err != nil {
		return apierror.New(apierror.Unavailable, "agent %s: no sequencer leader named its epoch: %s", name, apierror.From(err).Message)
	}
	return node.WriteJSON(writer, struct {
		Epoch uint64 `json:"epoch"`
	}{owner.Epoch})
}

func (s *saveService) serveOpen(writer http.ResponseWriter, request *http.Request) error {
	name := request.PathValue("agent")
	if err := auth.GetPrincipal(request.Context()).CheckWrite(name); err != nil {
		return err
	}
	query, timeout, err := parseSaveQuery(request, []string{previousEpochParameter})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(request.Context(), timeout)
	defer cancel()
	var agent *saver.Agent
	if query.Has(previousEpochParameter) {
		agent, err = s.openAgentAfter(ctx, name, query.Get(previousEpochParameter))
	} else {
		agent, err = s.openAgent(ctx, name)
	}
	if err != nil {
		return err
	}
	return node.WriteJSON(writer, struct {
		Epoch        uint64 `json:"epoch"`
		NextSequence uint64 `json:"next_sequence"`
	}{agent.Epoch(), agent.NextSequence()})
}

func (s *saveService) openAgent(ctx context.Context, name string) (*saver.Agent, error) {
	return s.trackWriter(s.saver.Open(ctx, name))
}

func (s *saveService) openAgentAfter(ctx context.Context, name, previousEpochText string) (*saver.Agent, error) {
	previousEpoch, err := strconv.ParseUint(previousEpochText, 10, 64)
	if err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "%s is %.32q, expected an integer from 0", previousEpochParameter, previousEpochText)
	}
	return s.trackWriter(s.saver.OpenAfter(ctx, name, previousEpoch))
}

// trackWriter passes on the result of an open or a takeover, and makes its writer subject to eviction.
func (s *saveService) trackWriter(agent *saver.Agent, err error) (*saver.Agent, error) {
	if err == nil {
		s.writers.Add(agent.Name(), struct{}{})
	}
	return agent, err
}
