package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

func newAcceptRebuildCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "accept-rebuild HASH", Short: "Serve a rebuilt history that differs from the published one", Args: cobra.ExactArgs(1),
		Long: "Use it only if no copy of the published history is left: outcomes and files may change.\n" +
			"`cutlog status` names the hash. See \"Split records\" in docs/operations.md.",
	}
	flags := addClientFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return runAdminRequest(command, flags, func(ctx context.Context, dialer *transport.Dialer) error {
			if err := control.NewClient(dialer).AcceptRebuild(ctx, arguments[0]); err != nil {
				return err
			}
			return printText(command, "accepted the rebuilt history; empty each indexer that still holds the earlier one\n")
		})
	}
	return command
}
