package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/client"
)

func init() { registerCommand(groupWrite, newRemoveCommand) }

func newRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "rm PATH", Short: "Delete one file", Args: cobra.ExactArgs(1),
		Long:    "Delete PATH. That needs the version that was read as the base, or --force.\nThe exit code is 3 on a conflict.",
		Example: "  cutlog rm notes/a.txt --base-version 41",
	}
	flags, baseFlags := addWriteFlags(command), addBaseFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		path, err := resolveFilePath(arguments[0])
		if err != nil {
			return err
		}
		if command.Flags().Changed("base-version") && baseFlags.version == 0 {
			command.PrintErrln("cutlog: --base-version 0 requires the file to be absent, so this change deletes nothing")
		}
		return flags.saveChange(command, func(ctx context.Context, store *client.Client) ([]client.Operation, error) {
			base, err := baseFlags.selectBase(func() (uint64, error) {
				entry, err := statHeadFile(ctx, store, path)
				if err == nil && !baseFlags.isForced {
					err = newUsageError("deleting %s needs the version that you read as --base-version, or --force", quoteText(entry.Path))
				}
				return entry.Version, err
			})
			return []client.Operation{client.Delete(path, base)}, err
		})
	}
	return command
}
