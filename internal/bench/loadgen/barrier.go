package loadgen

import (
	"context"
	"fmt"
	"time"

	"github.com/civet-labs/cutlog/client"
)

// sampleDelay is the time that the other workers leave worker 0 to sample the nodes.
const sampleDelay = 300 * time.Millisecond

// The size of a worker's marker file is the stage that it has reached.
const (
	readyStage = iota
	// A worker that closed its agents or replayed the history earlier would disturb the others' measurements.
	finishedStage
)

// barrier is this worker's marker file.
type barrier struct {
	agent   *client.Agent
	version uint64
}

// waitForWorkers saves this worker's marker and follows the history until all markers are at stage.
// All workers return within about one outcome latency of each other, whatever their clocks say.
func (b *Benchmark) waitForWorkers(ctx context.Context, stage uint64) (err error) {
	if b.config.WorkerCount == 1 {
		return nil
	}
	if stage == readyStage {
		if b.barrier.agent, err = b.openUnusedAgent(ctx, b.formatAgentName("barrier", 0)); err != nil {
			return err
		}
	}
	directory := fmt.Sprintf("%s/runs/%s", b.config.TreePrefix, b.config.RunID)
	path := fmt.Sprintf("%s/worker%d", directory, b.config.WorkerIndex)
	marker := client.Put(path, make([]byte, stage), client.BaseVersion(b.barrier.version))
	receipt, err := saveUntilAccepted(ctx, b.barrier.agent, client.Change{Files: []client.Operation{marker}})
	if err != nil {
		return err
	}
	b.barrier.version = receipt.Position
	return b.waitForMarkers(ctx, directory, stage)
}

func (b *Benchmark) waitForMarkers(ctx context.Context, directory string, stage uint64) error {
	markerCount := 0
	for entry, err := range b.source.ListFiles(ctx, b.barrier.version-1, directory) {
		if err != nil {
			return err
		}
		if entry.Size == stage {
			markerCount++
		}
	}
	for event, err := range b.source.Client.FollowHistory(ctx, client.HistoryFilter{From: b.barrier.version, Prefix: directory}) {
		if err != nil {
			return fmt.Errorf("%d of %d workers are ready: %w", markerCount, b.config.WorkerCount, err)
		}
		if event.Change != nil && event.Change.Operations[0].Size == stage {
			markerCount++
		}
		if markerCount == b.config.WorkerCount {
			storeMaximum(&b.seenPosition, event.Position)
			break
		}
	}
	return nil
}

// runAfterBarrier makes sample take equally long on every worker, so that they stay in step.
func (b *Benchmark) runAfterBarrier(sample func()) {
	end := time.Now().Add(sampleDelay)
	if sample(); b.config.WorkerCount > 1 {
		time.Sleep(time.Until(end))
	}
}
