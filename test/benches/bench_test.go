package benches

import (
	"errors"
	"fmt"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/bench/loadgen"
	"github.com/civet-labs/cutlog/internal/testutil/faulttest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestBenchCountsTheElectionsOfALeaderRestart(t *testing.T) {
	bed := faulttest.StartTestBed(t)
	running := bed.StartLoad()
	leader := bed.WaitForLeader()
	leader.Kill()
	running.WaitForOutcomes()
	leader.Start()
	bed.WaitUntilHealthy()
	report := running.Stop()
	running.Close()
	require.NotZero(t, report.Elections)
	require.Less(t, report.Elections, uint64(500), "the terms that a restart skips are not elections")
}

// A paused worker sees the others' markers late, like one whose feed lags.
func TestNoBenchWorkerStartsWithoutALateOne(t *testing.T) {
	bed := faulttest.StartTestBed(t)
	var workers sync.WaitGroup
	defer workers.Wait()
	startWorker := func(index int) (processID int) {
		arguments := listBenchArguments(fmt.Sprint("--verify=false --workers 2 --run-id late --worker-index ", index))
		command := testcluster.NewCommand(t, testcluster.Invocation{Arguments: arguments, Environment: bed.GetEnvironment()})
		require.NoError(t, command.Start())
		workers.Go(func() { assert.NoError(t, command.Wait()) })
		testcluster.WaitUntil(t, func() error {
			if bed.Run("log", "--json", "--agent", fmt.Sprintf("bench-late-%d-barrier0", index)) == "" {
				return errors.New("the worker has saved no marker")
			}
			return nil
		})
		return command.Process.Pid
	}
	lateID := startWorker(1)
	require.NoError(t, syscall.Kill(lateID, syscall.SIGSTOP))
	defer func() { assert.NoError(t, syscall.Kill(lateID, syscall.SIGCONT)) }()
	startWorker(0)
	bed.Run(listBenchArguments("--verify=false --prefix other")...) // takes as long as the load of worker 0 would
	require.NotContains(t, bed.Run("log", "--json", "--limit", "100000"), "bench-late-0-agent")
}

func TestBenchReportsTheSlowNodeAndItsQueueInEachPhase(t *testing.T) {
	const flushLatency = 100 * time.Millisecond
	bed := faulttest.StartTestBed(t)
	bed.Run(listBenchArguments("--duration 0")...)
	bed.GetNode("logserver-2").SetFlushLatency(flushLatency)
	report := runJSON[loadgen.Report](bed, listBenchArguments("--duration 3s --burst-rate 900 --burst-duration 1s")...)
	var names []string
	var offeredCount uint64
	var longestWait, recordBytes, sentMessages float64
	for _, phase := range report.Phases {
		names, offeredCount, recordBytes = append(names, phase.Name), offeredCount+phase.Offered, max(recordBytes, phase.RecordBytes)
		for _, process := range phase.Processes {
			if process.Name == "logserver-2" {
				longestWait, sentMessages = max(longestWait, process.Queues["appends"].Mean), sentMessages+process.SentMessages
			}
		}
		require.Equal(t, "worker-0", phase.Processes[len(phase.Processes)-1].Name)
	}
	require.Equal(t, []string{"steady", "burst", "after_burst"}, names)
	require.Equal(t, report.Offered, offeredCount)
	require.Equal(t, report.Burst.Outcome, report.Phases[1].Outcome)
	require.GreaterOrEqual(t, longestWait, float64(flushLatency.Milliseconds()))
	require.InDelta(t, 512, recordBytes, 400)
	require.Positive(t, sentMessages)
	require.Regexp(t, `logserver appends .* logserver-\d`, report.Format())
	require.Contains(t, report.FormatMessages(), "logserver sent Heartbeat")
}
