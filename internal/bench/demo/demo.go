// Package demo implements `cutlog demo`.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/bench/loadgen"
)

const (
	examplePath = "src/greeting.txt"
	// A terminal redraws one progress line; other outputs get a line at a time.
	terminalProgressInterval = 100 * time.Millisecond
	logProgressInterval      = time.Second
)

// Run shows a conflict, runs the campaign that config describes, reads old
// positions, and verifies the history.
func Run(ctx context.Context, config loadgen.Config, output io.Writer) error {
	connected, err := client.Dial(ctx, config.Client)
	if err != nil {
		return err
	}
	defer connected.Close()
	fmt.Fprintf(output, "\n1. Two agents edit the same version of %s.\n", examplePath)
	firstPosition, err := showConflict(ctx, connected, output)
	if err != nil {
		return err
	}
	fmt.Fprintf(output, "\n2. %d agents save %.0f changes/s to %d files for %s.\n",
		config.AgentCount, config.Rate, config.FileCount, config.Duration)
	benchmark, err := loadgen.Prepare(ctx, config)
	if err != nil {
		return err
	}
	defer benchmark.Close()
	report, err := runCampaign(ctx, benchmark, output)
	if err != nil {
		return err
	}
	fmt.Fprint(output, "\n3. Every position stays readable.\n")
	if err := showReads(ctx, connected, firstPosition, output); err != nil {
		return err
	}
	fmt.Fprint(output, "\n4. An independent model replays the history and checks every response.\n")
	if err := benchmark.Verify(ctx, report); err != nil {
		return err
	}
	fmt.Fprintf(output, "   %s\n", report.Verification)
	if !report.Verified {
		return errors.New("the history failed verification")
	}
	_, err = fmt.Fprintf(output, "\n%d saves applied and %d lost a conflict, at %.0f/s; %d were refused and %d "+
		"unanswered.\nDurable: %s\nOutcome: %s\n"+
		"For a cluster of your own, run: cutlog dev --data-dir DIRECTORY\n",
		report.Applied, report.Conflicts, report.SavesPerSecond, report.Refused, report.Unanswered, report.Ack, report.Outcome)
	return err
}

// showConflict returns the position at which the example file was created.
func showConflict(ctx context.Context, connected *client.Client, output io.Writer) (uint64, error) {
	created, err := saveExample(ctx, connected, "alice", "hello", 0, output)
	if err != nil {
		return 0, err
	}
	if _, err := saveExample(ctx, connected, "bob", "hello from bob", created, output); err != nil {
		return 0, err
	}
	_, err = saveExample(ctx, connected, "alice", "hello from alice", created, output)
	return created, err
}

func saveExample(
	ctx context.Context, connected *client.Client, name, content string, baseVersion uint64, output io.Writer,
) (uint64, error) {
	agent, err := connected.OpenAgent(ctx, name)
	if err != nil {
		return 0, err
	}
	put := client.Put(examplePath, []byte(content), client.BaseVersion(baseVersion))
	receipt, err := agent.Save(ctx, client.Change{Files: []client.Operation{put}})
	if err != nil {
		return 0, err
	}
	fmt.Fprintf(output, "   %-5s saves %-18q on version %d: %s at position %d", name, content, baseVersion, receipt.Status, receipt.Position)
	for _, conflict := range receipt.Conflicts {
		fmt.Fprintf(output, " (%s won at position %d)", conflict.Agent, conflict.Position)
	}
	fmt.Fprintln(output)
	return receipt.Position, agent.Close(ctx)
}

func runCampaign(ctx context.Context, benchmark *loadgen.Benchmark, output io.Writer) (*loadgen.Report, error) {
	interval, separator := logProgressInterval, "\n"
	if isTerminal(output) {
		interval, separator = terminalProgressInterval, "\r"
	}
	printProgress := func(end string) {
		counts := benchmark.GetCounts()
		fmt.Fprintf(output, "   %7d sent  %7d durable  %7d applied  %5d conflicts%s",
			counts.Offered, counts.Acknowledged, counts.Applied, counts.Conflicts, end)
	}
	var printer sync.WaitGroup
	done := make(chan struct{})
	printer.Go(func() {
		for {
			select {
			case <-done:
				printProgress("\n")
				return
			case <-time.After(interval):
				printProgress(separator)
			}
		}
	})
	defer printer.Wait()
	defer close(done)
	return benchmark.Run(ctx)
}

func isTerminal(output io.Writer) bool {
	file, isFile := output.(*os.File)
	if !isFile {
		return false
	}
	information, err := file.Stat()
	return err == nil && information.Mode()&os.ModeCharDevice != 0
}

func showReads(ctx context.Context, connected *client.Client, oldPosition uint64, output io.Writer) error {
	head, err := connected.GetHead(ctx)
	if err != nil {
		return err
	}
	for _, position := range []uint64{oldPosition, head.Position} {
		file, err := connected.NewSnapshot(position).ReadFile(ctx, examplePath)
		if err != nil {
			return err
		}
		fmt.Fprintf(output, "   %s at position %d: %q (version %d)\n", examplePath, position, file.Content, file.Version)
	}
	return nil
}
