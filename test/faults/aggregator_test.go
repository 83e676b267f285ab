package faults

import (
	"errors"
	"io"
	"net/http"
	"regexp"
	"strconv"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/cluster"
	"github.com/civet-labs/cutlog/internal/testcluster"
)

var reportCountPattern = regexp.MustCompile(`(?m)^cutlog_aggregator_reports_total (\S+)$`)

func (b *testBed) getReportCount(aggregator *testcluster.Node) float64 {
	request, err := http.NewRequestWithContext(b.t.Context(), http.MethodGet, "http://"+aggregator.Address+"/metrics", nil)
	require.NoError(b.t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(b.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(b.t, err)
	match := reportCountPattern.FindSubmatch(body)
	require.NotNil(b.t, match)
	count, err := strconv.ParseFloat(string(match[1]), 64)
	require.NoError(b.t, err)
	return count
}

// findActiveAggregator returns the first aggregator that sends 10 more reports. A fault of the standby would test nothing.
func (b *testBed) findActiveAggregator() (active *testcluster.Node) {
	aggregators := b.ListNodes(cluster.Aggregator)
	initialCounts := []float64{b.getReportCount(aggregators[0]), b.getReportCount(aggregators[1])}
	testcluster.WaitUntil(b.t, func() error {
		for index, aggregator := range aggregators {
			if b.getReportCount(aggregator) >= initialCounts[index]+10 {
				active = aggregator
				return nil
			}
		}
		return errors.New("no aggregator has sent 10 reports")
	})
	return active
}
