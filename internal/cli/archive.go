package cli

import (
	"cmp"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/internal/access/reader"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/tools/pathkind"
)

func init() { registerCommand(groupRead, newArchiveCommand) }

func newArchiveCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "archive [PREFIX]", Short: "Write files as a tar archive", Args: cobra.MaximumNArgs(1),
		Long:    "Write the files inside the directory PREFIX, or the whole tree, as a tar archive with full paths.",
		Example: "  cutlog archive src --at 9001 | tar -x -C build\n  cutlog archive -o tree.tar",
	}
	at := addAtFlag(command)
	var fixedTime time.Time
	command.Flags().Func("mtime", "the files' time, in Unix `seconds` (default: now)", func(text string) (err error) {
		fixedTime, err = reader.ParseArchiveTime(text)
		return err
	})
	prefix := command.Flags().String("prefix", "", "the same as the PREFIX argument")
	outputPath := command.Flags().StringP("output", "o", "", "write to this `file` instead of standard output")
	skipsUndecodable := command.Flags().Bool("skip-undecodable", false, "omit, with a warning, a file that a broken writer stored")
	setReadAction(command, func(session *readSession, arguments []string) error {
		if *prefix != "" && len(arguments) > 0 {
			return newUsageError("give either PREFIX or --prefix")
		}
		directory, err := resolvePath(cmp.Or(*prefix, getOptionalArgument(arguments, 0)))
		if err != nil {
			return err
		}
		state, err := session.ResolveState(session.queryContext, *at)
		if err != nil {
			return err
		}
		snapshot := readerSnapshot{session.Reader, state.Position}
		if err := pathkind.Check(session.queryContext, snapshot, directory, pathkind.Directory); err != nil {
			return err
		}
		source := session.Reader
		if *skipsUndecodable {
			source = source.WithUndecodableSkipped(func(_ change.Entry, err error) {
				printWarnings(command, []string{"omitted a file: " + apierror.From(err).Message})
			})
		}
		files := source.ReadTree(command.Context(), state.Position, directory)
		if *outputPath == "" {
			return reader.WriteArchive(session.output, files, fixedTime)
		}
		return writeOutputFile(*outputPath, func(file io.Writer) error {
			session.output.Reset(file)
			return cmp.Or(reader.WriteArchive(session.output, files, fixedTime), session.output.Flush())
		})
	})
	return command
}
