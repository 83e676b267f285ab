package loadgen

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/internal/bench/checker"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func newSmallCampaign(servers *testcluster.Cluster) Config {
	config := newCampaignConfig()
	config.Client, config.CorpusDirectory = servers.GetConfig(), filepath.Join(config.CorpusDirectory, "net")
	config.AgentCount, config.FileCount, config.BuildFileCount, config.FollowerCount = 12, 600, 200, 2
	config.Rate, config.BurstRate, config.Duration, config.DrainTimeout = 100, 0, 2*time.Second, testcluster.Timeout
	return config
}

func newSmallFleet(servers *testcluster.Cluster) Config {
	config := newSmallCampaign(servers)
	config.Profile, config.FleetConfig = ProfileFleet, FleetConfig{ListingRate: 50, PollRate: 50, DiffRate: 50, SearchRate: 20}
	config.Connections, config.BuildCount, config.FollowerCount, config.FileSize, config.EditSize = ConnectionsShared, 0, 0, 1024, 64
	return config
}

func runAndVerify(ctx context.Context, config Config) (*Report, error) {
	benchmark, err := Prepare(ctx, config)
	if err != nil {
		return nil, err
	}
	defer benchmark.Close()
	report, err := benchmark.Run(ctx)
	if err != nil {
		return nil, err
	}
	return report, benchmark.Verify(ctx, report)
}

func TestCampaignRunsOnWorkersOverEachInterface(t *testing.T) {
	servers, ctx := testcluster.Start(t, "--tls"), testcluster.NewContext(t)
	for _, name := range []string{InterfaceGo, InterfaceHTTP} {
		t.Run(name, func(t *testing.T) {
			var workers errgroup.Group
			reports := make([]*Report, 3)
			for index := range reports {
				config := newSmallCampaign(servers)
				config.Interface, config.RunID, config.IsColdStart, config.ChurnPerMinute = name, name, name == InterfaceGo, 120
				config.WorkerIndex, config.WorkerCount, config.ReaderWorkerCount = index, len(reports), 1
				workers.Go(func() (err error) {
					reports[index], err = runAndVerify(ctx, config)
					return err
				})
			}
			require.NoError(t, workers.Wait())
			for _, report := range reports {
				require.True(t, report.Verified, report.Verification)
				require.GreaterOrEqual(t, report.Verification.SaveCount, report.Offered)
				require.GreaterOrEqual(t, report.Verification.ReadCount, report.Reads[editReadName].Completed+300, "with 300 samples")
			}
			merged, err := Merge(reports)
			require.NoError(t, err)
			require.Equal(t, merged.Offered, merged.GetOutcomeCount(), merged.Format())
			require.Equal(t, merged.Offered, merged.Acknowledged)
			require.Zero(t, reports[2].Offered)
			require.EqualValues(t, 2, merged.Reads[buildName].Completed)
			require.Equal(t, merged.Reads[liveFollowerName].Completed, reports[2].Verification.FollowedCount)
			require.NotZero(t, reports[2].Verification.FollowedCount)
			require.NotZero(t, merged.Agents.StartCount)
			for _, role := range []string{"logserver", "indexer", clientUsageName} {
				require.Positive(t, merged.UsagePerSave[role].CPUMicroseconds, role)
				require.Equal(t, runtime.GOOS == "linux", merged.UsagePerSave[role].Packets > 1, role)
			}
			require.Positive(t, merged.Usage["gateway"].Connections)
		})
	}
}

func TestAgentDiesWithASaveInFlightAndReturns(t *testing.T) {
	servers, ctx := testcluster.Start(t), testcluster.NewContext(t)
	for _, name := range []string{InterfaceGo, InterfaceHTTP} {
		config := newSmallCampaign(servers)
		config.Interface, config.AgentCount = name, 1
		b, err := Prepare(ctx, config)
		require.NoError(t, err)
		defer b.Close()
		defer context.AfterFunc(ctx, b.campaign.stop)()
		b.addReadMeter(editReadName)
		b.start = time.Now()
		e := b.campaign.editors[0]
		for _, keepsName := range []bool{true, false} {
			for _, node := range servers.ListNodes(cluster.LogServer) {
				node.Pause()
			}
			process := e.process.Load()
			e.lostTasks <- task{createTask, []target{{change.Put, fmt.Sprint(name, keepsName), 100}}}
			e.startEdit(arrival{})
			waitUntilInFlight(t, e, 1)
			e.restartProcess(0)
			for _, node := range servers.ListNodes(cluster.LogServer) {
				node.Resume()
			}
			e.stream.senders.Wait()
			require.Equal(t, keepsName, e.process.Load().name == process.name)
		}
		require.EqualValues(t, 2, b.GetCounts().GetOutcomeCount(), name)
		require.NoError(t, b.closeRecorder())
		var report Report
		require.NoError(t, b.Verify(ctx, &report))
		require.True(t, report.Verified, report.Verification)
	}
}

