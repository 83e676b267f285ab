package sequencing

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
)

func (h *harness) setMaxAge(seconds uint64) {
	_, err := callLeader(h, (*Machine).SetMaxAge, protocol.MaxAgeRequest{Seconds: seconds})
	require.NoError(h.t, err)
}

func (h *harness) getRetention() cluster.Retention { return h.waitForLeader().env.State.View.Retention }

func TestMaxAgeCollectsInStepsAcrossLeaders(t *testing.T) {
	const maxAgeSeconds, lastSecond = 20, 100
	h := newArchiveHarness(t, 1, controller.Limits{})
	h.setMaxAge(maxAgeSeconds)
	publishedAt := map[uint64]time.Duration{}
	for position := uint64(1); position <= lastSecond; position++ {
		h.requestCut(1, position)
		publishedAt[position] = h.now
		if h.advanceTime(time.Second); position%30 == 0 {
			h.restartLeader()
		}
		if oldest := h.getRetention().Oldest; oldest != 0 {
			require.GreaterOrEqual(t, h.now-publishedAt[oldest], maxAgeSeconds*time.Second)
		}
	}
	retention := h.getRetention()
	require.Greater(t, retention.Oldest, uint64(lastSecond-2*maxAgeSeconds))
	require.LessOrEqual(t, retention.Generation, uint64(4*lastSecond/maxAgeSeconds))
	require.Zero(t, retention.PurgeGeneration)

	h.setMaxAge(0)
	h.advanceTime(time.Minute)
	require.Equal(t, retention.Oldest, h.getRetention().Oldest)
}

func TestAgeCountsFromBeforeTheMaxAgeIsSet(t *testing.T) {
	h := newArchiveHarness(t, 1, controller.Limits{})
	h.requestCut(1, 10)
	h.advanceTime(3 * time.Minute)
	h.requestCut(1, 20)
	require.Zero(t, h.getRetention())
	h.setMaxAge(60)
	h.advanceTime(time.Second)
	require.EqualValues(t, 10, h.getRetention().Oldest)
}

func TestOnlyTheNewestImportOfEachRepositoryIsRetained(t *testing.T) {
	h := newArchiveHarness(t, 1, controller.Limits{})
	h.requestCut(1, 20)
	formatCommit := func(digit string) string { return strings.Repeat(digit, 40) }
	for name, position := range map[string]uint64{
		"git-" + formatCommit("1"): 2, "git-" + formatCommit("2") + "-started": 3, "git-" + formatCommit("2"): 4,
		"git-" + formatCommit("3") + "-mixed": 6, protocol.FormatRootTagName(formatCommit("3"), formatCommit("a")): 0,
		"git-" + formatCommit("4") + "-mixed": 8, protocol.FormatRootTagName(formatCommit("4"), formatCommit("a")): 0,
		"git-" + formatCommit("5") + "-started": 9, "import-directory-0123456789abcdef": 10,
	} {
		require.NoError(t, h.submit((*Machine).PutImportTag, protocol.ControlRequest{Name: name, Position: position}))
	}
	require.NoError(t, h.submit((*Machine).PutTag, protocol.ControlRequest{Name: "user", Position: 11}))

	_, err := callLeader(h, (*Machine).StartCollection, protocol.CollectionRequest{Before: 15})
	require.ErrorContains(t, err, "expected at most 9, because an unfinished import")
	unfinished := protocol.ImportRecord{Commit: formatCommit("5"), State: protocol.ImportStarted, Position: 9}
	require.NoError(t, h.submit((*Machine).PutImportTag, protocol.ControlRequest{Name: unfinished.FormatRollbackTagName()}))
	require.Equal(t, []uint64{4, 8, 11}, h.startCollection(15).Tagged)

	// The import at position 2 becomes the newest without a root record, but its tree is gone.
	root := protocol.FormatRootTagName(formatCommit("2"), formatCommit("b"))
	require.NoError(t, h.submit((*Machine).PutImportTag, protocol.ControlRequest{Name: root}))
	require.Equal(t, []uint64{4, 8, 11}, h.startCollection(16).Tagged)
}

func TestStatusNamesTheImportThatStopsTheRetention(t *testing.T) {
	h := newArchiveHarness(t, 1, controller.Limits{})
	h.requestCut(1, 10)
	started := protocol.ImportRecord{Commit: strings.Repeat("1", 40), State: protocol.ImportStarted, Position: 4}
	require.NoError(t, h.submit((*Machine).PutImportTag, protocol.ControlRequest{Name: started.FormatTagName(), Position: 4}))
	h.setMaxAge(20)
	require.NotContains(t, h.listProblems(), "retention")
	h.advanceTime(time.Minute)
	require.Regexp(t, "removes nothing from position 4 on.*--ref "+started.Commit, h.listProblems())
	require.NoError(t, h.submit((*Machine).PutImportTag, protocol.ControlRequest{Name: started.FormatRollbackTagName()}))
	require.NotContains(t, h.listProblems(), "retention")
}

func TestRedactionIsCommittedOnceAndDroppedWithItsVersions(t *testing.T) {
	h := newArchiveHarness(t, 1, controller.Limits{})
	h.requestCut(1, 10)
	redact := func(from, through, head uint64) error {
		redaction := cluster.Redaction{Path: "key", From: from, Through: through, Head: head}
		_, err := callLeader(h, (*Machine).StartRedaction, protocol.RedactionRequest{Redaction: redaction})
		return err
	}
	require.ErrorIs(t, redact(2, 4, 11), apierror.PositionNotPublished)
	require.ErrorIs(t, redact(2, 7, 6), apierror.InvalidArgument)
	require.ErrorIs(t, redact(4, 2, 6), apierror.InvalidArgument)
	h.startCollection(2)
	require.NoError(t, redact(2, 4, 6))
	require.NoError(t, redact(3, 4, 10))
	retention := h.getRetention()
	expected := cluster.Retention{
		Generation: 2, Oldest: 2, Redactions: cluster.Redactions{{Path: "key", From: 2, Through: 4, Generation: 2, Head: 6}},
	}
	expected.AddPurge(cluster.Purge{Generation: 2, From: 2})
	require.Equal(t, expected, retention)
	require.EqualValues(t, 1, retention.GetExpiryGeneration())
	require.Empty(t, retention.Truncate(5).Redactions)
	require.Len(t, h.startCollection(6).Redactions, 1)
	require.Empty(t, h.startCollection(7).Redactions)
}

func TestLateAttemptDoesNotChangeTheRetention(t *testing.T) {
	h := newArchiveHarness(t, 1, controller.Limits{})
	unset := protocol.MaxAgeRequest{Identity: protocol.RequestIdentity{ID: 1}}
	set := protocol.MaxAgeRequest{Identity: protocol.RequestIdentity{ID: 2}, Seconds: 60}
	for _, request := range []protocol.MaxAgeRequest{unset, set, unset} {
		_, err := callLeader(h, (*Machine).SetMaxAge, request)
		require.NoError(t, err)
	}
	require.EqualValues(t, 60, h.getRetention().MaxAgeSeconds)
}
