package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
	"github.com/civet-labs/cutlog/internal/tools/revert"
)

func init() { registerCommand(groupWrite, newRevertCommand) }

type revertFlags struct {
	*storeFlags
	agent, since, path, author, message string
	isDryRun, isForced                  bool
	ignoresDependencies                 bool
}

func newRevertCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "revert {POSITION | --agent NAME --since POSITION}", Short: "Undo a change, or an agent's changes", Args: cobra.MaximumNArgs(1),
		Long: "Append changes that restore files to what they were before. Files that others have\n" +
			"edited since are listed and left as they are, with the other half of a move. The exit code is then 3.",
		Example: "  cutlog revert 9002\n  cutlog revert --agent a17 --since import --dry-run",
	}
	flags := &revertFlags{storeFlags: addStoreFlags(command)}
	command.Flags().StringVar(&flags.agent, "agent", "", "revert the changes of this `agent`")
	command.Flags().StringVar(&flags.since, "since", "", "revert the agent's changes after this `position` or tag")
	command.Flags().StringVar(&flags.path, "path", "", "revert the agent's changes to only this `file`")
	command.Flags().StringVar(&flags.author, "as", "", "the `agent` that saves the revert (default $CUTLOG_AGENT, or revert)")
	command.Flags().StringVarP(&flags.message, "message", "m", "", "the message of the new changes")
	command.Flags().BoolVar(&flags.isDryRun, "dry-run", false, "list the files, and save nothing")
	command.Flags().BoolVar(&flags.isForced, "force", false, "also restore the files that others have edited since")
	command.Flags().BoolVar(&flags.ignoresDependencies, "ignore-dependencies", false,
		"leave only the edited files as they are, even if that splits a move")
	command.MarkFlagsRequiredTogether("agent", "since")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if (len(arguments) == 1) == command.Flags().Changed("agent") {
			return newUsageError("give either POSITION, or --agent and --since")
		}
		if command.Flags().Changed("path") {
			if len(arguments) == 1 {
				return newUsageError("--path needs --agent and --since")
			}
			if flags.path, err = resolveFilePath(flags.path); err != nil {
				return err
			}
		}
		store, positions, err := flags.openStore(cmp.Or(flags.since, getOptionalArgument(arguments, 0)))
		if err != nil {
			return err
		}
		defer store.Close()
		return flags.runUntilOutage(store, func(ctx context.Context, _ func()) error { return flags.revertChanges(ctx, store, positions[0]) })
	}
	return command
}

func (f *revertFlags) revertChanges(ctx context.Context, store *client.Client, position uint64) (err error) {
	var plan *revert.Plan
	message := fmt.Sprintf("Revert position %d", position)
	if f.agent == "" {
		plan, err = revert.PlanPosition(ctx, store, position)
	} else {
		message = fmt.Sprintf("Revert agent %s since position %d", f.agent, position)
		plan, err = revert.PlanAgentFile(ctx, store, f.agent, position, f.path)
	}
	if err != nil {
		return err
	}
	if plan.IgnoresDependencies = f.ignoresDependencies; f.isForced {
		plan.IncludeLaterEdits()
	}
	if err := plan.ExcludeCollisions(ctx, store); err != nil {
		return err
	}
	if f.isDryRun || len(plan.Restorations) == 0 {
		return f.printPlan(plan, position, nil)
	}
	name, _, err := f.selectAgentName(f.author, "revert")
	if err != nil {
		return err
	}
	agent, err := store.OpenAgent(ctx, name)
	if err != nil {
		return err
	}
	positions, err := plan.Apply(ctx, store, agent, cmp.Or(f.message, message))
	if err != nil {
		return err
	}
	return f.printPlan(plan, position, positions)
}

func getRestorationKind(restoration revert.Restoration) client.Kind {
	if restoration.Previous.Version == 0 {
		return client.KindDelete
	}
	return client.KindPut
}

