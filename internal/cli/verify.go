package cli

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/bench/checker"
	"github.com/civet-labs/cutlog/internal/bench/loadgen"
)

func init() { registerCommand(groupMeasure, newVerifyCommand) }

var errVerificationFailed = errors.New("the history failed verification")

func newVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "verify [RECORDS...]", Short: "Replay the history and check it with an independent model",
		Long: "Checks order, outcomes, winners and hashes at every position, and reads and lists at random positions.\n" +
			"RECORDS are record files of `cutlog bench --output-dir`, or directories that are searched for them.\n" +
			"With them, it also checks the history against everything that those clients sent and got back.",
	}
	options := checker.NewOptions()
	command.Flags().Uint64Var(&options.StartPosition, "after", 0, "start from the tree at this `position`, and check only the later changes")
	command.Flags().IntVar(&options.SampleCount, "samples", options.SampleCount, "number of reads at random positions")
	command.Flags().DurationVar(&options.PublishTimeout, "publish-timeout", options.PublishTimeout,
		"wait for acknowledged saves to be published")
	timeout := command.Flags().Duration("timeout", time.Minute, "how long to wait for each response of the cluster")
	isJSON, connection := addJSONFlag(command), addClientFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if options.SampleCount < 0 {
			return newUsageError("--samples is %d, expected 0 or more", options.SampleCount)
		}
		if err := validateTimeout(*timeout); err != nil {
			return err
		}
		if options.RecordPaths, err = loadgen.FindOutputFiles(arguments, loadgen.RecordExtension); err != nil {
			return err
		}
		dialContext, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		connected, err := connection.dialClient(dialContext, client.Config{ReadTimeout: *timeout})
		if err != nil {
			return err
		}
		defer connected.Close()
		result, err := checker.Verify(command.Context(), checker.ClientSource{Client: connected, Timeout: *timeout}, options)
		if err != nil {
			return err
		}
		if *isJSON {
			err = printJSON(command, result)
		} else {
			err = printText(command, "%s\n", result)
		}
		if !result.Verified {
			return errVerificationFailed
		}
		return err
	}
	return command
}
