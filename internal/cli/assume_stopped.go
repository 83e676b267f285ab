package cli

import (
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
)

const assumeStoppedFlag = "assume-stopped"

// checkAssumedNames fails unless each of names, the values of --assume-stopped, is a current or removed node.
func checkAssumedNames(view *cluster.View, names []string) error {
	for _, name := range names {
		if _, found := view.FindNodeByName(name); !found {
			return newUsageError("--%s names %q, but the cluster has never had such a node", assumeStoppedFlag, name)
		}
	}
	return nil
}

// formatCommandAssumingStopped returns the running command with names as its --assume-stopped, and without omittedFlags.
func formatCommandAssumingStopped(command *cobra.Command, names []string, omittedFlags ...string) string {
	words := slices.Concat(strings.Fields(command.CommandPath()), command.Flags().Args())
	command.Flags().Visit(func(flag *pflag.Flag) {
		switch list, isList := flag.Value.(pflag.SliceValue); {
		case flag.Name == assumeStoppedFlag || slices.Contains(omittedFlags, flag.Name):
		case isList:
			words = append(words, "--"+flag.Name, strings.Join(list.GetSlice(), ","))
		case flag.Value.Type() != "bool":
			words = append(words, "--"+flag.Name, flag.Value.String())
		case flag.Value.String() == "true":
			words = append(words, "--"+flag.Name)
		}
	})
	if len(names) > 0 {
		words = append(words, "--"+assumeStoppedFlag, strings.Join(names, ","))
	}
	for index, word := range words {
		words[index] = gitformat.QuoteShellWord(word)
	}
	return strings.Join(words, " ")
}
