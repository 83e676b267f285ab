package cli

import (
	"errors"
	"slices"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/tools/checkout"
	"github.com/civet-labs/cutlog/internal/tools/pathkind"
)

func init() { registerCommand(groupDirectory, newCheckoutCommand) }

func newCheckoutCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "checkout DIRECTORY", Short: "Write the tree into a new directory", Args: cobra.ExactArgs(1),
		Long: "Write the tree into a missing or empty directory, in which sync, changes and save then work.\n" +
			"After an interruption, run the same command again.",
		Example: "  cutlog checkout work\n  cutlog checkout build --at 9001 --prefix src --prefix go.mod",
	}
	flags, at := addStoreFlags(command), addAtFlag(command)
	flags.verifiesOwnCheckout = true
	prefixFlags := command.Flags().StringArray("prefix", nil, "check out only this `path`, a directory or a file; may be repeated")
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
		if err := checkCheckoutPrefixes(command, store, positions[0], prefixes); err != nil {
			return err
		}
		config, err := flags.getConfig()
		if err != nil {
			return err
		}
		settings := checkout.Settings{Prefixes: prefixes, HistoryID: store.GetHistoryID()}
		if settings.Servers, err = transport.ResolveSocketPaths(config.Servers); err != nil {
			return err
		}
		local, err := checkout.Create(arguments[0], settings)
		if err != nil {
			return err
		}
		defer local.Close()
		cache := flags.openOptionalCache()
		defer cache.Close()
		return flags.syncCheckout(local, store, cache, positions[0])
	}
	return command
}

// checkCheckoutPrefixes also accepts a path that was created after position, which a later sync brings.
func checkCheckoutPrefixes(command *cobra.Command, store *client.Client, position uint64, prefixes []string) error {
	ctx := command.Context()
	for _, prefix := range prefixes {
		err := pathkind.Check(ctx, store.NewSnapshot(position), prefix, pathkind.Directory)
		if errors.Is(err, client.ErrNotFound) {
			var head client.Snapshot
			if head, err = store.OpenSnapshot(ctx, ""); err == nil {
				err = pathkind.Check(ctx, head, prefix, pathkind.Directory)
			}
		}
		isNested := slices.ContainsFunc(prefixes, func(outer string) bool { return change.HasPrefix(prefix, outer) })
		if isNested && errors.Is(err, client.ErrNotFound) {
			err = warnAboutPath(command, err) // the outer prefix has whatever the user meant
		}
		if err != nil && !errors.Is(err, pathkind.ErrWrongKind) {
			return err
		}
	}
	return nil
}
