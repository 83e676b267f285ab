package promises

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

const (
	syncedFileCount = 200
	// syncDuration spans several of the 10 s grace periods, so that sweeps run beside the writers.
	syncDuration = 45 * time.Second
)

// editedCheckout has local writers, each of whose writes is one unique line.
type editedCheckout struct {
	directory, linkDirectory string
	lineCount                atomic.Int64
}

func (c *editedCheckout) appendLine(path string, delay time.Duration) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o666)
	if err != nil {
		return err
	}
	time.Sleep(delay)
	_, err = fmt.Fprintf(file, "local %d\n", c.lineCount.Add(1))
	return errors.Join(err, file.Close())
}

// appendLineThroughLink imitates an open(2) that stalls for delay after it has resolved path.
func (c *editedCheckout) appendLineThroughLink(path, linkName string, delay time.Duration) error {
	link := filepath.Join(c.linkDirectory, linkName)
	if err := os.Link(path, link); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	time.Sleep(delay)
	return errors.Join(c.appendLine(link, 0), os.Remove(link))
}

// writeOnce edits one of the first half of the files. The syncs replace the others unedited.
func (c *editedCheckout) writeOnce(g *generator, writerIndex int) error {
	g.sleepUpTo(20 * time.Millisecond)
	path := filepath.Join(c.directory, fmt.Sprint(g.IntN(syncedFileCount/2)))
	switch writerIndex {
	case 0:
		return c.appendLine(path, 12*time.Second)
	case 1, 2, 3:
		return c.appendLineThroughLink(path, fmt.Sprint(writerIndex), time.Duration(g.IntN(1000))*time.Millisecond)
	}
	return c.appendLine(path, time.Duration(selectElement(g, 0, 0, 1, 30))*time.Millisecond)
}

// listFiles returns the files that match pattern, relative to the checkout.
func (c *editedCheckout) listFiles(t *testing.T, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(c.directory, pattern))
	require.NoError(t, err)
	return paths
}

// openTreePublisher returns a function that publishes one of three trees at the next position, which it returns.
// The third lacks every tenth file.
func (r *run) openTreePublisher() func(treeNumber int) int {
	opened, position := r.openAgent(r.recordHTTP(r.gateways[0]), "store"), uint64(0)
	var versions [syncedFileCount]uint64
	return func(treeNumber int) int {
		position++
		proposed := r.recorder.newProposal("store")
		for index := range syncedFileCount {
			added := operation{Kind: "put", BaseVersion: versions[index]}
			versions[index] = position
			if treeNumber == 3 && index%10 == 0 {
				added.Kind, versions[index] = "delete", 0
				if added.BaseVersion == 0 {
					continue
				}
			}
			proposed.addOperation(added, fmt.Sprint(index), fmt.Appendf(nil, "version %d\na\nb\nc\nd\n", treeNumber))
		}
		require.Equal(r.t, "applied", retryUnknown(r, func() (receipt, error) { return opened.save(position, proposed, "outcome") }).Status)
		return int(position)
	}
}

// runSync kills the sync after killDelay, and returns its exit code, which is -1 after a kill.
// Only a sync for which isEarlier is set may refuse.
func (r *run) runSync(directory string, position int, isEarlier bool, killDelay time.Duration) (exitCode int, stderr string) {
	command := testcluster.NewCommand(r.t, testcluster.Invocation{
		Arguments: []string{"sync", "--at", fmt.Sprint(position)}, Directory: directory, Environment: r.cluster.GetEnvironment(),
	})
	var output bytes.Buffer
	command.Stderr = &output
	require.NoError(r.t, command.Start())
	defer time.AfterFunc(killDelay, func() { _ = command.Process.Kill() }).Stop()
	_ = command.Wait() // the exit code is checked
	expectedExitCodes := []int{-1, 0, 3}
	if isEarlier && strings.Contains(output.String(), "would not survive a sync to the earlier position") {
		expectedExitCodes = []int{-1, 1}
	}
	require.Contains(r.t, expectedExitCodes, command.ProcessState.ExitCode(), output.String())
	return command.ProcessState.ExitCode(), output.String()
}

