package sequencing

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
	"github.com/civet-labs/cutlog/internal/testutil/buckettest"
)

func TestShardIsNotRetiredWhileTheArchiveLacksObjects(t *testing.T) {
	for name, lostPrefix := range map[string]string{"all objects": "", "packs": "packs/"} {
		t.Run(name, func(t *testing.T) {
			view := makeView(2)
			view.ArchiveURL = testArchiveURL
			h := bootstrapHarness(t, view, state.MakeInitialRows(view), archiveHarness{bucket: new(buckettest.Memory)})
			h.addIndexers(2, 2)
			h.pollBackup(0)
			h.waitForCheckpoint()
			h.advanceTime(h.replaceAfter)

			for key := range h.bucket.GetObjects() {
				if strings.HasPrefix(key, lostPrefix) {
					require.NoError(t, h.bucket.Delete(t.Context(), key))
				}
			}
			h.failRequests(buckettest.Create, "packs/") // prevents a rebuild
			h.stopNode(serverC)
			h.advanceTime(4 * h.replaceAfter)
			require.Len(t, h.views.Get().Shards, 2)

			h.bucket.SetFaults(nil)
			_, err := callLeader(h, (*Machine).PollRebuild, protocol.ProgressRequest{})
			require.NoError(t, err)
			h.waitUntil("the shard is retired", func() bool { return len(h.views.Get().Shards) == 1 })
			h.listObjectKeys(h.readMarker())
		})
	}
}
