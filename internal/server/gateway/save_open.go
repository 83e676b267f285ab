package gateway

import (
	"cmp"
	"context"
	"net/http"
	"strconv"

	"github.com/civet-labs/cutlog/internal/access/save"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/server/node"
)

const previousEpochParameter = "previous_epoch"

func (s *saveService) serveEpoch(writer http.ResponseWriter, request *http.Request) error {
	_, timeout, err := parseSaveQuery(request, nil)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(request.Context(), timeout)
	defer cancel()
	epoch, err := s.saver.GetEpoch(ctx, request.PathValue("agent"))
	if err != nil {
		return err
	}
	return node.WriteJSON(writer, struct {
		Epoch uint64 `json:"epoch"`
	}{epoch})
}

func (s *saveService) serveOpen(writer http.ResponseWriter, request *http.Request) error {
	name := request.PathValue("agent")
	if err := auth.GetPrincipal(request.Context()).CheckWrite(name); err != nil {
		return err
	}
	node.SetCaller(request, name)
	query, timeout, err := parseSaveQuery(request, []string{previousEpochParameter})
	if err = cmp.Or(err, node.RefuseBody(request)); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(request.Context(), timeout)
	defer cancel()
	var agent *save.Agent
	if query.Has(previousEpochParameter) {
		agent, err = s.openAgentAfter(ctx, name, query.Get(previousEpochParameter))
	} else {
		agent, err = s.saver.Open(ctx, name)
	}
	if err != nil {
		return err
	}
	return node.WriteJSON(writer, struct {
		Epoch        uint64 `json:"epoch"`
		NextSequence uint64 `json:"next_sequence"`
	}{agent.Epoch(), agent.NextSequence()})
}

func (s *saveService) openAgentAfter(ctx context.Context, name, previousEpochText string) (*save.Agent, error) {
	previousEpoch, err := strconv.ParseUint(previousEpochText, 10, 64)
	if err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "%s is %.32q, expected an integer from 0",
			previousEpochParameter, previousEpochText)
	}
	return s.saver.OpenAfter(ctx, name, previousEpoch)
}
