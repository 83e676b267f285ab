package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/retry"
)

// maxOutageCheckInterval bounds the time between two status requests of runUntilOutage.
const maxOutageCheckInterval = time.Second

// runUntilOutage runs a command that can be repeated, and cancels it once the cluster has been unable to serve
// it for the timeout. A deadline would instead end large transfers, which take any time on a slow link.
// Reads have their own timeout, so this bounds the saves.
// Calling markProgress restarts the timeout, so that a command which does not need the failed nodes goes on.
func (f *storeFlags) runUntilOutage(store *client.Client, run func(ctx context.Context, markProgress func()) error) error {
	var hasProgress atomic.Bool
	ctx, cancel := context.WithCancelCause(f.command.Context())
	defer cancel(nil)
	go func() { cancel(waitForOutage(ctx, store, f.timeout, &hasProgress)) }()
	err := run(ctx, func() { hasProgress.Store(true) })
	if outage := context.Cause(ctx); err != nil && errors.Is(outage, client.ErrUnavailable) {
		err = outage
	}
	if errors.Is(err, client.ErrUnavailable) {
		return fmt.Errorf("%w; a part of the command may have taken effect, so run it again", err)
	}
	return err
}

// waitForOutage returns nil if ctx ends first.
func waitForOutage(ctx context.Context, store *client.Client, timeout time.Duration, hasProgress *atomic.Bool) error {
	deadline := time.Now().Add(timeout)
	for retry.Sleep(ctx, min(timeout/4, maxOutageCheckInterval)) {
		statusContext, cancel := context.WithTimeout(ctx, timeout)
		status, err := store.GetStatus(statusContext)
		cancel()
		if err == nil && !isServing(status) {
			err = errors.New(strings.Join(status.Problems, "; "))
		}
		if hasProgress.Swap(false) || err == nil {
			deadline = time.Now().Add(timeout)
		} else if time.Now().After(deadline) {
			return apierror.New(apierror.Unavailable, "the cluster was unavailable for --timeout %s: %v", timeout, err)
		}
	}
	return nil
}

// isServing reports whether the cluster has a leader, a resolver, a majority of each shard and a member of each group.
func isServing(status *client.ClusterStatus) bool {
	var hasLeader, hasResolverNode, hasHealthyResolver bool
	isHealthy, shardMargins := map[string]bool{}, map[cluster.ShardID]int{}
	for _, node := range status.Nodes {
		isHealthy[node.Name], hasLeader = node.Healthy, hasLeader || node.Leader
		switch {
		case node.Removed:
		case node.Role == cluster.Resolver:
			hasResolverNode, hasHealthyResolver = true, hasHealthyResolver || node.Healthy
		case node.Shard != 0 && node.Healthy && !node.DiskFull:
			shardMargins[node.Shard]++
		case node.Shard != 0:
			shardMargins[node.Shard]--
		}
	}
	for _, margin := range shardMargins {
		if margin <= 0 {
			return false
		}
	}
	return hasLeader && hasResolverNode == hasHealthyResolver && !slices.ContainsFunc(status.Groups, func(group cluster.GroupStatus) bool {
		return group.SlotCount > 0 && !slices.ContainsFunc(group.Members, func(name string) bool { return isHealthy[name] })
	})
}
