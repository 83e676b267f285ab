package cli

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/tools/git/gitbridge"
)

const (
	maxImportJobs       = 256
	progressBarWidth    = 24
	progressBarInterval = 100 * time.Millisecond
)

func init() { registerCommand(groupGit, newImportCommand) }

func newImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "import REPOSITORY_OR_DIRECTORY", Short: "Save a git commit's tree, or a directory", Args: cobra.ExactArgs(1),
		Long:    "Save a tree, and tag the position at which it is complete. After an interruption, run the same command again.",
		Example: "  cutlog import ~/src/project --ref main\n  cutlog import ./generated",
	}
	flags, agent := addStoreFlags(command), addAgentFlag(command, gitbridge.DefaultImportAgent+"; several jobs append -1, -2 and so on")
	options := gitbridge.ImportOptions{Tag: gitbridge.DefaultImportTag}
	command.Flags().StringVar(&options.Ref, "ref", "", "the `commit` to import (default HEAD)")
	command.Flags().BoolVar(&options.AsDirectory, "directory", false, "import the files on disk, even from a repository")
	honorsGitignore := command.Flags().Bool("gitignore", true, "leave out a directory's ignored files; --gitignore=false imports them")
	command.Flags().BoolVar(&options.Force, "force", false, "let --replace discard work that was not exported")
	command.Flags().BoolVar(&options.DiscardReverts, "discard-reverts", false,
		"import a merged export's changes that agents have since reverted")
	command.Flags().BoolVar(&options.Replace, "replace", false,
		"overwrite stored files that differ, and delete those that the source lacks")
	command.Flags().IntVar(&options.JobCount, "jobs", gitbridge.DefaultJobCount, "`count` of logs to write in parallel")
	command.Flags().StringVar(&options.Tag, "tag", options.Tag, "tag `name` for the complete position")
	command.MarkFlagsMutuallyExclusive("ref", "directory")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if options.JobCount < 1 || options.JobCount > maxImportJobs {
			return newUsageError("--jobs is %d, expected 1 to %d", options.JobCount, maxImportJobs)
		}
		options.Source, options.IncludeIgnored, options.ConnectionFlags = arguments[0], !*honorsGitignore, flags.formatConnectionFlags()
		if options.Force && !options.Replace {
			return newUsageError("--force needs --replace")
		}
		if command.Flags().Changed("gitignore") && options.SelectsCommit() {
			return newUsageError("--gitignore does not apply to a commit; --directory imports the files on disk")
		}
		if options.DiscardReverts && !options.SelectsCommit() {
			return newUsageError("--discard-reverts does not apply to a directory, which has no exports")
		}
		if options.Agent, _, err = flags.selectAgentName(*agent, gitbridge.DefaultImportAgent); err != nil {
			return err
		}
		store, _, err := flags.openStore()
		if err != nil {
			return err
		}
		defer store.Close()
		dialContext, cancel := context.WithTimeout(command.Context(), flags.timeout)
		defer cancel()
		dialer, err := flags.openDialer(dialContext)
		if err != nil {
			return err
		}
		defer dialer.Close()
		var bar progressBar
		if term.IsTerminal(int(os.Stderr.Fd())) {
			options.ReportProgress = bar.drawProgress
		}
		var result *gitbridge.ImportResult
		err = flags.runUntilOutage(store, func(ctx context.Context, markProgress func()) (err error) {
			options.MarkProgress = markProgress
			result, err = gitbridge.Import(ctx, store, control.NewClient(dialer), options)
			return err
		})
		bar.endLine()
		if err != nil {
			return err
		}
		printWarnings(command, result.Warnings)
		if *flags.asJSON {
			return printJSON(command, result)
		}
		return printText(command, "imported %d files (%d saved, %d deleted), complete at position %d, tag %s\n",
			result.FileCount, result.SavedCount, result.DeletedCount, result.Position, result.Tag)
	}
	return command
}

func printWarnings(command *cobra.Command, warnings []string) {
	for _, warning := range warnings {
		fmt.Fprintln(command.ErrOrStderr(), "cutlog:", warning)
	}
}

// progressBar redraws one line of the terminal.
type progressBar struct {
	lastDrawTime time.Time
}

func (b *progressBar) drawProgress(progress gitbridge.ImportProgress) {
	if time.Since(b.lastDrawTime) < progressBarInterval && progress.DoneFileCount < progress.FileCount {
		return
	}
	b.lastDrawTime = time.Now()
	filledWidth := int(min(progressBarWidth*progress.DoneFileCount/max(progress.FileCount, 1), progressBarWidth))
	fmt.Fprintf(os.Stderr, "\r[%-*s] %d/%d files, %d/%d MiB", progressBarWidth, strings.Repeat("=", filledWidth),
		progress.DoneFileCount, progress.FileCount, progress.DoneByteCount>>20, progress.ByteCount>>20)
}

func (b *progressBar) endLine() {
	if !b.lastDrawTime.IsZero() {
		fmt.Fprintln(os.Stderr)
	}
}
