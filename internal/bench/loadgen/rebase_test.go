package loadgen

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/bench/checker"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestRebasedEditsAreCountedAndVerified(t *testing.T) {
	servers := testcluster.Start(t)
	for _, name := range []string{InterfaceGo, InterfaceHTTP} {
		campaign, basic := newSmallCampaign(servers), NewConfig()
		campaign.PipelineFraction, campaign.FileCount, campaign.ChurnPerMinute = 0, minCampaignFileCount, 20
		basic.Client, basic.TreePrefix, basic.DrainTimeout = campaign.Client, "basic", campaign.DrainTimeout
		basic.AgentCount, basic.FileCount, basic.FileSize, basic.EditSize, basic.Rate, basic.Duration = 4, 1, 32<<10, 8, 100, campaign.Duration/2
		for _, config := range []Config{campaign, basic} {
			t.Run(name+" "+config.Profile, func(t *testing.T) {
				config.Interface, config.Rebases = name, true
				report, err := runAndVerify(testcluster.NewContext(t), config)
				require.NoError(t, err)
				require.True(t, report.Verified, report.Verification)
				merged, err := Merge([]*Report{report})
				require.NoError(t, err)
				edits, failedCount := merged.Edits, uint64(0)
				for _, count := range edits.ErrorCounts {
					failedCount += count
				}
				require.NotZero(t, edits.Rebased, merged.Format())
				require.Equal(t, report.Applied+edits.Rebased, edits.Applied)
				require.Equal(t, report.Offered, edits.Applied+edits.MergeConflicts+failedCount, merged.Format())
				require.GreaterOrEqual(t, report.Verification.SaveCount, report.Offered+edits.Rebased)
			})
		}
	}
}

func TestAWrongRebaseIsAViolation(t *testing.T) {
	const merged = "ours\n2\ntheirs\n"
	store, ctx := testcluster.Start(t).Dial(), testcluster.NewContext(t)
	recorder, err := checker.CreateRecorder(filepath.Join(t.TempDir(), "records"))
	require.NoError(t, err)
	defer recorder.Close()
	for index, test := range []struct {
		attempts  []string
		isCorrect bool
	}{{[]string{merged}, true}, {[]string{"ours\n2\n3\n"}, false}, {[]string{"1\n2\ntheirs\n"}, false}, {[]string{merged, merged}, false}} {
		name := fmt.Sprint("edit", index)
		agent, err := store.OpenAgent(ctx, name)
		require.NoError(t, err)
		putFile := func(content string, version uint64) client.Receipt {
			receipt, err := agent.Save(ctx, client.Change{Files: []client.Operation{client.Put(name, []byte(content), client.BaseVersion(version))}})
			require.NoError(t, err)
			return receipt
		}
		base := putFile("1\n2\n3\n", 0).Position
		last := putFile("1\n2\ntheirs\n", base)
		first := putFile("ours\n2\n3\n", base)
		for _, content := range test.attempts {
			last = putFile(content, last.Position)
		}
		edit := checker.RebasedEdit{Agent: recorder.AddAgent(name), First: first, Last: last}
		violation, err := checker.CheckRebase(ctx, store, recorder, edit, true)
		require.NoError(t, err)
		require.Equal(t, test.isCorrect, violation == nil, test.attempts)
	}
}
