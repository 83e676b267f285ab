// Package cli is the cutlog command: one file for each subcommand.
package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/internal/deploy/launcher"
	"github.com/civet-labs/cutlog/internal/platform/stderr"
	"github.com/civet-labs/cutlog/internal/platform/version"
	"github.com/civet-labs/cutlog/internal/server/node"
)

const (
	exitError    = 1
	exitUsage    = 2
	exitConflict = 3
)

// A command's error selects the exit code by wrapping one of these.
var (
	errUsage    = errors.New("invalid usage")
	errConflict = errors.New("conflict")
)

func newUsageError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", errUsage, fmt.Sprintf(format, arguments...))
}

// The groups of `cutlog --help`, in order.
const (
	groupRun       = "Run a cluster:"
	groupWrite     = "Write:"
	groupRead      = "Read:"
	groupDirectory = "Work in a directory:"
	groupGit       = "Git:"
	groupMeasure   = "Measure and check:"
)

var commandConstructors = map[string][]func() *cobra.Command{}

// registerCommand adds a top-level command. Call it from init.
func registerCommand(group string, constructor func() *cobra.Command) {
	commandConstructors[group] = append(commandConstructors[group], constructor)
}

// newParentCommand returns a command that only holds subcommands.
func newParentCommand(use, short string, subcommands ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{
		Use: use, Short: short, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return newUsageError("%s needs a subcommand", command.CommandPath())
		},
	}
	command.AddCommand(subcommands...)
	return command
}

// findAgentCommand returns nil unless arguments begin with one of the short commands that agents run. Building all others takes 1 ms.
func findAgentCommand(arguments []string) *cobra.Command {
	for _, group := range []string{groupRead, groupWrite} {
		for _, constructor := range commandConstructors[group] {
			if command := constructor(); command.Name() == getOptionalArgument(arguments, 0) {
				return command
			}
		}
	}
	return nil
}

// newRootCommand may omit the commands that arguments do not name.
func newRootCommand(arguments ...string) *cobra.Command {
	root := &cobra.Command{
		Use: "cutlog", Short: "A replicated version store for thousands of concurrent agents",
		Version: version.Get(), SilenceErrors: true, SilenceUsage: true,
	}
	defer addValueChecks(root)
	if command := findAgentCommand(arguments); command != nil {
		root.AddCommand(command)
		return root
	}
	for _, group := range []string{groupRun, groupWrite, groupRead, groupDirectory, groupGit, groupMeasure} {
		root.AddGroup(&cobra.Group{ID: group, Title: group})
		for _, constructor := range commandConstructors[group] {
			command := constructor()
			command.GroupID = group
			root.AddCommand(command)
		}
	}
	root.AddCommand(newVersionCommand())
	return root
}

// Run executes a command line and returns its exit code.
func Run(arguments []string) int {
	defer stderr.Output.Flush()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop) // a second signal kills the process
	root := newRootCommand(arguments...)
	root.SetArgs(arguments)
	// Any error before this hook has passed is about the command line.
	isParsed := false
	root.PersistentPreRunE = func(command *cobra.Command, arguments []string) error {
		if command.Name() == cobra.ShellCompRequestCmd {
			return nil // the word to complete may be empty
		}
		err := errors.Join(refuseEmptyArguments(command, arguments), command.ValidateRequiredFlags(), command.ValidateFlagGroups())
		isParsed = err == nil
		return err
	}
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	if errors.Is(err, errNoMatch) {
		return exitNoMatch
	}
	root.PrintErrln("cutlog:", err)
	if printed, ok := errors.AsType[*acknowledgedError](err); ok {
		if err := printed.acknowledge(); err != nil {
			root.PrintErrln("cutlog:", err)
		}
	}
	switch {
	case !isParsed || errors.Is(err, errUsage):
		root.PrintErrf("Usage: %s\nRun '%s --help' for details.\n", command.UseLine(), command.CommandPath())
		return exitUsage
	case errors.As(err, new(searchError)):
		return exitSearchError
	case errors.Is(err, errConflict):
		return exitConflict
	case errors.Is(err, node.ErrRemoved):
		return launcher.ExitRemoved
	default:
		return exitError
	}
}

func addJSONFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("json", false, "print JSON")
}

// printJSON writes value as one line to the command's output.
func printJSON(command *cobra.Command, value any) error {
	encoder := json.NewEncoder(command.OutOrStdout())
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// printText writes formatted text to the command's output.
func printText(command *cobra.Command, format string, arguments ...any) error {
	_, err := fmt.Fprintf(command.OutOrStdout(), format, arguments...)
	return err
}
