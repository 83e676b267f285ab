package syncs

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func checkHasAcknowledged(logServer *testcluster.Node) error {
	response, err := http.Get("http://" + logServer.Address + "/metrics")
	if err != nil {
		return err
	}
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	if err == nil && !regexp.MustCompile(`cutlog_logserver_acknowledgement_seconds_count\S* [1-9]`).Match(metrics) {
		return fmt.Errorf("%s has acknowledged no record", logServer.Name)
	}
	return err
}

func TestSaveThatDiesBeforeItsOutcomeAppearsOnce(t *testing.T) {
	f := startFixture(t)
	directory := f.CreateCheckout()
	campaigntest.EditFiles(t, directory, tree{"file": "1"})

	// Without an indexer, the change becomes durable and gets no outcome.
	indexer := f.ListNodes(cluster.Indexer)[0]
	indexer.Pause()
	save := testcluster.NewCommand(t,
		testcluster.Invocation{Arguments: []string{"save"}, Directory: directory, Environment: f.GetEnvironment()})
	require.NoError(t, save.Start())
	for _, logServer := range f.ListNodes(cluster.LogServer) {
		testcluster.WaitUntil(t, func() error { return checkHasAcknowledged(logServer) })
	}
	require.NoError(t, save.Process.Kill())
	require.Error(t, save.Wait())
	indexer.Resume()

	require.Contains(t, f.RunIn(directory, 0, "save").Stderr, "the interrupted save has status applied at position 1")
	require.EqualValues(t, 1, f.GetHead())
}
