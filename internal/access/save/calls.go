package save

import (
	"cmp"
	"context"

	"github.com/civet-labs/cutlog/internal/access/save/coordinator"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// The calls that need no Agent.

// Target names a change, and the receipt that a call waits for.
type Target struct {
	Agent           string
	Sequence        uint64
	WaitsForOutcome bool
	// QueriedEpoch, if not 0, restricts GetReceipt to a change of that epoch.
	QueriedEpoch uint64
	// IsBacklogged means that other requests wait at this gateway.
	IsBacklogged bool
	// Scope is that of the token with which a save arrived.
	Scope protocol.Scope
}

func (t Target) newCall(kind coordinator.Kind, epoch uint64) coordinator.Call {
	return coordinator.Call{
		Kind: kind, Agent: t.Agent, Epoch: epoch, Sequence: t.Sequence, WaitsForOutcome: t.WaitsForOutcome, IsBacklogged: t.IsBacklogged,
	}
}

func (t Target) getLastStage() stage {
	if t.WaitsForOutcome {
		return stagePublished
	}
	return stageDurable
}

func validateSequence(sequence uint64) error {
	if sequence == 0 {
		return apierror.New(apierror.InvalidArgument, "sequence is 0, but sequences start at 1")
	}
	return nil
}

// GetEpoch returns the current epoch of an agent, or 0 if it was never opened. The read is linearizable.
func (s *Saver) GetEpoch(ctx context.Context, agent string) (uint64, error) {
	if err := change.ValidateAgentName(agent); err != nil {
		return 0, err
	}
	query := s.newPending(coordinator.Call{Kind: coordinator.GetEpoch, Agent: agent})
	_, err := query.runCall(ctx, stageAccepted)
	return query.call.Epoch, err
}

// GetReceipt returns the receipt of a change, or NotFound if it is not durable.
// With an error, the receipt has StatusDurable if the change is known to be durable.
func (s *Saver) GetReceipt(ctx context.Context, target Target) (change.Receipt, error) {
	if err := cmp.Or(change.ValidateAgentName(target.Agent), validateSequence(target.Sequence)); err != nil {
		return change.Receipt{}, err
	}
	return s.newPending(target.newCall(coordinator.GetReceipt, target.QueriedEpoch)).runCall(ctx, target.getLastStage())
}

// EncodeSave returns the argument of RouteSave. It keeps no reference to request. The caller has validated target.
func (s *Saver) EncodeSave(target Target, epoch uint64, request *Request) (*Pending, error) {
	pending := s.newPending(target.newCall(coordinator.Route, epoch))
	defer request.releaseBases(s.config.Cache)
	return pending, pending.encodeRequest(request, target.Scope)
}

// RouteSave saves a change on a gateway, through whichever writer has the agent's epoch.
// The results are as for GetReceipt. onDurable, which may be nil, runs before the wait for the outcome.
func (s *Saver) RouteSave(ctx context.Context, pending *Pending, onDurable func()) (change.Receipt, error) {
	lastStage := Target{WaitsForOutcome: pending.call.WaitsForOutcome}.getLastStage()
	if onDurable == nil {
		return pending.runCall(ctx, lastStage)
	}
	if receipt, err := pending.runCall(ctx, stageDurable); err != nil {
		return receipt, err
	}
	onDurable()
	return pending.waitOrCancel(ctx, lastStage)
}
