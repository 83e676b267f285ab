package outages

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/faulttest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestStatusNamesTheOverloadedNodeAndItsQueue(t *testing.T) {
	bed := faulttest.StartTestBed(t)
	running, slow := bed.StartLoad(), bed.GetNode("logserver-2")
	defer running.Finish()
	slow.SetFlushLatency(1500 * time.Millisecond) // too short to count as a slow disk
	defer slow.SetFlushLatency(0)
	waitForText := func(pattern string, getText func() (string, error)) {
		testcluster.WaitUntil(t, func() error {
			text, err := getText()
			if err == nil && !regexp.MustCompile(pattern).MatchString(text) {
				err = fmt.Errorf("got %q, expected a match of %q", text, pattern)
			}
			return err
		})
	}
	waitForText(`(?s)busiest node: logserver-2.*\n- logserver-2 is overloaded: requests wait \S+ in the queue (appends|flushes)`,
		func() (string, error) {
			return bed.Invoke(testcluster.Invocation{Arguments: []string{"status"}}).Stdout, nil
		})
	waitForText(`"local_wait":\{"queue":"(appends|flushes)","milliseconds":\d{4,}.*"busiest_node":"logserver-2"`,
		func() (string, error) {
			return faulttest.FetchRoute(t, bed.Cluster, bed.GetNode("gateway-1"), "/v1/status")
		})
	waitForText(`(?m)^cutlog_node_overloaded 1`, func() (string, error) { return faulttest.FetchRoute(t, bed.Cluster, slow, "/metrics") })
	_, err := faulttest.FetchRoute(t, bed.Cluster, slow, "/readyz")
	require.NoError(t, err, "taking an overloaded node out of service would overload the others")
	slow.SetFlushLatency(0)
	bed.WaitUntilHealthy()
}

func TestStatusNeedsNoResponseFromAGateway(t *testing.T) {
	bed := faulttest.StartTestBed(t, "--tls")
	bed.GetNode("gateway-1").Pause()
	defer bed.GetNode("gateway-1").Resume()
	result := bed.Invoke(testcluster.Invocation{Arguments: []string{"status", "--cluster", bed.Directory + "/cluster.toml"}})
	require.Contains(t, result.Stdout, "busiest node: ", result.Stderr)
}
