package faults

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/bench/loadgen"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/faulttest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

var (
	rateFlag         = flag.Float64("rate", 20_000, "saves per second in BenchmarkFaultTable")
	fileSizeFlag     = flag.Int("file-size", 4096, "bytes in a file in BenchmarkFaultTable")
	gatewayCountFlag = flag.String("gateways", "2", "the number of gateways in BenchmarkFaultTable")
	connectionsFlag  = flag.String("connections", loadgen.ConnectionsShared,
		"the agents' connections in BenchmarkFaultTable: shared or per-agent")
	clusterFlags = flag.String("cluster-flags", "",
		"further flags of cutlog dev in BenchmarkFaultTable; --resolvers adds a row for each of the first two resolvers")
	clientCountFlag  = flag.Int("clients", 0, "the clients that share the agents in BenchmarkFaultTable; 0 selects the default")
	flushLatencyFlag = flag.Duration("flush-latency", 0, "every node's flush latency in BenchmarkFaultTable")
)

const (
	warmUpDuration  = time.Second
	healthyDuration = 2 * time.Second
	faultDuration   = 2 * time.Second
	// recoveryDuration covers the node's return, which can be a fault of its own.
	recoveryDuration = 3 * time.Second
	// faultMargin counts the saves that were already in flight toward the fault.
	faultMargin = 100 * time.Millisecond
)

var stopFault = fault{"stop", (*testcluster.Node).Stop, (*testcluster.Node).Start}

// BenchmarkFaultTable reports, for each fault on a new cluster, the longest wait
// of any save that was due before the fault, during it, and after its end.
func BenchmarkFaultTable(b *testing.B) {
	measured := slices.Clone(targets)
	for index := 0; index < 2 && strings.Contains(*clusterFlags, "--resolvers"); index++ {
		selectNode := func(bed *faulttest.TestBed) *testcluster.Node { return bed.ListNodes(cluster.Resolver)[index] }
		measured = append(measured, target{fmt.Sprint("resolver-", index+1), selectNode})
	}
	for _, target := range measured {
		for _, fault := range append(target.listFaults(), stopFault) {
			b.Run(target.name+"/"+fault.name, func(b *testing.B) { measureFault(b, target, fault) })
		}
	}
}

func measureFault(b *testing.B, target target, fault fault) {
	arguments := append(strings.Fields(*clusterFlags), "--gateways", *gatewayCountFlag, "--flush-latency", flushLatencyFlag.String())
	bed := faulttest.StartTestBed(b, arguments...)
	config := loadgen.NewConfig()
	config.Client, config.OutputDirectory = bed.GetConfig(), bed.RecordDirectory
	config.Rate, config.FileSize, config.PreloadFileSize, config.Duration = *rateFlag, *fileSizeFlag, 64, time.Hour
	config.Connections, config.ClientCount = *connectionsFlag, *clientCountFlag
	target.configureLoad(&config)
	load := faulttest.StartBenchmark(b, config)
	time.Sleep(warmUpDuration + healthyDuration)
	node := target.selectNode(bed)
	injectTime := time.Now()
	fault.inject(node)
	time.Sleep(time.Until(injectTime.Add(faultDuration)))
	undoTime := time.Now()
	if fault.undo(node); fault.name == slowFlushFault.name {
		node.SetFlushLatency(*flushLatencyFlag)
	}
	time.Sleep(recoveryDuration)
	report := load.Stop()
	load.Close()
	require.Equal(b, report.Offered, report.GetOutcomeCount(), report.Format())
	bed.Verify()

	faultStart, faultEnd := injectTime.Sub(report.StartTime)-faultMargin, undoTime.Sub(report.StartTime)-faultMargin
	for name, window := range map[string]loadgen.Window{
		"before": report.SummarizeWindows(warmUpDuration, faultStart-config.WindowDuration),
		"during": report.SummarizeWindows(faultStart-config.WindowDuration, faultEnd),
		"return": report.SummarizeWindows(faultEnd, config.Duration),
	} {
		b.ReportMetric(window.MaxAck, name+"-ack-ms")
		b.ReportMetric(window.MaxOutcome, name+"-outcome-ms")
	}
	b.ReportMetric(0, "ns/op")
}
