package launcher

import (
	"context"
	"crypto/tls"
	"log/slog"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/round"
	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

const (
	// finalCheckpointTimeout leaves the nodes half of the 10 s after which a container is killed.
	finalCheckpointTimeout = 5 * time.Second
	// finalLeaderTimeout is short because the last hosts of a stopping cluster have no leader.
	finalLeaderTimeout = time.Second
	// After earlyFlushDelay without the last saves' positions, the saves that have one are archived meanwhile.
	earlyFlushDelay = 500 * time.Millisecond
	// peerPollDelay lets the hosts that stop at the same time learn of the checkpoint, while the cluster still has a leader.
	peerPollDelay = 3 * round.RenewInterval
)

// writeFinalCheckpoint precedes a stop of nodes, whose disks may be discarded next. It logs a failure.
func writeFinalCheckpoint(views *cluster.ViewHolder, tlsConfig *tls.Config, logger *slog.Logger) (isWritten bool) {
	if views.Get().ArchiveURL == "" {
		return false
	}
	dialer := transport.NewDialer(views, 0, tlsConfig)
	defer dialer.Close()
	ctx, cancel := context.WithTimeout(context.Background(), finalCheckpointTimeout)
	defer cancel()
	leaderTimer := time.AfterFunc(finalLeaderTimeout, cancel)
	defer leaderTimer.Stop()
	client, observe := control.NewClient(dialer), func(string) { leaderTimer.Stop() }
	// The result of this flush does not matter: a warning or another flush follows.
	earlyFlush := time.AfterFunc(earlyFlushDelay, func() { _ = client.FlushToArchive(ctx, nil) })
	err := client.WaitForCuts(ctx, observe)
	if earlyFlush.Stop(); err == nil {
		err = client.FlushToArchive(ctx, observe)
	}
	if err != nil {
		logger.Warn("the archive may lack the last saves, so keep the data directories until `cutlog backup` has succeeded", "cause", err)
	}
	return err == nil
}
