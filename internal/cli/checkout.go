package cli

import (
	"context"
	"errors"
	"slices"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/tools/checkout"
)

func init() { registerCommand(groupDirectory, newCheckoutCommand) }

func newCheckoutCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "checkout DIRECTORY", Short: "Write the tree into a new directory", Args: cobra.ExactArgs(1),
		Long: "Write the tree into a missing or empty directory, in which sync, changes and save then work.\n" +
			"After an interruption, run the same command again.",
		Example: "  cutlog checkout work\n  cutlog checkout build --at 9001 --prefix src --prefix third_party",
	}
	flags, at := addStoreFlags(command), addAtFlag(command)
	flags.verifiesOwnCheckout = true
	prefixFlags := command.Flags().StringArray("prefix", nil, "check out only this `directory`; may be repeated")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		prefixes, err := resolvePaths(*prefixFlags)
		if err != nil {
			return err
		}
		store, positions, err := flags.openStore(*at)
		if err != nil {
			return err
		}
		defer store.Close()
		for _, prefix := range prefixes {
			err := checkCheckoutPrefix(command.Context(), store, positions[0], prefix)
			isNested := slices.ContainsFunc(prefixes, func(outer string) bool { return change.HasPrefix(prefix, outer) })
			if isNested && errors.Is(err, client.ErrNotFound) {
				err = warnAboutPath(command, err) // the outer prefix has whatever the user meant
			}
			if err != nil {
				return err
			}
		}
		config, err := flags.getConfig()
		if err != nil {
			return err
		}
		settings := checkout.Settings{Servers: config.Servers, Prefixes: prefixes, HistoryID: store.GetHistoryID()}
		local, err := checkout.Create(arguments[0], settings)
		if err != nil {
			return err
		}
		defer local.Close()
		return flags.syncCheckout(local, store, positions[0])
	}
	return command
}

// checkCheckoutPrefix also accepts a directory that was created after position, which a later sync brings.
func checkCheckoutPrefix(ctx context.Context, store *client.Client, position uint64, prefix string) error {
	snapshot := store.NewSnapshot(position)
	if err := checkPathKind(ctx, snapshot, prefix, kindDirectory); !errors.Is(err, client.ErrNotFound) {
		return err
	}
	head, err := store.OpenSnapshot(ctx, "")
	if err != nil {
		return err
	}
	return checkPathKind(ctx, head, prefix, kindDirectory)
}
