package gateway_test

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

var unacknowledgedBytesLine = regexp.MustCompile(`(?m)^cutlog_gateway_unacknowledged_bytes .*$`)

func TestWaitingSavesReserveOnlyTheirRecords(t *testing.T) {
	// The bodies need more than the budget of 128 MiB, and their compressed records far less.
	const saveCount, fileBytes = 70, 1 << 20
	f := readFixture{Cluster: testcluster.Start(t, "--sequencers", "1")}
	require.Equal(t, http.StatusOK, f.sendRequest(t, http.MethodPost, "/v1/agents/a/open?timeout=2m", "").status)
	for _, node := range f.ListNodes(cluster.LogServer) {
		node.Pause()
	}
	content := strings.Repeat("x", fileBytes)
	var saves errgroup.Group
	for sequence := 1; sequence <= saveCount; sequence++ {
		body := fmt.Sprintf(`{"epoch":1,"files":[{"op":"put","path":"%d","base_version":0,"content":"%s"}]}`, sequence, content)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPut,
			fmt.Sprintf("%s/v1/agents/a/changes/%d?timeout=1h", f.Servers[0], sequence), strings.NewReader(body))
		require.NoError(t, err)
		before := unacknowledgedBytesLine.FindString(f.getOK(t, "/metrics").body)
		saves.Go(func() error {
			response, err := http.DefaultTransport.RoundTrip(request)
			if err != nil {
				return err
			}
			if response.Body.Close(); response.StatusCode != http.StatusOK {
				return fmt.Errorf("save %d got status %d, expected 200", sequence, response.StatusCode)
			}
			return nil
		})
		testcluster.WaitUntil(t, func() error {
			if unacknowledgedBytesLine.FindString(f.getOK(t, "/metrics").body) == before {
				return fmt.Errorf("the gateway has not accepted save %d", sequence)
			}
			return nil
		})
	}
	for _, node := range f.ListNodes(cluster.LogServer) {
		node.Resume()
	}
	require.NoError(t, saves.Wait())
}
