package cli

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

var flagPattern = regexp.MustCompile(`--[a-z-]+`)

func listRunnableCommands(parent *cobra.Command) (commands []*cobra.Command) {
	for _, command := range parent.Commands() {
		if command.Hidden {
			continue
		}
		if !command.HasSubCommands() || command.HasFlags() {
			commands = append(commands, command)
		}
		commands = append(commands, listRunnableCommands(command)...)
	}
	return commands
}

// A flag is in its command's row, or in the text outside the tables if commands share it.
func TestReferenceMatchesTheCommands(t *testing.T) {
	reference, err := os.ReadFile("../../docs/cli.md")
	require.NoError(t, err)
	sharedFlags := flagPattern.FindAllString(regexp.MustCompile(`(?m)^\|.*$`).ReplaceAllString(string(reference), ""), -1)
	for _, command := range listRunnableCommands(newRootCommand()) {
		name := strings.TrimPrefix(command.CommandPath(), "cutlog ")
		row := regexp.MustCompile("(?m)^\\| `" + name + "( [A-Z[][^`]*)?` .*$").Find(reference)
		require.NotNil(t, row, "docs/cli.md has no row for %s", name)
		rowFlags := flagPattern.FindAllString(string(row), -1)
		for _, flag := range rowFlags {
			require.NotNil(t, command.Flags().Lookup(flag[2:]), "%s has no flag %s", name, flag)
		}
		if name == "bench" {
			continue // its flags are in docs/benchmarking.md
		}
		for _, match := range regexp.MustCompile(`(?m)^ +(?:-\w, )?(--[a-z-]+)`).FindAllStringSubmatch(command.Flags().FlagUsages(), -1) {
			require.Contains(t, append(rowFlags, sharedFlags...), match[1], "docs/cli.md omits a flag of %s", name)
		}
	}
}
