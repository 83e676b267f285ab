package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
	"github.com/civet-labs/cutlog/internal/tools/revert"
)

// maxAdvisedExclusions bounds the --exclude flags that an advised command adds.
const maxAdvisedExclusions = 100

var revertReasonDescriptions = map[revert.Reason]string{
	revert.ReasonOverlap:     "the reverted lines, or adjacent ones, have changed",
	revert.ReasonRemoved:     "the file or the reverted lines were removed, and may have moved",
	revert.ReasonEdited:      "the revert would delete it",
	revert.ReasonUnmergeable: "it cannot be merged by lines",
	revert.ReasonReapplied:   "a later change undid a part of its earlier revert",
	revert.ReasonRepeated:    "it was reverted before, but has a reverted line again, at another offset; only an edit removes that",
	revert.ReasonUnreadable:  "the reverted version or the one before it was redacted or does not decode; only an edit undoes it",
	revert.ReasonCollision:   "a path would be both a file and a directory",
	revert.ReasonUnsavable:   "the reverted file was redacted or does not decode, or no new change may hold it",
	revert.ReasonContended:   "it changed during every attempt to save",
}

// revertReport is the JSON output of revert.
type revertReport struct {
	IsDryRun  bool           `json:"dry_run"`
	Positions []uint64       `json:"positions"`
	Files     []revertedFile `json:"files"`
	Conflicts []revertedFile `json:"edited_since"`
	Skipped   []revertedFile `json:"already_reverted"`
}

type revertedFile struct {
	change.JSONPath
	Kind       client.Kind   `json:"op,omitempty"`
	Position   uint64        `json:"position,omitempty"`
	Agent      string        `json:"agent,omitempty"`
	Reason     revert.Reason `json:"reason,omitempty"`
	HasMarkers bool          `json:"markers,omitempty"`
	path       string
}

// newReport lists as Files those that were saved or written or, in a dry run, would be.
func (f *revertFlags) newReport(plan *revert.Plan) revertReport {
	report := revertReport{f.isDryRun, []uint64{}, []revertedFile{}, []revertedFile{}, []revertedFile{}}
	listsUnsavedFiles := f.isLocal || f.isDryRun && !plan.IsRefused()
	for _, file := range plan.Files {
		entry := revertedFile{JSONPath: change.NewJSONPath(file.Path), path: file.Path}
		switch {
		case file.Conflict != "":
			entry.Position, entry.Agent, entry.Reason, entry.HasMarkers = file.OtherPosition, file.OtherAgent, file.Conflict, file.HasMarkers
			report.Conflicts = append(report.Conflicts, entry)
		case file.SavedAt != 0 || listsUnsavedFiles && file.IsPending():
			entry.Kind = client.KindPut
			if file.IsDeletion() {
				entry.Kind = client.KindDelete
			}
			report.Files = append(report.Files, entry)
		case file.RevertedAt != 0 && !file.IsPending():
			entry.Position = file.RevertedAt
			report.Skipped = append(report.Skipped, entry)
		}
		if file.SavedAt != 0 && !slices.Contains(report.Positions, file.SavedAt) {
			report.Positions = append(report.Positions, file.SavedAt)
		}
	}
	slices.Sort(report.Positions)
	return report
}

func (f *revertFlags) printPlan(plan *revert.Plan) error {
	report := f.newReport(plan)
	if len(report.Skipped) > 0 {
		printWarnings(f.command, []string{
			fmt.Sprintf("%d of the files were reverted before, such as %s at position %d",
				len(report.Skipped), quoteText(report.Skipped[0].path), report.Skipped[0].Position),
		})
	}
	if *f.asJSON {
		return printJSON(f.command, report)
	}
	var text strings.Builder
	for _, file := range report.Files {
		fmt.Fprintf(&text, "%-6s %s\n", file.Kind, quoteText(file.path))
	}
	for _, file := range report.Conflicts {
		action := "keep"
		if file.HasMarkers {
			action = "mark"
		}
		fmt.Fprintf(&text, "%-6s %s: ", action, quoteText(file.path))
		if file.Position != 0 {
			fmt.Fprintf(&text, "edited by agent %s at position %d; ", file.Agent, file.Position)
		}
		fmt.Fprintln(&text, revertReasonDescriptions[file.Reason])
	}
	for _, position := range report.Positions {
		fmt.Fprintf(&text, "applied at position %d\n", position)
	}
	switch {
	case f.isDryRun:
		text.WriteString("dry run: nothing was saved\n")
	case f.isLocal && len(report.Files)+len(report.Conflicts) > 0:
		text.WriteString("written to the checkout: nothing was saved\n")
	case len(report.Positions) == 0:
		text.WriteString("nothing was reverted\n")
	}
	return printText(f.command, "%s", text.String())
}

