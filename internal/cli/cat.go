package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/internal/access/reader"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
)

func init() { registerCommand(groupRead, newCatCommand) }

func newCatCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "cat PATH", Short: "Print a file", Args: cobra.ExactArgs(1),
		Long:    "Print a file's bytes. With --json, also print its version, mode, size and hash.",
		Example: "  cutlog cat src/main.go --at 9001\n  cutlog cat src/main.go --change 9002",
	}
	at, asJSON := addAtFlag(command), addJSONFlag(command)
	changeAt := command.Flags().String("change", "", "print what the change at this `position` put, even if it lost")
	command.MarkFlagsMutuallyExclusive("at", "change")
	setReadAction(command, func(session *readSession, arguments []string) error {
		path, err := resolveFilePath(arguments[0])
		if err != nil {
			return err
		}
		file, err := session.readFile(path, *at, *changeAt)
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(command, file)
		}
		_, err = session.output.Write(file.Content)
		return err
	})
	return command
}

func (s *readSession) readFile(path, at, changeAt string) (file reader.File, err error) {
	if s.dialer.UsesLocalProxy() && changeAt == "" {
		if file, err = readThroughProxy(s.queryContext, s.dialer, path, at); err == nil || errors.Is(err, apierror.NotFound) {
			return file, err
		}
	}
	if file.Entry, err = s.findEntry(path, at, changeAt); err == nil {
		file.Content, err = s.ReadContent(s.command.Context(), file.Entry)
	}
	return file, err
}

func (s *readSession) findEntry(path, at, changeAt string) (change.Entry, error) {
	if changeAt != "" {
		position, err := s.ResolvePosition(s.queryContext, changeAt)
		if err != nil {
			return change.Entry{}, err
		}
		return s.StatChangeFile(s.queryContext, position, path)
	}
	position, entries, err := s.StatFilesAt(s.queryContext, at, []string{path})
	if err != nil {
		return change.Entry{}, err
	}
	return entries[0], reader.RequirePresent(entries[0], position)
}
