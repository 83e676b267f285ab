package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/disk"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

// failureReportTimeout covers the polls of dialCurrentHistory with a silent member, and the report.
const failureReportTimeout = 3 * time.Second

// dialCurrentHistory returns a dialer with the view of a majority of the running voters, if they respond. known gives only addresses.
func dialCurrentHistory(ctx context.Context, clusterFile, known *cluster.View, tlsConfig *tls.Config) *transport.Dialer {
	dialer := transport.NewDialer(cluster.NewNodeViewHolder(clusterFile), 0, tlsConfig)
	if dialer.PollMembers(ctx, known); dialer.Views.Get().HistoryID == "" && known.Version > 0 {
		dialer.PollViews(ctx)
	}
	return dialer
}

// FindSuccessorHistory returns the cluster's view if the cluster was bootstrapped or restored after known, and otherwise nil.
func FindSuccessorHistory(ctx context.Context, clusterFile, known *cluster.View, tlsConfig *tls.Config) *cluster.View {
	dialer := dialCurrentHistory(ctx, clusterFile, known, tlsConfig)
	defer dialer.Close()
	if view := dialer.Views.Get(); view.HistoryID != "" && known.HistoryID != "" && view.HistoryID != known.HistoryID {
		return view
	}
	return nil
}

// startError is a failure before the node served.
type startError struct{ error }

func (e startError) Unwrap() error { return e.error }

// reportExit reports a failed start or a damaged disk, and returns err with the remedy for the latter.
// Other errors are not reported, because that would delay the restart.
func reportExit(ctx context.Context, options Options, err error) error {
	isDamaged := disk.IsDamageError(err)
	if isDamaged {
		err = fmt.Errorf("its disk is damaged; if this repeats, repair or replace its file system, or rename %s "+
			"so that the node rebuilds its data from its peers: %w", options.DataDirectory, err)
	}
	if _, isStartError := errors.AsType[startError](err); isDamaged || isStartError && !errors.Is(err, ErrRemoved) {
		reportFailure(ctx, options, err.Error())
	}
	return err
}

// reportFailure tells the sequencers why the node sends no heartbeats. It ignores errors, because the node's log has the cause too.
func reportFailure(ctx context.Context, options Options, cause string) {
	ctx, cancel := context.WithTimeout(ctx, failureReportTimeout)
	defer cancel()
	known := cluster.NewNodeViewHolder(options.ClusterFile)
	RestoreViews(filepath.Dir(filepath.Clean(options.DataDirectory)), known)
	dialer := dialCurrentHistory(ctx, options.ClusterFile, known.Get(), options.Credentials.NewNodeTLS())
	defer dialer.Close()
	report := &protocol.FailureReport{Name: options.Name, Cause: cause}
	var calls sync.WaitGroup
	for _, sequencer := range dialer.Views.Get().ListNodes(cluster.Sequencer) {
		calls.Go(func() { _, _ = transport.CallNode(ctx, dialer, sequencer, protocol.ReportFailure, report) })
	}
	calls.Wait()
}

// reportSupersededHistory repeats the report, because a sequencer keeps it only in memory.
func (p *process) reportSupersededHistory(ctx context.Context) {
	p.RunAtControlStride(ctx, viewPollInterval, func() {
		if p.isSuperseded.Load() {
			reportFailure(ctx, p.options, p.describeSupersededHistory())
		}
	})
}

// isRemovalSuperseded reports whether saved says that the node was removed, from a history that the cluster has since discarded.
func (p *process) isRemovalSuperseded(ctx context.Context, saved *savedState) bool {
	if self, _ := saved.View.FindNode(saved.Node); !self.Removed {
		return false
	}
	successor := FindSuccessorHistory(ctx, p.options.ClusterFile, &saved.View, p.tlsConfig)
	if successor == nil {
		return false
	}
	self, found := successor.FindNodeByName(p.options.Name)
	return found && !self.Removed
}