func (f *revertFlags) printPlan(plan *revert.Plan, position uint64, positions []uint64) (err error) {
	if *f.asJSON {
		err = printJSON(f.command, newJSONRevert(plan, positions, f.isDryRun))
	} else {
		err = printText(f.command, "%s", formatRevert(plan, positions, f.isDryRun))
	}
	printWarnings(f.command, mapSlice(plan.UnchangedFiles, f.describeUnchangedFile))
	if err != nil || len(plan.LaterEdits) == 0 {
		return err
	}
	if f.isForced {
		return fmt.Errorf("%w: %d of the files collide with a file or a directory, or changed during the revert",
			errConflict, len(plan.LaterEdits))
	}
	err = fmt.Errorf("%w: others have edited %d of the files since, or files that they depend on", errConflict, len(plan.LaterEdits))
	if len(plan.UnchangedFiles) == 0 {
		err = fmt.Errorf("%w; --force restores those too, unless a file and a directory would collide", err)
	} else if count := len(plan.LaterEdits) - len(plan.UnchangedFiles); count > 0 {
		err = fmt.Errorf("%w; --force restores %d of those too, unless a file and a directory would collide", err, count)
	}
	if slices.ContainsFunc(plan.LaterEdits, func(edit revert.LaterEdit) bool { return edit.DependsOn != "" }) {
		return fmt.Errorf("%w\nto restore the dependent files and keep the others' edits, run `%s --ignore-dependencies`; "+
			"text that moved between the listed files may then be in both, or in neither", err, f.formatCommand(position, f.path))
	}
	return err
}

func (f *revertFlags) describeUnchangedFile(edit revert.LaterEdit) string {
	remedy := fmt.Sprintf("to see where agent %s may have moved it, run `cutlog show %d%s`",
		edit.Agent, edit.Position, f.formatConnectionFlags())
	if edit.IsOverwritten {
		// Without --path, the command would also restore the agent's own abandoned edits of that position.
		format := "to restore the overwritten version of agent %s, run `%s`"
		if f.isDryRun {
			format = "to restore the overwritten version of agent %s, run `%s --dry-run`, and repeat that without --dry-run"
		}
		remedy = fmt.Sprintf(format, edit.Agent, f.formatCommand(edit.Position, edit.Current.Path))
	}
	return fmt.Sprintf("%s has its previous state, so --force does not change it; %s", quoteText(edit.Current.Path), remedy)
}

// formatCommand returns the command line that repeats the revert, without --dry-run. An empty path selects every file.
func (f *revertFlags) formatCommand(position uint64, path string) string {
	command := fmt.Sprintf("cutlog revert %d", position)
	if f.agent != "" {
		command = fmt.Sprintf("cutlog revert --agent %s --since %d", gitformat.QuoteShellWord(f.agent), position)
	}
	if quoteText(path) != path { // a control character must not reach the terminal
		command += " --path " + rootMarker + "PATH"
	} else if path != "" {
		command += " --path " + rootMarker + gitformat.QuoteShellWord(path)
	}
	command += f.formatConnectionFlags()
	for _, name := range []string{"as", "message"} {
		if flag := f.command.Flags().Lookup(name); flag.Changed {
			command += " --" + name + " " + gitformat.QuoteShellWord(flag.Value.String())
		}
	}
	return command
}

func formatRevert(plan *revert.Plan, positions []uint64, isDryRun bool) string {
	var text strings.Builder
	for _, restoration := range plan.Restorations {
		fmt.Fprintf(&text, "%-6s %s\n", getRestorationKind(restoration), quoteText(restoration.Current.Path))
	}
	for _, edit := range plan.LaterEdits {
		fmt.Fprintf(&text, "keep   %s: ", quoteText(edit.Current.Path))
		if edit.DependsOn != "" {
			fmt.Fprintf(&text, "depends on %s, ", quoteText(edit.DependsOn))
		}
		fmt.Fprintf(&text, "edited by agent %s at position %d\n", edit.Agent, edit.Position)
	}
	for _, position := range positions {
		fmt.Fprintf(&text, "applied at position %d\n", position)
	}
	if isDryRun {
		text.WriteString("dry run: nothing was saved\n")
	} else if len(positions) == 0 {
		text.WriteString("nothing was reverted\n")
	}
	return text.String()
}

func newJSONRevert(plan *revert.Plan, positions []uint64, isDryRun bool) map[string]any {
	type jsonFile struct {
		change.JSONPath
		Kind      client.Kind      `json:"op,omitempty"`
		Position  uint64           `json:"position,omitempty"`
		Agent     string           `json:"agent,omitempty"`
		DependsOn *change.JSONPath `json:"depends_on,omitempty"`
	}
	return map[string]any{
		"dry_run": isDryRun, "positions": append([]uint64{}, positions...),
		"files": mapSlice(plan.Restorations, func(restoration revert.Restoration) jsonFile {
			return jsonFile{JSONPath: change.NewJSONPath(restoration.Current.Path), Kind: getRestorationKind(restoration)}
		}),
		"edited_since": mapSlice(plan.LaterEdits, func(edit revert.LaterEdit) jsonFile {
			file := jsonFile{JSONPath: change.NewJSONPath(edit.Current.Path), Position: edit.Position, Agent: edit.Agent}
			if edit.DependsOn != "" {
				file.DependsOn = new(change.NewJSONPath(edit.DependsOn))
			}
			return file
		}),
	}
}
