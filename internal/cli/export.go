package cli

import (
	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/tools/git/gitexport"
)

func init() { registerCommand(groupGit, newExportCommand) }

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "export REPOSITORY --branch NAME", Short: "Commit the tree to a git branch", Args: cobra.ExactArgs(1),
		Long: "Commit the tree on top of the imported commit, or of the branch's earlier exports.\n" +
			"A branch with any other commit is never moved.",
		Example: "  cutlog export ~/src/project --branch night\n  cutlog export ~/src/project --branch night --per-change --prefix src",
	}
	flags, at := addStoreFlags(command), addAtFlag(command)
	var options gitexport.Options
	command.Flags().StringVar(&options.Branch, "branch", "", "the branch's `name`")
	command.Flags().StringVarP(&options.Message, "message", "m", "", "the last commit's message")
	command.Flags().BoolVar(&options.PerTag, "per-tag", false, "also commit at each tagged position")
	command.Flags().Uint64Var(&options.PositionsPerCommit, "every", 0, "also commit at each multiple of `count` positions")
	command.Flags().BoolVar(&options.PerChange, "per-change", false, "commit each applied change, with its agent and its message")
	prefix := command.Flags().String("prefix", "", "export only the changes inside this `directory`, at their full paths")
	includedPaths := command.Flags().StringArray("include", nil, "export this `path` although it may belong to another repository")
	command.Flags().BoolVar(&options.AsRoot, "root", false, "start a new branch without the imported commit as its parent")
	command.Flags().StringVar(&options.Parent, "parent", "", "the `commit` that the tree is based on, if the recorded import is unusable")
	command.Flags().BoolVar(&options.SkipUnfinishedImport, "skip-unfinished-import", false, "leave out the changes of an unfinished import")
	command.Flags().BoolVar(&options.SkipUnexportable, "skip-unexportable", false, "leave out redacted files, and those that git cannot hold")
	for _, name := range []string{"root", "per-tag", "every", "per-change"} {
		command.MarkFlagsMutuallyExclusive("parent", name)
	}
	for _, name := range []string{"per-tag", "every", "message"} {
		command.MarkFlagsMutuallyExclusive("per-change", name)
	}
	cobra.CheckErr(command.MarkFlagRequired("branch"))
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if command.Flags().Changed("every") && options.PositionsPerCommit == 0 {
			return newUsageError("--every is 0, expected a positive count")
		}
		store, positions, err := flags.openStore(*at)
		if err != nil {
			return err
		}
		defer store.Close()
		if options.Prefix, err = resolvePath(*prefix); err != nil {
			return err
		}
		for _, argument := range *includedPaths {
			path, err := resolvePath(argument)
			if err != nil {
				return err
			}
			options.IncludedPaths = append(options.IncludedPaths, path)
		}
		options.Repository, options.Position, options.ConnectionFlags = arguments[0], positions[0], flags.formatConnectionFlags()
		dialer, err := flags.openTimedDialer()
		if err != nil {
			return err
		}
		defer dialer.Close()
		result, err := gitexport.Export(command.Context(), store, control.NewClient(dialer), options)
		if err != nil {
			return err
		}
		printWarnings(command, result.Warnings)
		if *flags.asJSON {
			return printJSON(command, result)
		}
		return printText(command, "branch %s has position %d as commit %s (new commits: %d)\n",
			result.Branch, result.Position, result.Commit, result.NewCommitCount)
	}
	return command
}
