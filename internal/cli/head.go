package cli

import "github.com/spf13/cobra"

func init() { registerCommand(groupRead, newHeadCommand) }

func newHeadCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "head", Short: "Print the newest position", Args: refuseArguments,
		Long:    "Print the newest position, or the one that --at names.\nWith --json, also print its history hash and tree digest.",
		Example: "  cutlog head\n  cutlog head --at nightly --json",
	}
	at, asJSON := addAtFlag(command), addJSONFlag(command)
	setReadAction(command, func(session *readSession, _ []string) error {
		state, err := session.ResolveState(session.queryContext, *at)
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(command, state)
		}
		return printText(command, "%d\n", state.Position)
	})
	return command
}
