package retention

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func (f *fixture) waitForOldest(position uint64) {
	testcluster.WaitUntil(f.t, func() error {
		if retention, err := f.store.GetRetention(f.ctx); err != nil || retention.Oldest < position {
			return fmt.Errorf("the retention is %+v: %w", retention, err)
		}
		return nil
	})
}

func TestMaxAgeExpiresTheHistoryAndSurvivesARestore(t *testing.T) {
	f := startFixture(t)
	f.saveSmallHistory()
	for _, duration := range []string{"0", "0d", "500ms", "week", "1.5d", "7"} {
		require.Contains(t, f.runCommand(2, "retention set %s", duration), "retention unset", duration)
	}
	require.Contains(t, f.runCommand(1, "retention set 40000d"), "100 years")
	require.Equal(t, "retention: 7d\noldest position: 1\n", f.Run("retention", "set", "7d"))
	f.Run("backup")
	f.Stop()

	f = newFixture(t, testcluster.Restore(t, f.GetArchiveURL()))
	require.Contains(t, f.Run("retention", "show", "--json"), `"max_age_seconds":604800`)
	f.requireContent(4, "file", []byte("four\n"))
	f.Run("retention", "set", "1s")
	f.WaitForLeader().Kill()
	f.waitForOldest(7)
	require.Equal(t, "retention: none\noldest position: 7\nretained tree: position 2\nretained tree: position 5\n",
		f.Run("retention", "unset"))
	f.requireContent(2, "file", []byte("two\n"))
	f.requireContent(7, "file", []byte("seven\n"))
}

func TestBenchVerifiesARunWithAMaxAge(t *testing.T) {
	f := startFixture(t)
	f.Run("retention", "set", "2s")
	report := f.startBench("--follower-lag 200 --builds 1 --build-files 50")()
	require.True(t, report.Verified)
	f.waitForOldest(2)
	f.Run("verify")
}
