package cli

import (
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
		store, err := flags.dialClient(command.Context(), client.Config{})
		if err != nil {
			return err
		}
		defer store.Close()
		if err := mcpserver.Serve(command.Context(), store, name, command.InOrStdin(), command.OutOrStdout()); command.Context().Err() == nil {
			return err
		}
		return nil
	}
	return command
}
