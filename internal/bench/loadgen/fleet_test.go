package loadgen

import (
	"maps"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/bench/checker"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestFleetDefaultsFollowTheRate(t *testing.T) {
	config := NewConfig()
	config.Profile, config.Rate = ProfileFleet, 2000
	config.ApplyProfile(func(flag string) bool { return flag == "rate" })
	require.NoError(t, config.Validate())
	require.Equal(t, FleetConfig{ListingRate: 400, PollRate: 400, DiffRate: 20, SearchRate: 2}, config.FleetConfig)
	require.Equal(t, []int{50_000, 10_000_000, 625}, []int{config.AgentCount, config.FileCount, config.ClientCount})
	config.Profile = ProfileCampaign
	require.ErrorContains(t, config.Validate(), "need --profile fleet")
}

func TestFleetRunsOverEachInterface(t *testing.T) {
	servers := testcluster.Start(t)
	for _, name := range []string{InterfaceGo, InterfaceHTTP} {
		t.Run(name, func(t *testing.T) {
			config := newSmallFleet(servers)
			config.Interface, config.ChurnPerMinute = name, 30
			report, err := runAndVerify(testcluster.NewContext(t), config)
			require.NoError(t, err)
			require.True(t, report.Verified, report.Verification)
			for _, read := range []string{listingName, pollName, diffName, searchName} {
				require.Positive(t, report.Reads[read].Completed, read)
				require.Zero(t, report.Reads[read].Errors, read)
			}
			require.Equal(t, report.Reads[diffName].Completed, report.Verification.DiffCount)
			require.Greater(t, report.Verification.ListingCount, report.Reads[listingName].Completed)
		})
	}
}

func TestFleetFailsVerificationAfterAWrongResponse(t *testing.T) {
	servers := testcluster.Start(t)
	for name, test := range map[string]struct {
		expected                     checker.ViolationKind
		pathPrefix, oldText, newText string
	}{
		"listing": {checker.WrongListing, "/v1/tree", ".go", ".gx"},
		"diff":    {checker.WrongDiff, "/v1/diff", `"size":1`, `"size":2`},
		"search":  {checker.WrongSearch, "/v1/search", ".go", ".gx"},
		"poll":    {checker.WrongReceipt, "/v1/agents/", `"applied"`, `"invalid"`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := newSmallFleet(servers)
			config.Interface, config.TreePrefix, config.FileCount, config.Duration = InterfaceHTTP, name, 200, time.Second
			startProxy(t, &config, test.pathPrefix, func(response *http.Response) {
				if response.Request.Method == http.MethodGet {
					response.Body = replacingReader{response.Body, test.oldText, test.newText}
				}
			})
			benchmark, err := Prepare(testcluster.NewContext(t), config)
			require.NoError(t, err)
			defer benchmark.Close()
			saveOneEdit(t, benchmark)
			report, err := benchmark.Run(testcluster.NewContext(t))
			require.NoError(t, err)
			require.NoError(t, benchmark.Verify(testcluster.NewContext(t), report))
			require.Equal(t, []checker.ViolationKind{test.expected}, slices.Collect(maps.Keys(report.Verification.ViolationCounts)))
		})
	}
}

// saveOneEdit gives each agent a receipt, and the history a difference, before the reads begin.
func saveOneEdit(t *testing.T, b *Benchmark) {
	b.start = time.Now()
	b.addReadMeter(editReadName)
	for index, e := range b.campaign.editors {
		e.stream.meter.countOffer(0)
		planned := task{editTask, []target{b.campaign.tasks.newTarget(change.Put, index)}}
		require.Equal(t, change.StatusApplied, e.runEdit(arrival{}, &planned))
	}
}
