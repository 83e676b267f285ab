package cli

import (
	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/internal/tools/checkout"
)

func init() { registerCommand(groupDirectory, newCheckoutCommand) }

func newCheckoutCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "checkout DIRECTORY", Short: "Write the tree into a new directory", Args: cobra.ExactArgs(1),
		Long:    "Write the tree into a missing or empty directory, in which sync, changes and save then work.\nAfter an interruption, run the same command again.",
		Example: "  cutlog checkout work\n  cutlog checkout build --at 9001 --prefix src --prefix third_party",
	}
	flags, at := addStoreFlags(command), addAtFlag(command)
	prefixes := command.Flags().StringArray("prefix", nil, "check out only this `directory`; may be repeated")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		store, positions, err := flags.openStore(*at)
		if err != nil {
			return err
		}
		defer store.Close()
		config, err := flags.getConfig()
		if err != nil {
			return err
		}
		local, err := checkout.Create(arguments[0], checkout.Settings{Servers: config.Servers, Prefixes: *prefixes})
		if err != nil {
			return err
		}
		defer local.Close()
		return flags.syncCheckout(local, store, positions[0])
	}
	return command
}
