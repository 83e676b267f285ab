package failover

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/access/reader"
	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// To the follower and its host, killed nodes look like nodes that keep publishing behind a partition.
func TestKnownIssueGoFollowerOnAnIsolatedHostIgnoresItsTimeout(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--sequencers", "1")
	config := c.GetConfig()
	config.StreamTimeout = reader.DefaultPublishTimeout
	store, err := client.Dial(testcluster.NewContext(t), config)
	require.NoError(t, err)
	defer store.Close()
	c.GetNode("sequencer-1").Kill()
	c.GetNode("indexer-2").Kill()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	time.AfterFunc(3*config.StreamTimeout, cancel)
	for _, err = range store.FollowHistory(ctx, client.HistoryFilter{From: 1}) {
		if err != nil {
			break
		}
	}
	knownissue.ExpectFailure(t, ctx.Err() == nil, "the follow fails after its StreamTimeout", err)
}
