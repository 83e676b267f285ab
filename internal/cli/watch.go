package cli

import (
	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/internal/access/reader"
)

func init() { registerCommand(groupRead, newWatchCommand) }

func newWatchCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "watch", Short: "Print changes as they are published", Args: refuseArguments,
		Long:    "Print changes as they are published, until interrupted.\nTo resume, pass the last position printed plus 1 as --from.",
		Example: "  cutlog watch --prefix src\n  cutlog watch --from 9002 --json",
	}
	flags := addHistoryFlags(command, "the one after the head", "none")
	setReadAction(command, func(session *readSession, _ []string) error {
		err := session.watchHistory(flags)
		if command.Context().Err() != nil {
			err = nil // a signal is the normal way to stop
		}
		return err
	})
	return command
}

func (s *readSession) watchHistory(flags *historyFlags) (err error) {
	filter := flags.filter
	if filter.From, err = s.ResolvePosition(s.queryContext, flags.from); err != nil {
		return err
	}
	if flags.from == "" {
		filter.From++
	}
	if flags.to != "" {
		if filter.To, err = s.ResolvePosition(s.queryContext, flags.to); err != nil || filter.To == 0 {
			return err
		}
	}
	for event, err := range s.FollowHistory(s.command.Context(), filter) {
		if err == nil {
			err = s.printEvent(flags, event)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// printEvent flushes on progress, which follows each page of changes.
func (s *readSession) printEvent(flags *historyFlags, event reader.HistoryEvent) error {
	if event.Change == nil {
		return s.output.Flush()
	}
	return flags.printChange(s.command, event.Change)
}
