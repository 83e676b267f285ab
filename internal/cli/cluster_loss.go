package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

func newAcceptDataLossCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "accept-data-loss SHARD", Short: "Let checkpoints give up the records that no log server of a shard has", Args: cobra.ExactArgs(1),
		Long: "Use it only if no former disk has those records: their versions then read as content_lost, for ever.\n" +
			"`cutlog status` names the shard. See \"Lost content\" in docs/operations.md.",
	}
	flags := addClientFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return runAdminRequest(command, flags, func(ctx context.Context, dialer *transport.Dialer) error {
			if err := control.NewClient(dialer).AcceptDataLoss(ctx, arguments[0]); err != nil {
				return err
			}
			return printText(command, "accepted the loss of the records that shard %s lacks now; the next checkpoint omits them\n", arguments[0])
		})
	}
	return command
}
