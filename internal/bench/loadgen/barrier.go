package loadgen

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/client"
)

const (
	// maxStartSkew bounds the time between the starts of any two workers.
	maxStartSkew = 5 * time.Second
	// The workers meet again until a meeting takes each at most targetStartSkew, or until maxStartStage.
	targetStartSkew = maxStartSkew / 10
	maxStartStage   = 10
	// A worker that closed its agents or replayed the history before sampledStage would disturb the others' measurements.
	finishedStage = maxStartStage + 1
	sampledStage  = maxStartStage + 2
)

// barrier is this worker's marker file. Its size is twice the stage that the worker has reached,
// plus 1 if the worker's previous meeting took at most targetStartSkew.
type barrier struct {
	agent   *client.Agent
	version uint64
	// meetingTime is the duration of the last meeting before the start.
	meetingTime time.Duration
}

func (b *Benchmark) formatRunPath(name string) string {
	return fmt.Sprintf("%s/runs/%s/%s", b.config.TreePrefix, b.config.RunID, name)
}

func formatWorkerPath(directory string, index int) string {
	return fmt.Sprintf("%s/worker%d", directory, index)
}

// waitForStart returns on all workers within maxStartSkew, whatever their clocks say, or fails on those that are late:
// the last marker of a meeting is saved while every worker is in that meeting, so its duration bounds a worker's delay.
// It calls handleReady once all workers have loaded the tree.
func (b *Benchmark) waitForStart(ctx context.Context, handleReady func()) (err error) {
	if b.config.WorkerCount == 1 {
		handleReady()
		return nil
	}
	if b.barrier.agent, err = b.openUnusedAgent(ctx, b.formatAgentName("barrier", 0)); err != nil {
		return err
	}
	if _, err := b.meetWorkers(ctx, 0, false); err != nil {
		return err
	}
	handleReady()
	for stage, isLast := uint64(1), false; !isLast && stage <= maxStartStage; stage++ {
		start := time.Now()
		if isLast, err = b.meetWorkers(ctx, stage, stage > 1 && b.barrier.meetingTime <= targetStartSkew); err != nil {
			return err
		}
		b.barrier.meetingTime = time.Since(start)
	}
	if b.barrier.meetingTime > maxStartSkew {
		return fmt.Errorf("worker %d would start up to %s after the others, and the limit is %s; `cutlog status` shows why the cluster lags",
			b.config.WorkerIndex, b.barrier.meetingTime.Round(time.Millisecond), maxStartSkew)
	}
	return nil
}

// waitForEnd returns when all workers are at stage, or when ctx ends. Every worker has finished by its deadline.
func (b *Benchmark) waitForEnd(ctx context.Context, stage uint64) {
	if b.config.WorkerCount > 1 && ctx.Err() == nil {
		_, _ = b.meetWorkers(ctx, stage, false)
	}
}

// meetWorkers saves this worker's marker and waits until all are at stage. wereAllOnTime is the same on every worker.
func (b *Benchmark) meetWorkers(ctx context.Context, stage uint64, wasOnTime bool) (wereAllOnTime bool, _ error) {
	directory, content := b.formatRunPath("markers"), make([]byte, 2*stage)
	if wasOnTime {
		content = append(content, 0)
	}
	marker := client.Put(formatWorkerPath(directory, b.config.WorkerIndex), content, client.BaseVersion(b.barrier.version))
	receipt, err := saveUntilAccepted(ctx, b.barrier.agent, client.Change{Files: []client.Operation{marker}})
	if err != nil {
		return false, err
	}
	b.barrier.version = receipt.Position
	sizes, err := b.waitForFiles(ctx, directory, b.config.WorkerCount, 2*stage)
	if err != nil {
		return false, fmt.Errorf("%d of %d workers are ready: %w", len(sizes), b.config.WorkerCount, err)
	}
	return !slices.Contains(slices.Collect(maps.Values(sizes)), 2*stage), nil
}

// waitForFiles follows the history from this worker's last marker until directory has fileCount
// files of at least minSize bytes. It returns their sizes by path, even with an error.
func (b *Benchmark) waitForFiles(ctx context.Context, directory string, fileCount int, minSize uint64) (map[string]uint64, error) {
	sizes := map[string]uint64{}
	addFile := func(path string, size uint64) {
		if size >= minSize {
			sizes[path] = size
		}
	}
	for entry, err := range b.source.ListFiles(ctx, b.barrier.version, directory) {
		if err != nil {
			return sizes, err
		}
		addFile(entry.Path, entry.Size)
	}
	if storeMaximum(&b.seenPosition, b.barrier.version); len(sizes) == fileCount {
		return sizes, nil
	}
	for event, err := range b.source.Client.FollowHistory(ctx, client.HistoryFilter{From: b.barrier.version + 1, Prefix: directory}) {
		if err != nil {
			return sizes, err
		}
		if storeMaximum(&b.seenPosition, event.Position); event.Change != nil {
			addFile(event.Change.Operations[0].Path, event.Change.Operations[0].Size)
		}
		if len(sizes) == fileCount {
			return sizes, nil
		}
	}
	return sizes, io.ErrUnexpectedEOF
}
