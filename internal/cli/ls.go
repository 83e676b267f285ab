package cli

import (
	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/tools/pathkind"
)

func init() { registerCommand(groupRead, newListCommand) }

func newListCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "ls [PREFIX]", Short: "List files", Args: cobra.MaximumNArgs(1),
		Long:    "List every file inside the directory PREFIX, or in the whole tree, in byte order.",
		Example: "  cutlog ls src --at nightly --long",
	}
	at, asJSON := addAtFlag(command), addJSONFlag(command)
	isLong := command.Flags().BoolP("long", "l", false, "also print each file's mode, version and size")
	depth := command.Flags().Uint("depth", 0, "1 lists only what is directly inside PREFIX; subdirectories end with a slash")
	printEntry := func(entry change.DirectoryEntry) error {
		switch {
		case entry.IsDirectory && *asJSON:
			return printJSON(command, entry)
		case entry.IsDirectory && *isLong:
			return printText(command, "%-10s %10s %10s %s\n", "directory", "-", "-", quoteText(entry.Path+"/"))
		case entry.IsDirectory:
			return printText(command, "%s\n", quoteText(entry.Path+"/"))
		case *asJSON:
			return printJSON(command, change.NewJSONEntry(entry.Entry))
		case *isLong:
			return printText(command, "%-10s %10d %10d %s\n", entry.Mode, entry.Version, entry.Size, quoteText(entry.Path))
		default:
			return printText(command, "%s\n", quoteText(entry.Path))
		}
	}
	setReadAction(command, func(session *readSession, arguments []string) error {
		if *depth > 1 {
			return apierror.New(apierror.InvalidArgument, "--depth is %d, expected 1, or 0 for no limit", *depth)
		}
		prefix, err := resolvePath(getOptionalArgument(arguments, 0))
		if err != nil {
			return err
		}
		state, err := session.ResolveState(session.queryContext, *at)
		if err != nil {
			return err
		}
		entries := session.ListDirectory(command.Context(), state.Position, prefix)
		if *depth == 0 {
			entries = func(yield func(change.DirectoryEntry, error) bool) {
				session.ListFiles(command.Context(), state.Position, prefix)(func(entry change.Entry, err error) bool {
					return yield(change.DirectoryEntry{Entry: entry}, err)
				})
			}
		}
		isEmpty := true
		for entry, err := range entries {
			if isEmpty = false; err == nil {
				err = printEntry(entry)
			}
			if err != nil {
				return err
			}
		}
		if !isEmpty {
			return nil
		}
		tree := readerSnapshot{session.Reader, state.Position}
		return warnAboutPath(command, pathkind.Check(session.queryContext, tree, prefix, pathkind.Directory))
	})
	return command
}
