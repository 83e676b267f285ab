package loadgen

import (
	"context"
	"fmt"
	"time"

	"github.com/civet-labs/cutlog/client"
)

// ExchangeReports sends this worker's report to worker 0 through the store, so that the workers need no other channel.
// It returns the merged report on worker 0. On any other worker, and with an error, it returns own.
func (b *Benchmark) ExchangeReports(ctx context.Context, own *Report, timeout time.Duration) (*Report, error) {
	if b.config.WorkerCount == 1 {
		return own, nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	directory := b.formatRunPath("reports")
	if b.config.WorkerIndex > 0 {
		return own, b.sendReport(ctx, directory, own)
	}
	merged, err := b.collectReports(ctx, directory, own)
	if err != nil {
		return own, fmt.Errorf("this report covers only worker 0: %w", err)
	}
	return merged, nil
}

func (b *Benchmark) sendReport(ctx context.Context, directory string, report *Report) error {
	data, err := encodeReport(report)
	if err != nil {
		return err
	}
	file := client.Put(formatWorkerPath(directory, b.config.WorkerIndex), data, client.BaseVersion(0))
	if _, err := saveUntilAccepted(ctx, b.barrier.agent, client.Change{Files: []client.Operation{file}}); err != nil {
		return fmt.Errorf("send the report to worker 0: %w", err)
	}
	return nil
}

func (b *Benchmark) collectReports(ctx context.Context, directory string, own *Report) (*Report, error) {
	sizes, waitError := b.waitForFiles(ctx, directory, b.config.WorkerCount-1, 0)
	var paths []string
	var missingIndexes []int
	for index := 1; index < b.config.WorkerCount; index++ {
		if paths = append(paths, formatWorkerPath(directory, index)); sizes[paths[index-1]] == 0 {
			missingIndexes = append(missingIndexes, index)
		}
	}
	if waitError != nil {
		return nil, fmt.Errorf("workers %v sent no report: %w", missingIndexes, waitError)
	}
	reports := []*Report{own}
	for _, path := range paths {
		_, data, err := b.source.ReadFile(ctx, b.seenPosition.Load(), path)
		if err != nil {
			return nil, err
		}
		report, err := decodeReport(path, data)
		if err != nil {
			return nil, err
		}
		reports = append(reports, report)
	}
	return Merge(reports)
}