func listRevertedPaths(files []*revert.File) []string {
	return mapSlice(files, func(file *revert.File) string { return file.Path })
}

// newConflictError returns nil if no file conflicts. Each command that it advises succeeds, unless the files change again.
func (f *revertFlags) newConflictError(ctx context.Context, plan *revert.Plan) error {
	conflicts := plan.ListConflicts()
	if len(conflicts) == 0 {
		return nil
	}
	var text strings.Builder
	fmt.Fprintf(&text, "%d of %d files cannot be reverted", len(conflicts), len(plan.Files))
	if plan.IsRefused() {
		if slices.ContainsFunc(plan.Files, func(file *revert.File) bool { return file.SavedAt != 0 }) {
			text.WriteString(", so the revert stopped after the listed changes")
		} else {
			text.WriteString(", so nothing was saved")
		}
		command, isPrintable := f.formatCommand(listRevertedPaths(conflicts))
		if !isPrintable {
			command, _ = f.formatCommand(nil)
			command += " --ignore-dependencies"
		}
		fmt.Fprintf(&text, "\nto revert only the other files, run `%s`\n  --ignore-dependencies excludes every conflicting file; "+
			"text that moved to or from one may then be in two files, or in none", command)
	}
	forcedConflicts, err := plan.ListForcedConflicts(ctx)
	if err != nil {
		return err
	}
	if command, isPrintable := f.formatCommand(listRevertedPaths(forcedConflicts)); isPrintable && len(forcedConflicts) < len(conflicts) {
		fmt.Fprintf(&text, "\nto drop the conflicting edits, run `%s --force`", command)
		text.WriteString("\nto resolve them by hand, add --no-commit inside a checkout")
	}
	return fmt.Errorf("%w: %s", errConflict, text.String())
}

// formatCommand returns the command line that repeats the revert without newExclusions.
// isPrintable is false if those are too many, or if a path has a character that must not reach the terminal.
func (f *revertFlags) formatCommand(newExclusions []string) (command string, isPrintable bool) {
	var text strings.Builder
	if f.agent == "" {
		fmt.Fprintf(&text, "cutlog revert %d", f.position)
	} else {
		fmt.Fprintf(&text, "cutlog revert --agent %s --since %d", gitformat.QuoteShellWord(f.agent), f.position)
	}
	isPrintable = len(newExclusions) <= maxAdvisedExclusions
	addPath := func(flag, path string) {
		if quoteText(path) != path {
			path, isPrintable = "PATH", false
		}
		fmt.Fprintf(&text, " %s %s%s", flag, rootMarker, gitformat.QuoteShellWord(path))
	}
	if f.path != "" {
		addPath("--path", f.path)
	}
	for _, path := range slices.Concat(f.excludedPaths, newExclusions) {
		addPath("--exclude", path)
	}
	text.WriteString(f.formatConnectionFlags())
	f.command.Flags().Visit(func(flag *pflag.Flag) {
		switch flag.Name {
		case "as", "message":
			fmt.Fprintf(&text, " --%s %s", flag.Name, gitformat.QuoteShellWord(flag.Value.String()))
		case "dry-run", "no-commit", "force", "ignore-dependencies":
			if flag.Value.String() == "true" {
				text.WriteString(" --" + flag.Name)
			}
		}
	})
	return text.String(), isPrintable
}
