package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/tools/git/gitimport"
)

const (
	maxImportJobs       = 256
	progressBarWidth    = 24
	progressBarInterval = 100 * time.Millisecond
)

func init() { registerCommand(groupGit, newImportCommand) }

func newImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "import REPOSITORY_OR_DIRECTORY", Short: "Merge a git commit into the store, or save a directory", Args: cobra.ExactArgs(1),
		Long: "Merge a commit with the agents' changes since its repository's last import, or save a directory, and tag the position\n" +
			"at which the tree is complete. A conflict saves nothing, and exits with 3. After an interruption, run the same command again.",
		Example: "  cutlog import ~/src/project --ref main\n  cutlog import ./generated",
	}
	flags, agent := addStoreFlags(command), addAgentFlag(command, gitimport.DefaultAgent+"; several jobs append -1, -2 and so on")
	options := gitimport.Options{Tag: gitimport.DefaultTag}
	command.Flags().StringVar(&options.Ref, "ref", "", "the `commit` to import (default HEAD)")
	command.Flags().BoolVar(&options.AsDirectory, "directory", false, "import the files on disk, even from a repository")
	honorsGitignore := command.Flags().Bool("gitignore", true, "leave out a directory's ignored files; --gitignore=false imports them")
	command.Flags().BoolVar(&options.Force, "force", false, "let --replace discard work that was not exported")
	command.Flags().StringVar(&options.Winner, "on-conflict", "", "the `side` that wins each conflicting hunk: store or source")
	command.Flags().BoolVar(&options.IsDryRun, "dry-run", false, "list the changes or the conflicts, and save nothing")
	command.Flags().BoolVar(&options.Replace, "replace", false,
		"overwrite stored files that differ, and delete those that the source lacks")
	command.Flags().IntVar(&options.JobCount, "jobs", gitimport.DefaultJobCount, "`count` of logs to write in parallel")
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
		if options.Winner != "" && options.Winner != protocol.StoreWins && options.Winner != protocol.SourceWins {
			return newUsageError("--on-conflict is %q, expected store or source", options.Winner)
		}
		if options.Winner != "" && (options.Replace || !options.SelectsCommit()) {
			return newUsageError("--on-conflict applies only to a merge, not to --replace or a directory")
		}
		if options.Agent, _, err = flags.selectAgentName(*agent, gitimport.DefaultAgent); err != nil {
			return err
		}
		store, _, err := flags.openStore()
		if err != nil {
			return err
		}
		defer store.Close()
		dialer, err := flags.openTimedDialer()
		if err != nil {
			return err
		}
		defer dialer.Close()
		if err := dialer.GetPrincipal().CheckUnlimitedWrite("import"); err != nil && !options.IsDryRun {
			return err
		}
		var bar progressBar
		if term.IsTerminal(int(os.Stderr.Fd())) {
			options.ReportProgress = bar.drawProgress
		}
		var result *gitimport.Result
		err = flags.runUntilOutage(store, func(ctx context.Context, markProgress func()) (err error) {
			options.MarkProgress = markProgress
			result, err = gitimport.Import(ctx, store, control.NewClient(dialer), options)
			return err
		})
		bar.endLine()
		if conflicts, isConflict := errors.AsType[*gitimport.ConflictError](err); isConflict {
			err = fmt.Errorf("%w: %w", errConflict, err)
			if *flags.asJSON {
				err = errors.Join(err, printJSON(command, conflicts))
			}
		}
		if err != nil {
			return err
		}
		printWarnings(command, result.Warnings)
		if *flags.asJSON {
			return printJSON(command, result)
		}
		return printText(command, "%s", formatImportResult(result, options.IsDryRun))
	}
	return command
}

// openTimedDialer is openDialer, within --timeout.
func (f *storeFlags) openTimedDialer() (*transport.Dialer, error) {
	ctx, cancel := context.WithTimeout(f.command.Context(), f.timeout)
	defer cancel()
	return f.openDialer(ctx)
}

func formatImportResult(result *gitimport.Result, isDryRun bool) string {
	var text strings.Builder
	for _, file := range result.Changes {
		fmt.Fprintln(&text, map[bool]string{false: "put   ", true: "delete"}[file.IsDeletion], quoteText(file.Path))
	}
	for _, rename := range result.Renames {
		fmt.Fprintf(&text, "renamed %s to %s, with the agents' edits\n", quoteText(rename.OldPath), quoteText(rename.NewPath))
	}
	for _, conflict := range result.ResolvedConflicts {
		fmt.Fprintf(&text, "took the %s's side in %s: %s\n", conflict.Winner, quoteText(conflict.Path), conflict.Reason)
	}
	for _, edit := range result.RemovedEdits {
		fmt.Fprintf(&text, "removed the agents' edit of %s, from position %d\n", quoteText(edit.Path), edit.Position)
	}
	if isDryRun {
		return text.String() + "dry run: nothing was saved\n"
	}
	fmt.Fprintf(&text, "imported %d files (%d saved, %d deleted), complete at position %d, tag %s\n",
		result.FileCount, result.SavedCount, result.DeletedCount, result.Position, result.Tag)
	return text.String()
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

func (b *progressBar) drawProgress(progress gitimport.Progress) {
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
