package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/rpc/retry"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

// forceRemoval repeats its request while the other log servers read the shard's records, which takes
// longer with the shard's size. It prints their progress, and fails after timeout without any.
func forceRemoval(
	command *cobra.Command, sequencers *control.Client, name string, acceptsLoss bool, timeout time.Duration,
) (view *cluster.View, err error) {
	ctx, cancel := context.WithCancel(command.Context())
	defer cancel()
	stallTimer := time.AfterFunc(timeout, cancel)
	defer stallTimer.Stop()
	done := make(chan struct{})
	go func() {
		defer close(done)
		for { // a long request expires after many tag changes, and repeating a removal is harmless
			view, err = sequencers.ForceRemoveNode(ctx, name, acceptsLoss)
			if err == nil || !transport.IsRetryable(err) || !retry.Sleep(ctx, drainPollInterval) {
				return
			}
		}
	}()
	progress := drainProgress{seenTexts: map[string]bool{}}
	for waitsFor := ""; ; {
		select {
		case <-done:
			if err != nil && ctx.Err() != nil && command.Context().Err() == nil {
				return nil, apierror.New(apierror.Unavailable, "the removal of %s made no progress for %s: %s",
					name, timeout, cmp.Or(waitsFor, apierror.From(err).Message))
			}
			return view, err
		case <-time.After(min(drainProgressInterval, timeout/4)):
		}
		status, statusError := sequencers.GetStatus(ctx)
		if statusError != nil {
			continue
		}
		index := slices.IndexFunc(status.Nodes, func(node cluster.NodeStatus) bool { return node.Name == name })
		if waitsFor = ""; index < 0 || status.Nodes[index].WaitsFor == "" {
			continue
		}
		if waitsFor = "it waits for " + status.Nodes[index].WaitsFor; progress.recordWait(waitsFor) {
			stallTimer.Reset(timeout)
			command.PrintErrf("%s is not removed yet: %s\n", name, waitsFor)
		}
	}
}

// markNodeStopped records --assume-stopped for a node that has been removed, so that `token revoke` does not ask again.
func markNodeStopped(command *cobra.Command, sequencers *control.Client, node cluster.Node) error {
	ctx, cancel := context.WithTimeout(command.Context(), adminRequestTimeout)
	defer cancel()
	if err := sequencers.MarkNodesStopped(ctx, []cluster.Node{node}); err != nil {
		return fmt.Errorf("%s is removed, but not recorded as stopped; repeat this command: %w", node.Name, err)
	}
	return nil
}
