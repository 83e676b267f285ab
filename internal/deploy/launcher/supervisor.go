package launcher

import (
	"context"
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/retry"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/server/node"
)

const (
	viewPollInterval = 2 * time.Second
	minRestartDelay  = 100 * time.Millisecond
	maxRestartDelay  = 10 * time.Second
)

// Supervise runs every node of a host until ctx ends. It restarts nodes that
// die, and starts those that `cutlog node add` later places on the host.
func Supervise(ctx context.Context, host string, options NodeOptions, dialer *transport.Dialer, logger *slog.Logger) {
	var group sync.WaitGroup
	defer group.Wait()
	node.RestoreViews(options.DataDirectory, dialer.Views)
	group.Go(func() {
		node.RunPeriodically(ctx, viewPollInterval, func() {
			if poll := dialer.PollViews(ctx); len(poll.Responders) == 0 && ctx.Err() == nil {
				logger.Warn("cannot fetch the cluster view", "error", poll.Err)
			}
		})
	})
	started := map[cluster.NodeID]bool{}
	dialer.Views.Follow(ctx, func(view *cluster.View) {
		for _, member := range view.Nodes {
			if member.Host == host && !member.Removed && !started[member.ID] {
				started[member.ID] = true
				group.Go(func() { superviseNode(ctx, member.Name, options, logger.With("node", member.Name)) })
			}
		}
		if len(started) == 0 {
			logger.Warn("no node is placed on this host yet", "host", host, "view_version", view.Version)
		}
	})
}

func superviseNode(ctx context.Context, name string, options NodeOptions, logger *slog.Logger) {
	for delays := retry.NewBackoff(minRestartDelay, maxRestartDelay); ; {
		startTime := time.Now()
		exitCode, err := runNode(ctx, name, options)
		if ctx.Err() != nil {
			return
		}
		if exitCode == ExitRemoved {
			logger.Info("node was removed; its data directory can be deleted", "data_directory", options.getNodeDirectory(name))
			return
		}
		if time.Since(startTime) > maxRestartDelay {
			delays.Reset()
		}
		delay := min(delays.NextBackOff(), maxRestartDelay)
		logger.Error("node exited; restarting it", "exit_code", exitCode, "error", err, "delay", delay)
		if !retry.Sleep(ctx, delay) {
			return
		}
	}
}

func runNode(ctx context.Context, name string, options NodeOptions) (exitCode int, err error) {
	command, err := options.buildCommand(name)
	if err != nil {
		return -1, err
	}
	child, err := startChild(ctx, command, os.Stderr)
	if err != nil {
		return -1, err
	}
	err = child.Wait()
	return child.ProcessState.ExitCode(), err
}
