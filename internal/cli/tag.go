package cli

import (
	"cmp"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/internal/access/reader"
)

func init() { registerCommand(groupRead, newTagCommand) }

func newTagCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "tag [NAME [POSITION]]", Short: "List, set or delete names for positions", Args: cobra.MaximumNArgs(2),
		Long:    "Without arguments, list the tags. With NAME, create or move that tag;\nPOSITION, or --at, defaults to the head.",
		Example: "  cutlog tag\n  cutlog tag nightly 9001\n  cutlog tag --delete nightly",
	}
	at, asJSON := addAtFlag(command), addJSONFlag(command)
	isDelete := command.Flags().BoolP("delete", "d", false, "delete the tag NAME")
	command.MarkFlagsMutuallyExclusive("at", "delete")
	printTags := func(tags ...reader.Tag) (err error) {
		for _, tag := range tags {
			if *asJSON {
				err = printJSON(command, tag)
			} else {
				err = printText(command, "%s %d\n", tag.Name, tag.Position)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	setReadAction(command, func(session *readSession, arguments []string) error {
		ctx := session.queryContext
		switch {
		case (*isDelete || *at != "") && len(arguments) != 1:
			return newUsageError("--delete and --at need NAME and no other argument")
		case *isDelete:
			return session.DeleteTag(ctx, arguments[0])
		case len(arguments) == 0:
			tags, err := session.ListTags(ctx)
			return cmp.Or(err, printTags(tags...))
		}
		position, err := session.ResolvePosition(ctx, cmp.Or(*at, getOptionalArgument(arguments, 1)))
		if err != nil {
			return err
		}
		if err := session.SetTag(ctx, arguments[0], position); err != nil {
			return err
		}
		return printTags(reader.Tag{Name: arguments[0], Position: position})
	})
	return command
}
