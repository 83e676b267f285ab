package benches

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/bench/checker"
	"github.com/civet-labs/cutlog/internal/bench/loadgen"
	"github.com/civet-labs/cutlog/internal/testutil/faulttest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func runJSON[T any](bed *faulttest.TestBed, arguments ...string) (value T) {
	require.NoError(bed.T, json.Unmarshal([]byte(bed.Run(append(arguments, "--json")...)), &value))
	return value
}

func listBenchArguments(flags string) []string {
	return strings.Fields("bench --agents 20 --rate 300 --duration 1s --drain-timeout 3m --files 1200 --file-size 512 " + flags)
}

func TestBenchRunsEveryLoadOnOneCluster(t *testing.T) {
	bed := faulttest.StartTestBed(t)
	for _, flags := range []string{
		"--burst-rate 900 --burst-duration 300ms --files-per-change 3 --pipeline-fraction 0.2 --delete-fraction 0.1 --assert-fraction 0.1",
		"--interface http --connections per-agent --pipeline-fraction 0.2 --delete-fraction 0.1",
		"--connections per-agent --prefix edits --files 50 --file-size 20000 --edit-size 200",
		"--builds 1 --build-files 1000 --point-read-rate 50 --hot-file-rate 100 --large-save-size 3000000 " +
			"--large-save-interval 400ms --follower-lag 500",
	} {
		report := runJSON[loadgen.Report](bed, append(listBenchArguments(flags), "--output-dir", bed.RecordDirectory)...)
		require.True(t, report.Verified, flags)
		require.NotZero(t, report.Applied, flags)
		require.Equal(t, report.Offered, report.GetOutcomeCount(), flags)
		for name, saves := range report.SideSaves {
			require.NotZero(t, saves.Offered, name)
			require.Equal(t, saves.Offered, saves.GetOutcomeCount(), name)
		}
		for name, reads := range report.Reads {
			require.NotZero(t, reads.Completed, name)
			require.Empty(t, reads.FirstError, name)
		}
	}
	withRecords, withoutRecords := runJSON[checker.Result](bed, "verify", bed.RecordDirectory), runJSON[checker.Result](bed, "verify")
	require.True(t, withRecords.Verified && withoutRecords.Verified)
	require.Equal(t, withRecords.ChangeCount, withRecords.SaveCount)

	// To another cluster, everything in these records is lost.
	result := testcluster.Start(t).Invoke(testcluster.Invocation{Arguments: []string{
		"verify", "--publish-timeout", "0s", bed.RecordDirectory,
	}})
	require.Equal(t, 1, result.ExitCode)
	require.Contains(t, result.Stdout, checker.LostChange)
}

func TestBenchWorkersAreMerged(t *testing.T) {
	bed := faulttest.StartTestBed(t)
	var workers sync.WaitGroup
	printed := make([]loadgen.Report, 3)
	for index := range printed {
		arguments := append(listBenchArguments(fmt.Sprint("--json --workers 3 --run-id test --worker-index ", index)),
			"--output-dir", bed.RecordDirectory)
		command := testcluster.NewCommand(t, testcluster.Invocation{Arguments: arguments, Environment: bed.GetEnvironment()})
		workers.Go(func() {
			var stderr strings.Builder
			command.Stderr = &stderr
			output, err := command.Output()
			assert.NoError(t, err, stderr.String())
			assert.NoError(t, json.Unmarshal(output, &printed[index]))
		})
	}
	workers.Wait()
	merged := runJSON[loadgen.Report](bed, "bench", "merge", bed.RecordDirectory)
	require.True(t, merged.Verified)
	require.InEpsilon(t, 300, merged.GetOutcomeCount(), 0.4)
	require.Equal(t, merged.SaveReport, printed[0].SaveReport, "worker 0 prints the merged report")
	require.Equal(t, merged.PerSecond, printed[0].PerSecond)
	require.Equal(t, merged.Phases, printed[0].Phases)
	require.EqualValues(t, 1200+3+2, bed.Verify().FileCount, "the tree, one marker for each worker, and the reports to worker 0")
}

func TestDemoVerifiesAndCleansUp(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	result := testcluster.Invoke(t, testcluster.Invocation{
		Arguments: []string{"demo", "--duration", "1s", "--rate", "300", "--agents", "20"}, Environment: []string{"TMPDIR=" + directory},
	})
	require.Zero(t, result.ExitCode, result)
	for _, expected := range []string{"conflict at position 3 (bob won at position 2)", `at position 1: "hello"`, "verified: "} {
		require.Contains(t, result.Stdout, expected)
	}
	remaining, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, remaining)
}
