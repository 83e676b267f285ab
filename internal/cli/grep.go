package cli

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/internal/model/search"
)

func init() { registerCommand(groupRead, newGrepCommand) }

// As with grep(1), exit code 1 means only that nothing matches, and a failure has another.
const exitNoMatch, exitSearchError = 1, 2

var errNoMatch = errors.New("no match")

type searchError struct{ error }

func (e searchError) Unwrap() error { return e.error }

func newGrepCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "grep PATTERN [PREFIX]", Short: "Search the content of files", Args: cobra.RangeArgs(1, 2),
		Long: "Print each line that matches the RE2 expression PATTERN as path:line:text, in byte order of the paths.\n" +
			"The exit code is 1 if nothing matches, and 2 if the search fails or a file is unreadable.",
		Example: "  cutlog grep '\\bReadFile\\(' src --glob '*.go'\n  cutlog grep -l -F 'a.b[0]' --at nightly",
	}
	var query search.Query
	at, asJSON, flags := addAtFlag(command), addJSONFlag(command), command.Flags()
	flags.BoolVarP(&query.IgnoreCase, "ignore-case", "i", false, "ignore case")
	flags.BoolVarP(&query.IsFixed, "fixed-strings", "F", false, "PATTERN is literal text")
	flags.BoolVarP(&query.FilesOnly, "files-with-matches", "l", false, "print only the paths")
	flags.StringVar(&query.Glob, "glob", "", "search only the paths that match this `pattern`, at any depth if it has no slash; ! negates it")
	limit := flags.Uint64("limit", 0, "print at most this `count` of matches (default: all)")
	printMatch := func(match search.Match) error {
		switch {
		case *asJSON:
			return printJSON(command, search.NewJSONMatch(match))
		case query.FilesOnly:
			return printText(command, "%s\n", quoteText(match.Path))
		case match.IsBinary:
			return printText(command, "Binary file %s matches\n", quoteText(match.Path))
		case match.IsTruncated:
			command.PrintErrf("cutlog: line %d of %s is truncated to %d bytes\n", match.Line, quoteText(match.Path), len(match.Text))
		}
		return printText(command, "%s:%d:%s\n", quoteText(match.Path), match.Line, match.Text)
	}
	setReadAction(command, func(session *readSession, arguments []string) (err error) {
		query.Pattern = arguments[0]
		if query.Prefix, err = resolvePath(getOptionalArgument(arguments, 1)); err != nil {
			return err
		}
		position, err := session.ResolvePosition(session.queryContext, *at)
		if err != nil {
			return err
		}
		var matchCount, unreadableCount uint64
		for event, err := range session.SearchEvents(command.Context(), position, query) {
			if err != nil {
				return err
			}
			if event.Unreadable != nil {
				command.PrintErrln("cutlog:", event.Unreadable)
				unreadableCount++
			}
			if event.Unreadable != nil || event.IsProgress {
				continue
			}
			if matchCount++; *limit != 0 && matchCount > *limit {
				command.PrintErrf("cutlog: there are more matches than --limit %d\n", *limit)
				break
			}
			if err := printMatch(event.Match); err != nil {
				return err
			}
		}
		if unreadableCount > 0 {
			return fmt.Errorf("%d unreadable files were not searched", unreadableCount)
		} else if matchCount > 0 {
			return nil
		}
		return explainEmptySearch(command, session, position, query)
	})
	run := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := run(command, arguments); err != nil {
			return searchError{err}
		}
		return nil
	}
	return command
}

// explainEmptySearch returns errNoMatch, after a message if the glob selects nothing that could match.
func explainEmptySearch(command *cobra.Command, session *readSession, position uint64, query search.Query) error {
	if query.Glob == "" {
		return errNoMatch
	}
	anyLine := search.Query{Pattern: "^", Prefix: query.Prefix, Glob: query.Glob, FilesOnly: true}
	for event, err := range session.SearchEvents(command.Context(), position, anyLine) {
		if err != nil || !event.IsProgress {
			return cmp.Or(err, errNoMatch)
		}
	}
	command.PrintErrf("cutlog: --glob %q selects no file with content; a directory is 'src/**', and a list is '*.{go,py}'\n", query.Glob)
	return errNoMatch
}
