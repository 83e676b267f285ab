// Command bench-agent-names measures memory and latency against the number of agent names, on a tree of fixed size. It needs Linux.
//
//	go run ./scripts/bench-agent-names [flags] BINARY
//
// It starts a cluster with an archive, and measures after a sixth of the names and after all of them.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"
)

var (
	nameCount        = flag.Int("names", 1_000_000, "agent names")
	changeCount      = flag.Int("changes", 30, "changes of each name")
	fileCount        = flag.Int("files", 1000, "files; one agent at a time writes each")
	probeRate        = flag.Int("probe-rate", 2000, "saves per second while the latency is measured")
	probeDuration    = flag.Duration("probe-duration", 25*time.Second, "length of each measurement; it should exceed the checkpoint interval")
	profileDirectory = flag.String("profiles", "", "existing directory for the nodes' last heap profiles")
	diskLimit        = flag.String("disk-limit", "2GiB", "the most that each node stores; the archive is not limited")
	measuresRestore  = flag.Bool("restore", false, "finally restore the cluster from its archive")
	loadTimeout      = flag.Duration("load-timeout", 160*time.Second, "time after which no further name saves")
)

// figures maps the name of each measurement to its value.
type figures map[string]float64

func main() {
	if flag.Parse(); flag.NArg() != 1 {
		log.Fatal("usage: bench-agent-names [flags] BINARY")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runBenchmark(ctx, flag.Arg(0))
	if stop(); err != nil {
		log.Fatal(err)
	}
}

func runBenchmark(ctx context.Context, binary string) error {
	target, err := startCluster(ctx, binary)
	defer target.remove()
	if err != nil {
		return err
	}
	load, remaining := newWorkload(target.client), *loadTimeout
	results := [2]figures{{}, {}}
	for stage, stageNameCount := range []int{*nameCount / 6, *nameCount} {
		startTime, result := time.Now(), results[stage]
		if err := load.addNames(ctx, stageNameCount, startTime.Add(remaining)); err != nil {
			return err
		}
		remaining -= time.Since(startTime)
		result["agent names"], result["changes"] = float64(load.usedNameCount), float64(load.usedNameCount**changeCount)
		log.Printf("%d names have saved; this stage took %v", load.usedNameCount, time.Since(startTime).Round(time.Second))
		// The names save as fast as the cluster allows, which leaves a backlog of uploads that has nothing to do with their number.
		for range 2 {
			if _, err := target.client.Backup(ctx); err != nil {
				return err
			}
		}
		for _, measure := range []func(context.Context, figures) error{load.measureLatency, target.measureCheckpoint, target.measureNodes} {
			if err := measure(ctx, result); err != nil {
				return err
			}
		}
	}
	fmt.Printf("%-36s %12s %12s %6s\n", "", "first", "last", "ratio")
	for _, name := range slices.Sorted(maps.Keys(results[1])) {
		fmt.Printf("%-36s %12.1f %12.1f %6.2f\n", name, results[0][name], results[1][name], results[1][name]/results[0][name])
	}
	if err := target.printRestartTimes(ctx); err != nil || !*measuresRestore {
		return err
	}
	return printRestoreTime(ctx, binary, target, load)
}

// printRestoreTime also verifies the epochs and next sequences of some names in the restored cluster.
func printRestoreTime(ctx context.Context, binary string, source *devCluster, load *workload) error {
	source.stopProcesses()
	startTime := time.Now()
	restored, err := startCluster(ctx, binary, "--restore", "file://"+source.getArchiveDirectory())
	defer restored.remove()
	if err != nil {
		return err
	}
	fmt.Printf("a restored cluster is ready after %.1f s\n", time.Since(startTime).Seconds())
	load.client = restored.client
	return load.measureLatency(ctx, figures{})
}
