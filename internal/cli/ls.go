package cli

import (
	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/internal/model/change"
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
	printEntry := func(entry change.Entry) error {
		switch {
		case *asJSON:
			return printJSON(command, change.NewJSONEntry(entry))
		case *isLong:
			return printText(command, "%-10s %10d %10d %s\n", entry.Mode, entry.Version, entry.Size, quoteText(entry.Path))
		default:
			return printText(command, "%s\n", quoteText(entry.Path))
		}
	}
	setReadAction(command, func(session *readSession, arguments []string) error {
		prefix, err := resolvePath(getOptionalArgument(arguments, 0))
		if err != nil {
			return err
		}
		state, err := session.ResolveState(session.queryContext, *at)
		if err != nil {
			return err
		}
		isEmpty := true
		for entry, err := range session.ListFiles(command.Context(), state.Position, prefix) {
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
		return warnAboutPath(command, checkPathKind(session.queryContext, tree, prefix, kindDirectory))
	})
	return command
}
