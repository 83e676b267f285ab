package retention

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// A restarted node polls for its view. It purges its tables and caches by generations that the public JSON omits.
func TestPolledViewHasTheGenerationsOfARedaction(t *testing.T) {
	f := startFixture(t)
	stale := f.Connect("").Views.Get()
	f.putFile("key", []byte("secret\n"), 0)
	f.putFile("key", []byte("clean\n"), 1)
	f.runCommand(0, "redact key --from 1 --to 1 --force")

	dialer := transport.NewDialer(cluster.NewNodeViewHolder(stale), 0, nil)
	defer dialer.Close()
	testcluster.WaitUntil(t, func() error {
		if poll := dialer.PollViews(f.ctx); dialer.Views.Get().Retention.Generation == 0 {
			return fmt.Errorf("no polled view has the redaction: %w", poll.Err)
		}
		return nil
	})
	retention := dialer.Views.Get().Retention
	require.Equal(t, uint64(1), retention.PurgeGeneration)
	require.Equal(t, cluster.Redactions{{Path: "key", From: 1, Through: 1, Generation: 1, Head: 2}}, retention.Redactions)
}