func TestKilledSyncsLoseNoWriteAndDrainDisplacedFiles(t *testing.T) {
	if !*testsLarge {
		t.Skip("needs -large")
	}
	r := startRun(t)
	publishTree := r.openTreePublisher()
	publishTree(1)
	checkout := &editedCheckout{directory: filepath.Join(t.TempDir(), "checkout"), linkDirectory: t.TempDir()}
	r.cluster.Run("checkout", checkout.directory)
	for index := range 10 {
		g := r.newGenerator()
		r.workers.Go(func() {
			for r.ctx.Err() == nil && assert.NoError(t, checkout.writeOnce(g, index)) {
			}
		})
	}
	var warnings strings.Builder
	g, exitCounts, syncTime, maxDisplacedCount := r.newGenerator(), map[int]int{}, time.Second, 0
	latestPosition, earlierExitCounts := 1, map[int]int{}
	for start := time.Now(); time.Since(start) < syncDuration; {
		// A third of the syncs go to an earlier position. Some of those refuse, so the others go to new positions.
		position := publishTree(1 + g.IntN(3))
		if g.IntN(3) == 0 {
			position = max(latestPosition-1-g.IntN(2), 1)
		}
		isEarlier := position < latestPosition
		latestPosition = max(latestPosition, position)
		killDelay, syncStart := selectElement(g, testcluster.Timeout, time.Duration(g.Int64N(int64(syncTime)))), time.Now()
		exitCode, stderr := r.runSync(checkout.directory, position, isEarlier, killDelay)
		exitCounts[exitCode]++
		if isEarlier {
			earlierExitCounts[exitCode]++
		}
		if exitCode != -1 && exitCode != 1 {
			syncTime = time.Since(syncStart)
		}
		warnings.WriteString(stderr)
		maxDisplacedCount = max(maxDisplacedCount, len(checkout.listFiles(t, ".cutlog/displaced/*/*")))
	}
	r.stopWorkers()
	drainingSyncCount, lastPosition := 0, publishTree(1)
	testcluster.WaitUntil(t, func() error {
		_, stderr := r.runSync(checkout.directory, lastPosition, false, testcluster.Timeout)
		warnings.WriteString(stderr)
		if drainingSyncCount++; len(checkout.listFiles(t, ".cutlog/displaced/*/*")) > 0 {
			return errors.New(".cutlog/displaced is not empty")
		}
		return nil
	})

	lines, preserved := map[string]bool{}, checkout.listFiles(t, ".cutlog/preserved/*")
	for _, path := range append(checkout.listFiles(t, "[0-9]*"), preserved...) {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		for line := range strings.Lines(string(content)) {
			if strings.HasPrefix(line, "local ") {
				lines[line] = true
			}
		}
	}
	t.Logf("syncs by exit code: %v (earlier positions: %v); lines: %d; preserved files: %d; most displaced files: %d; syncs to drain them: %d",
		exitCounts, earlierExitCounts, checkout.lineCount.Load(), len(preserved), maxDisplacedCount, drainingSyncCount)
	require.EqualValues(t, checkout.lineCount.Load(), len(lines), "lines in the tree and in .cutlog/preserved")
	for _, path := range preserved {
		require.True(t, strings.Contains(warnings.String(), filepath.Base(path)), "no warning names %s", path)
	}
	for index := syncedFileCount / 2; index < syncedFileCount; index++ {
		content, err := os.ReadFile(filepath.Join(checkout.directory, fmt.Sprint(index)))
		require.NoError(t, err)
		require.Equal(t, "version 1\na\nb\nc\nd\n", string(content), "unedited file %d", index)
	}
}
