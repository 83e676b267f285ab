package cli

import (
	"errors"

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
		if err == nil || command.Context().Err() == nil {
			return err
		} else if flags.to != "" || flags.filter.Limit != 0 {
			return errors.New("a signal ended the watch before it reached --to or --limit")
		}
		return nil // without a bound, a signal is the normal way to stop
	})
	return command
}

func (s *readSession) watchHistory(flags *historyFlags) error {
	filter, err := flags.resolveFilter(s.command)
	if err != nil {
		return err
	}
	if filter.From, err = s.ResolvePosition(s.queryContext, flags.from); err != nil {
		return err
	}
	if flags.from == "" {
		filter.From++
	}
	if flags.to != "" {
		if filter.To, err = s.ResolvePosition(s.queryContext, flags.to); err != nil {
			return err
		}
		if first := max(filter.From, 1); filter.To < first {
			s.command.PrintErrf("cutlog: there is nothing to watch, because --to is %d and the first position is %d\n", filter.To, first)
			return nil
		}
	}
	if err := s.checkWatchedPaths(filter); err != nil {
		return err
	}
	for event, err := range s.FollowHistory(s.command.Context(), filter) {
		if err == nil {
			err = s.printEvent(flags, event)
		}
		if err != nil || flags.hasReachedLimit() {
			return err
		}
	}
	return nil
}

func (s *readSession) checkWatchedPaths(filter reader.HistoryFilter) error {
	if filter.Path == "" && filter.Prefix == "" {
		return nil
	}
	head, err := s.ResolvePosition(s.queryContext, "")
	if err != nil {
		return err
	}
	return s.checkFilterPaths(s.queryContext, filter, head)
}

// printEvent flushes on progress, which follows each page of changes.
func (s *readSession) printEvent(flags *historyFlags, event reader.HistoryEvent) error {
	if event.Change == nil {
		return s.output.Flush()
	}
	return flags.printChange(s.command, event.Change)
}
