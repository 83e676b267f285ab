package cli

import (
	"context"
	"log/slog"
	"os"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/bench/demo"
	"github.com/civet-labs/cutlog/internal/bench/loadgen"
	"github.com/civet-labs/cutlog/internal/deploy/launcher"
)

func init() { registerCommand(groupRun, newDemoCommand) }

const (
	// The demo's rate leaves room for eleven nodes and the agents on a small machine.
	demoRatePerCore  = 500
	maxDemoRate      = 20_000
	demoStartTimeout = 2 * time.Minute
)

func newDemoCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "demo", Short: "Start a temporary cluster, run a short campaign, and verify it", Args: refuseArguments,
	}
	config := loadgen.NewConfig()
	config.FileCount, config.FileSize = 10_000, 2048
	command.Flags().IntVar(&config.AgentCount, "agents", 1000, "number of agents")
	command.Flags().Float64Var(&config.Rate, "rate", float64(min(demoRatePerCore*runtime.GOMAXPROCS(0), maxDemoRate)), "saves per second")
	command.Flags().DurationVar(&config.Duration, "duration", 5*time.Second, "length of the campaign")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := config.Validate(); err != nil {
			return newUsageError("%v", err)
		}
		directory, err := os.MkdirTemp("", "cutlog-demo-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(directory)
		startContext, cancel := context.WithTimeout(command.Context(), demoStartTimeout)
		defer cancel()
		dev, err := launcher.StartDev(startContext, launcher.DevOptions{
			DataDirectory: directory, Listen: "127.0.0.1:0", Counts: devCounts,
			Logger: slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil)),
		})
		if err != nil {
			return err
		}
		defer dev.Stop()
		if err := printText(command, "Started a cluster of %d processes in %s, which is deleted at the end.\n",
			len(dev.Nodes), directory); err != nil {
			return err
		}
		config.Client = client.Config{Servers: dev.File.ListGatewayURLs()}
		return demo.Run(command.Context(), config, command.OutOrStdout())
	}
	return command
}