type responseModifier func(*http.Response)

// startProxy puts a proxy before the gateway, which passes each response with status 200 to modify.
func startProxy(t *testing.T, config *Config, pathPrefix string, modify responseModifier) {
	gatewayURL, err := url.Parse(config.Client.Servers[0])
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(gatewayURL)
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	proxy.ModifyResponse = func(response *http.Response) error {
		if strings.HasPrefix(response.Request.URL.Path, pathPrefix) && response.StatusCode == http.StatusOK {
			modify(response)
		}
		return nil
	}
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	config.Client.Servers = []string{server.URL}
}

// replacingReader replaces text by other text of the same length.
type replacingReader struct {
	io.ReadCloser
	oldText, newText string
}

func (r replacingReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.ReadCloser.Read(buffer)
	return copy(buffer, bytes.ReplaceAll(buffer[:byteCount], []byte(r.oldText), []byte(r.newText))), err
}

func TestCampaignFailsVerificationAfterAWrongResponse(t *testing.T) {
	servers := testcluster.Start(t)
	replaceText := func(oldText, newText string) responseModifier {
		return func(response *http.Response) { response.Body = replacingReader{response.Body, oldText, newText} }
	}
	denyFile := func(response *http.Response) {
		recorder := httptest.NewRecorder()
		apierror.WriteResponse(recorder, apierror.New(apierror.NotFound, "absent"))
		response.Body.Close()
		response.StatusCode, response.Header, response.Body = recorder.Code, recorder.Header(), io.NopCloser(recorder.Body)
	}
	for name, test := range map[string]struct {
		expected   checker.ViolationKind
		pathPrefix string
		modify     responseModifier
	}{
		"read":     {checker.WrongRead, "/v1/files/", replaceText("func", "fund")},
		"absence":  {checker.WrongRead, "/v1/files/", denyFile},
		"outcome":  {checker.WrongReceipt, "/v1/agents/", replaceText(`"applied"`, `"invalid"`)},
		"build":    {checker.WrongListing, "/v1/archive", replaceText("func", "fund")},
		"follower": {checker.WrongFollow, "/v1/history", replaceText(".go", ".gx")},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := newSmallCampaign(servers)
			config.Interface, config.TreePrefix, config.FileCount, config.Duration = InterfaceHTTP, name, 200, 400*time.Millisecond
			startProxy(t, &config, test.pathPrefix, test.modify)
			report, err := runAndVerify(testcluster.NewContext(t), config)
			require.NoError(t, err)
			require.False(t, report.Verified)
			require.Equal(t, []checker.ViolationKind{test.expected}, slices.Collect(maps.Keys(report.Verification.ViolationCounts)))
		})
	}
}

const readDelay = 250 * time.Millisecond

type delayedSource struct{ checker.Source }

func (s delayedSource) ReadFile(ctx context.Context, position uint64, path string) (change.Entry, []byte, error) {
	time.Sleep(readDelay)
	return s.Source.ReadFile(ctx, position, path)
}

func TestLateReadMakesItsSaveLate(t *testing.T) {
	servers := testcluster.Start(t)
	for _, profile := range []string{ProfileBasic, ProfileCampaign} {
		config := newSmallCampaign(servers)
		config.Duration, config.Rate, config.PipelineFraction, config.DeleteFraction, config.BuildCount = 300*time.Millisecond, 80, 0, 0, 0
		if config.Profile, config.FollowerCount = profile, 0; profile == ProfileBasic {
			config.CampaignConfig = CampaignConfig{}
		} else {
			config.Interface = InterfaceHTTP
			startProxy(t, &config, "/v1/files/", func(*http.Response) { time.Sleep(readDelay) })
		}
		benchmark, err := Prepare(testcluster.NewContext(t), config)
		require.NoError(t, err)
		benchmark.editSource = delayedSource{benchmark.editSource} // only the basic profile reads from it
		report, err := benchmark.Run(testcluster.NewContext(t))
		benchmark.Close()
		require.NoError(t, err)
		require.GreaterOrEqual(t, slices.Min(slices.Collect(maps.Keys(report.Outcome.Buckets))), uint64(readDelay.Microseconds()), profile)
	}
}
