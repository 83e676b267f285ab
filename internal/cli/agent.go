package cli

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/internal/model/agents"
)

func init() {
	registerCommand(groupRun, func() *cobra.Command {
		return newParentCommand("agent", "List, suspend and resume agents",
			newAgentListCommand(), newAgentSuspendCommand(), newAgentResumeCommand())
	})
}

// agentOrders has the values of --sort. The highest value is first, except for names.
var agentOrders = map[string]func(a, b *agents.Summary) int{
	"rate":      func(a, b *agents.Summary) int { return cmp.Compare(b.SavesPerSecond, a.SavesPerSecond) },
	"bytes":     func(a, b *agents.Summary) int { return cmp.Compare(b.ByteCount, a.ByteCount) },
	"conflicts": func(a, b *agents.Summary) int { return cmp.Compare(b.ConflictCount, a.ConflictCount) },
	"last":      func(a, b *agents.Summary) int { return cmp.Compare(b.LastPosition, a.LastPosition) },
	"name":      func(a, b *agents.Summary) int { return cmp.Compare(a.Name, b.Name) },
}

func validateAgentPattern(_ *cobra.Command, arguments []string) error {
	if len(arguments) > 1 {
		return fmt.Errorf("got %d patterns, expected one; quote it, so that the shell does not expand it", len(arguments))
	}
	return agents.Pattern(cmp.Or(getOptionalArgument(arguments, 0), "*")).Validate()
}

func newAgentListCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "list [PATTERN]", Short: "List the agents that have saved, the busiest first", Args: validateAgentPattern,
		Long:    "The rate covers the last 10 to 20 seconds. Bytes and conflicts cover all of an agent's changes.",
		Example: "  cutlog agent list -n 10\n  cutlog agent list 'team-*' --sort conflicts",
	}
	asJSON := addJSONFlag(command)
	order := command.Flags().String("sort", "rate", "the `column` to sort by: rate, bytes, conflicts, last or name")
	limit := command.Flags().Uint64P("limit", "n", 0, "print only the first `count` agents")
	command.PreRunE = func(*cobra.Command, []string) error {
		if agentOrders[*order] == nil {
			return newUsageError("--sort is %q, expected one of %s", *order, strings.Join(slices.Sorted(maps.Keys(agentOrders)), ", "))
		}
		if *limit == 0 && command.Flags().Changed("limit") {
			return newUsageError("--limit is 0, expected at least 1")
		}
		return nil
	}
	setReadAction(command, func(session *readSession, arguments []string) error {
		list, err := session.ListAgents(session.queryContext, agents.Pattern(cmp.Or(getOptionalArgument(arguments, 0), "*")))
		if err != nil {
			return err
		}
		sortAgents(list.Agents, *order)
		if *limit != 0 {
			list.Agents = list.Agents[:min(*limit, uint64(len(list.Agents)))]
		}
		printSuspensionRules(command, list.Rules)
		return printAgents(command, list.Agents, *asJSON)
	})
	return command
}

func newAgentSuspendCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "suspend PATTERN", Short: "Stop agents, and print their last sequences",
		Args: cobra.MatchAll(validateAgentPattern, cobra.ExactArgs(1)),
		Long: "Fences the agents that match, and refuses their opens and those of new agents that match. No acknowledged change is lost.\n" +
			"It returns once their last changes are published. Reads, tags and exports continue. It needs an admin token.",
		Example: "  cutlog agent suspend night-17\n  cutlog agent suspend '*' && cutlog agent resume revert",
	}
	asJSON := addJSONFlag(command)
	setReadAction(command, func(session *readSession, arguments []string) error {
		list, err := session.SuspendAgents(session.queryContext, agents.Pattern(arguments[0]))
		if err != nil {
			return err
		}
		if len(list.Agents) == 0 {
			command.PrintErrf("suspended %q, which matches no agent that has saved so far\n", arguments[0])
			return nil
		}
		command.PrintErrf("suspended %q; its last changes are published by position %d\n", arguments[0], list.Position)
		sortAgents(list.Agents, "name")
		return printAgents(command, list.Agents, *asJSON)
	})
	return command
}

func newAgentResumeCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "resume PATTERN", Short: "Let suspended agents open themselves again",
		Args:    cobra.MatchAll(validateAgentPattern, cobra.ExactArgs(1)),
		Long:    "The agents that match are resumed, even if a broader pattern stays suspended. It needs an admin token.",
		Example: "  cutlog agent resume '*'",
	}
	setReadAction(command, func(session *readSession, arguments []string) error {
		if err := session.ResumeAgents(session.queryContext, agents.Pattern(arguments[0])); err != nil {
			return err
		}
		command.PrintErrf("resumed %q\n", arguments[0])
		return nil
	})
	return command
}

func sortAgents(summaries []agents.Summary, order string) {
	compare := agentOrders[order]
	slices.SortFunc(summaries, func(a, b agents.Summary) int {
		return cmp.Or(compare(&a, &b), cmp.Compare(b.LastPosition, a.LastPosition))
	})
}

func printSuspensionRules(command *cobra.Command, rules agents.Rules) {
	for _, rule := range rules {
		if rule.IsSuspended {
			command.PrintErrf("suspended: %s\n", rule.Pattern)
		} else {
			command.PrintErrf("except: %s\n", rule.Pattern)
		}
	}
}

func printAgents(command *cobra.Command, summaries []agents.Summary, asJSON bool) error {
	if asJSON {
		for index := range summaries {
			if err := printJSON(command, &summaries[index]); err != nil {
				return err
			}
		}
		return nil
	}
	var text strings.Builder // its writes cannot fail
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintln(table, "AGENT\tSTATE\tSAVES/S\tBYTES\tCONFLICTS\tSEQUENCE\tPOSITION\tLAST SAVE")
	for _, agent := range summaries {
		state, lastTime := "-", "-"
		if agent.IsSuspended {
			state = "suspended"
		}
		if !agent.LastTime.IsZero() {
			lastTime = agent.LastTime.Format(time.RFC3339)
		}
		_, _ = fmt.Fprintf(table, "%s\t%s\t%.2f\t%d\t%d\t%d\t%d\t%s\n",
			agent.Name, state, agent.SavesPerSecond, agent.ByteCount, agent.ConflictCount, agent.LastSequence, agent.LastPosition, lastTime)
	}
	_ = table.Flush()
	return printText(command, "%s", text.String())
}
