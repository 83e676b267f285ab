package sequencing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

func TestLaterCommitsStopARestoreOnlyIfANodeInPlaceReportsThem(t *testing.T) {
	for name, test := range map[string]struct {
		witnessOrigin, otherOrigin protocol.DirectoryOrigin
		expectsRestore             bool
	}{
		"empty node among copies":         {protocol.OriginEmpty, protocol.OriginCopy, true},
		"node in place among copies":      {protocol.OriginInPlace, protocol.OriginCopy, false},
		"empty node among nodes in place": {protocol.OriginEmpty, protocol.OriginInPlace, false},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 1)
			h.requestCut(h.openAgent("a").ID, 2)
			h.restartWithOrigin(func(node cluster.Node) protocol.DirectoryOrigin {
				if node.ID == indexerID {
					return test.witnessOrigin
				}
				return test.otherOrigin
			})
			h.heartbeats[indexerID].Health.Position = 3
			if test.expectsRestore {
				restored := h.runSurvey(2)
				require.NotNil(t, restored, h.getTakeoverWait())
				require.EqualValues(t, 2, restored.LastPosition)
				return
			}
			h.advanceTime(10 * time.Second)
			require.Contains(t, h.getTakeoverWait(), "the sequencers have lost commits: they end at position 2, and indexer-1 has seen position 3")
		})
	}
}
