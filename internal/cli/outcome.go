package cli

import (
	"context"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/client"
)

func init() { registerCommand(groupWrite, newOutcomeCommand) }

func newOutcomeCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "outcome AGENT SEQUENCE", Short: "Print the receipt of a change", Args: cobra.ExactArgs(2),
		Long: "Print the receipt of a change. If it is durable but not published within --timeout, the\n" +
			"status is durable. The exit code is 3 for a change that lost, and 1 for one that is not durable\n" +
			"or whose outcome no indexer can supply.",
		Example: "  cutlog outcome a17 42 --json",
	}
	flags, asJSON := addClientFlags(command), addJSONFlag(command)
	timeout := command.Flags().Duration("timeout", defaultStoreTimeout, "how long to wait for the outcome")
	epoch := command.Flags().Uint64("epoch", 0, "only a change that this `epoch` saved, since another writer may have taken the sequence")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		sequence, err := strconv.ParseUint(arguments[1], 10, 64)
		if err != nil || sequence == 0 {
			return newUsageError("SEQUENCE is %q, expected an integer from 1", arguments[1])
		}
		if *epoch == 0 && command.Flags().Changed("epoch") {
			return newUsageError("--epoch is 0, but epochs start at 1")
		}
		if err := validateTimeout(*timeout); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		store, err := flags.dialClient(ctx, client.Config{})
		if err != nil {
			return err
		}
		defer store.Close()
		receipt, err := store.WaitForOutcomeInEpoch(ctx, arguments[0], *epoch, sequence)
		if err != nil && receipt.Status != client.StatusDurable {
			return err
		}
		return printReceipt(command, receipt, *asJSON)
	}
	return command
}
