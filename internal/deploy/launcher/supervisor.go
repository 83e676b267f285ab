package launcher

import (
	"context"
	"crypto/tls"
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/civet-labs/cutlog/internal/deploy/clusterfile"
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
func Supervise(ctx context.Context, host string, options NodeOptions, file *clusterfile.File, tlsConfig *tls.Config, logger *slog.Logger) {
	var group sync.WaitGroup
	defer group.Wait()
	nodeContext, stopNodes := context.WithCancel(context.WithoutCancel(ctx))
	defer stopNodes()
	var running sync.Map // a set of node names
	recordView := func(view *cluster.View) {
		if err := recordMembership(options.ClusterFile, file, view); err != nil {
			logger.Warn("cannot record the membership beside the cluster file", "error", err)
		}
	}
	startNodes := func(view *cluster.View) {
		recordView(view)
		nodeCount := 0
		for _, member := range view.Nodes {
			if !cluster.IsSameHost(member.Host, host) || !view.ShouldRun(member) {
				continue
			}
			nodeCount++
			if _, isRunning := running.LoadOrStore(member.Name, nil); !isRunning {
				group.Go(func() {
					defer running.Delete(member.Name)
					superviseNode(nodeContext, member.Name, options, logger.With("node", member.Name))
				})
			}
		}
		if nodeCount == 0 {
			logger.Warn("no node is placed on this host yet", "host", host, "view_version", view.Version)
		}
	}
	views := cluster.NewNodeViewHolder(file.GetView())
	node.RestoreViews(options.DataDirectory, views)
	for {
		successor := followHistory(ctx, views, file.GetView(), ListRecordedMembers(options.ClusterFile, file), tlsConfig, logger, startNodes)
		if successor == nil {
			node.RestoreViews(options.DataDirectory, views) // the nodes may have a view that is newer than the last poll
			recordView(views.Get())
			if writeFinalCheckpoint(views, tlsConfig, logger) {
				time.Sleep(peerPollDelay)
			}
			return
		}
		views = cluster.NewNodeViewHolder(file.GetView())
		views.Update(successor)
	}
}

// followHistory passes the views of one history to observe. It returns a view of the history that replaces it, or nil when ctx ends.
func followHistory(
	ctx context.Context, views *cluster.ViewHolder, clusterFile, recorded *cluster.View, tlsConfig *tls.Config, logger *slog.Logger,
	observe func(*cluster.View),
) (successor *cluster.View) {
	dialer := transport.NewDialer(views, 0, tlsConfig)
	defer dialer.Close()
	var follower sync.WaitGroup
	defer follower.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	follower.Go(func() { views.Follow(ctx, observe) })
	for ctx.Err() == nil {
		poll := dialer.PollViews(ctx)
		if views.Get().Version == 0 && recorded != nil {
			poll = dialer.PollMembers(ctx, recorded)
		}
		if len(poll.ForeignNodes) > 0 {
			if successor = node.FindSuccessorHistory(ctx, clusterFile, views.Get(), tlsConfig); successor != nil {
				break
			}
		}
		if len(poll.Responders) == 0 && ctx.Err() == nil {
			logger.Warn("cannot fetch the cluster view", "error", poll.Err)
		}
		retry.Sleep(ctx, viewPollInterval)
	}
	return successor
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
