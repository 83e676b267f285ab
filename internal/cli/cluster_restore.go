package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/internal/deploy/launcher"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

func newRestoreCopiesCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "restore-copies", Short: "Begin a new history from copies of the nodes' directories", Args: refuseArguments,
		Long: "Run it on one host while every node is stopped. It prints the new history ID.\n" +
			"Pass that ID as --history on each other host that has a copy, and then start the cluster.\n" +
			"It also takes the directory of `cutlog dev`. See docs/restore-copies.md.",
	}
	var dataDirectory string
	addDataDirectoryFlag(command, &dataDirectory)
	givenID := command.Flags().String("history", "", "the history `ID` that this command printed on the first host")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if command.Flags().Changed("history") && !cluster.IsRestoredHistoryID(*givenID) {
			return newUsageError("--history is %.80q, expected the ID that this command printed on the first host", *givenID)
		}
		historyID, err := launcher.RestoreCopies(command.Context(), dataDirectory, *givenID)
		if err != nil {
			return err
		}
		if *givenID == "" {
			command.PrintErrf("On each other host with a copy, run `cutlog cluster restore-copies --history %s`. Then start the cluster.\n",
				historyID)
		}
		return printText(command, "%s\n", historyID)
	}
	return command
}

func newFinishRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "finish-restore --last-position N", Short: "Let a restore from copies drop every change after a position", Args: refuseArguments,
		Long: "A restore waits for this command if the copies lack a change, or cannot show that they have all.\n" +
			"`cutlog status` then says what is missing, and names the last position that can stay.",
	}
	flags := addClientFlags(command)
	lastPosition := command.Flags().Uint64("last-position", 0, "the last `position` that stays")
	cobra.CheckErr(command.MarkFlagRequired("last-position"))
	command.RunE = func(command *cobra.Command, _ []string) error {
		return runAdminRequest(command, flags, func(ctx context.Context, dialer *transport.Dialer) error {
			if err := control.NewClient(dialer).FinishRestore(ctx, *lastPosition); err != nil {
				return err
			}
			return printText(command, "the restored history continues after position %d\n", *lastPosition)
		})
	}
	return command
}

func newConfirmMoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "confirm-move", Short: "Declare that copied directories were moved, and keep their history", Args: refuseArguments,
		Long: "Run it on each host with moved directories, while its nodes are stopped.\n" +
			"The originals must not have run since they were copied, and must never run again.\n" +
			"Otherwise use restore-copies, or published positions are given to other changes.",
	}
	var dataDirectory string
	addDataDirectoryFlag(command, &dataDirectory)
	command.RunE = func(command *cobra.Command, _ []string) error {
		copyCount, err := launcher.ConfirmMove(dataDirectory)
		if err != nil {
			return err
		}
		return printText(command, "confirmed %d moved directories in %s\n", copyCount, dataDirectory)
	}
	return command
}
