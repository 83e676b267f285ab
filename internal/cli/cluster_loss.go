package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

func newAcceptDataLossCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "accept-data-loss SHARD|archive", Short: "Give up the data that a shard or the archive has lost", Args: cobra.ExactArgs(1),
		Long: "With a shard, checkpoints omit the records that none of its log servers has. Use it only if no former disk has them:\n" +
			"their versions then read as content_lost, for ever. See \"Lost content\" in docs/operations.md.\n" +
			"With \"archive\", the nodes delete old data again although a rebuild has failed, or the archive cannot be read.\n" +
			"See \"Damage\" in docs/backup.md. `cutlog status` prints the command that applies.",
	}
	flags := addClientFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return runAdminRequest(command, flags, func(ctx context.Context, dialer *transport.Dialer) error {
			if err := control.NewClient(dialer).AcceptDataLoss(ctx, arguments[0]); err != nil {
				return err
			}
			if arguments[0] == protocol.ArchiveLossName {
				return printText(command, "accepted the damage or outage of the archive; the nodes delete old data again\n")
			}
			return printText(command, "accepted the loss of the records that shard %s lacks now; the next checkpoint omits them\n", arguments[0])
		})
	}
	return command
}
