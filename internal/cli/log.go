package cli

import (
	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/internal/access/reader"
	"github.com/civet-labs/cutlog/internal/model/change"
)

func init() { registerCommand(groupRead, newLogCommand) }

// historyFlags are shared by log and watch.
type historyFlags struct {
	filter   reader.HistoryFilter
	from, to string
	asJSON   *bool
}

func addHistoryFlags(command *cobra.Command, defaultFrom, defaultTo string) *historyFlags {
	flags := &historyFlags{asJSON: addJSONFlag(command)}
	command.Flags().StringVar(&flags.from, "from", "", "first `position` or tag (default: "+defaultFrom+")")
	command.Flags().StringVar(&flags.to, "to", "", "last `position` or tag (default: "+defaultTo+")")
	command.Flags().StringVar(&flags.filter.Agent, "agent", "", "only the changes of this `agent`")
	command.Flags().StringVar(&flags.filter.Path, "path", "", "only the changes with an operation on this `file`")
	command.Flags().StringVar(&flags.filter.Prefix, "prefix", "", "only the changes with an operation inside this `directory`")
	command.Flags().Uint64VarP(&flags.filter.Limit, "limit", "n", 0, "stop after `count` changes")
	return flags
}

func (f *historyFlags) printChange(command *cobra.Command, published *change.Published) error {
	if *f.asJSON {
		return printJSON(command, change.NewJSONPublished(published))
	}
	return printText(command, "%s", formatChange(published))
}

func newLogCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "log", Short: "List changes", Args: refuseArguments,
		Long:    "List changes, oldest first. Changes that lost a conflict are included.",
		Example: "  cutlog log --reverse -n 20\n  cutlog log --agent a17 --prefix src --from imported",
	}
	flags := addHistoryFlags(command, "1", "the head")
	command.Flags().BoolVarP(&flags.filter.NewestFirst, "reverse", "r", false, "list the newest change first")
	setReadAction(command, func(session *readSession, _ []string) error { return session.printHistory(flags) })
	return command
}

func (s *readSession) printHistory(flags *historyFlags) error {
	last, err := s.ResolveState(s.queryContext, flags.to)
	if err != nil || last.Position == 0 {
		return err
	}
	filter := flags.filter
	filter.To = last.Position
	if flags.from != "" {
		if filter.From, err = s.ResolvePosition(s.queryContext, flags.from); err != nil {
			return err
		}
	}
	for published, err := range s.ListHistory(s.command.Context(), filter) {
		if err == nil {
			err = flags.printChange(s.command, published)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
