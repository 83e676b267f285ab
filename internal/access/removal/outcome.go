package removal

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/round"
	"github.com/civet-labs/cutlog/internal/rpc/retry"
)

// downNodeTimeout lets a node that restarts, or is merely slow, return before a purge fails.
const downNodeTimeout = 10 * time.Second

// Outcome is what the results of all removals have in common.
type Outcome struct {
	// IsDryRun means that nothing was removed.
	IsDryRun bool `json:"dry_run"`
	// DownNodes may still hold the content. Each removes it after its next start.
	DownNodes []string `json:"down_nodes,omitempty"`
	// RemovedNodes have left the cluster, so their disks keep the content until someone erases them.
	RemovedNodes []string `json:"removed_nodes,omitempty"`
}

// UnconfirmedError means that the content is gone from the archive and from all nodes but Names, which are not known to be stopped.
type UnconfirmedError struct{ Names []string }

func (e *UnconfirmedError) Error() string { return e.Unwrap().Error() }

// Unwrap returns the error's form in the API.
func (e *UnconfirmedError) Unwrap() error {
	return apierror.New(apierror.Unavailable, "these nodes have not confirmed the removal, and may serve the content if they run: %s; "+
		"reconnect them, or make sure that they are stopped and name them as such", strings.Join(e.Names, ", "))
}

// checkStoppedNames fails unless each of names is a current or removed node.
func (r *Remover) checkStoppedNames(names []string) error {
	for _, name := range names {
		if _, found := r.Sequencers.GetView().FindNodeByName(name); !found {
			return apierror.New(apierror.InvalidArgument, "%.64q is assumed to be stopped, but the cluster has never had such a node", name)
		}
	}
	return nil
}

// waitForOutcome also returns the nodes that may run with the content.
func (r *Remover) waitForOutcome(ctx context.Context, generation uint64) (outcome Outcome, unconfirmedNames []string, _ error) {
	nodes, err := r.Sequencers.WaitForCollection(ctx, generation, r.ObserveWait)
	if err == nil && len(nodes) > 0 {
		err = r.Sequencers.FetchView(ctx)
	}
	for _, node := range nodes {
		if node.Removed {
			outcome.RemovedNodes = append(outcome.RemovedNodes, node.Name)
		} else {
			outcome.DownNodes = append(outcome.DownNodes, node.Name)
		}
		if !r.Sequencers.GetView().IsStopped(node.ID) {
			unconfirmedNames = append(unconfirmedNames, node.Name)
		}
	}
	return outcome, unconfirmedNames, err
}

// waitForPurge is waitForOutcome, but returns an *UnconfirmedError unless every node with the content is stopped, or in stoppedNames.
func (r *Remover) waitForPurge(ctx context.Context, generation uint64, stoppedNames []string) (Outcome, error) {
	var unconfirmed *UnconfirmedError
	for deadline := (time.Time{}); ; {
		outcome, names, err := r.waitForOutcome(ctx, generation)
		names = slices.DeleteFunc(names, func(name string) bool { return slices.Contains(stoppedNames, name) })
		switch {
		case err != nil && ctx.Err() != nil && unconfirmed != nil:
			return outcome, unconfirmed
		case err != nil || len(names) == 0:
			return outcome, err
		case unconfirmed == nil || !slices.Equal(names, unconfirmed.Names):
			unconfirmed, deadline = &UnconfirmedError{names}, time.Now().Add(downNodeTimeout)
		case time.Now().After(deadline):
			return outcome, unconfirmed
		}
		if r.ObserveWait != nil {
			r.ObserveWait("a heartbeat from " + strings.Join(names, ", "))
		}
		retry.Sleep(ctx, round.RenewInterval)
	}
}
