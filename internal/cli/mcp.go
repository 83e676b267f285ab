package cli

import (
	"cmp"
	"context"
	"os"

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
		if err := change.ValidateAgentName(cmp.Or(*agent, os.Getenv("CUTLOG_AGENT"), defaultAgentName)); err != nil {
			return err
		}
		if _, err := flags.getConfig(); err != nil {
			return err
		}
		dial := func(ctx context.Context) (*client.Client, string, error) {
			name, isDefault, err := flags.selectAgentName(*agent, defaultAgentName) // it may ask a local proxy
			if err != nil {
				return nil, "", err
			}
			if isDefault {
				name = appendRandomSuffix(name)
			}
			store, err := flags.dialClient(ctx, client.Config{})
			return store, name, err
		}
		if err := mcpserver.Serve(command.Context(), dial, command.InOrStdin(), command.OutOrStdout()); command.Context().Err() == nil {
			return err
		}
		return nil
	}
	return command
}
