package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/tools/mcpserver"
)

func init() { registerCommand(groupWrite, newMCPCommand) }

func newMCPCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "mcp", Short: "Serve read, list, save and history tools to a coding agent, over standard input and output", Args: refuseArguments,
	}
	flags := addClientFlags(command)
	agent := new(string)
	command.Flags().StringVar(agent, "agent", "", "the agent's `name` (default $CUTLOG_AGENT, or a new name)")
	command.RunE = func(command *cobra.Command, _ []string) error {
		name, isDefault, err := flags.selectAgentName(*agent, defaultAgentName)
		if err != nil {
			return err
		}
		if isDefault {
			name = appendRandomSuffix(name)
		}
		if err := change.ValidateAgentName(name); err != nil {
			return err
		}
		if _, err := flags.getConfig(); err != nil {
			return err
		}
		dial := func(ctx context.Context) (*client.Client, error) { return flags.dialClient(ctx, client.Config{}) }
		if err := mcpserver.Serve(command.Context(), dial, name, command.InOrStdin(), command.OutOrStdout()); command.Context().Err() == nil {
			return err
		}
		return nil
	}
	return command
}
