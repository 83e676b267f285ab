package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/internal/access/removal"
)

func init() { registerCommand(groupRun, newRedactCommand) }

func newRedactCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "redact PATH --from POSITION --to POSITION", Short: "Remove the content of a file's versions, permanently",
		Args: cobra.ExactArgs(1),
		Long: "Remove the content of every put of PATH in a range of positions, losers included. Positions, messages and hashes stay.\n" +
			"The range must not have the current version. When the command succeeds, the content is not in the archive or on any\n" +
			"node, apart from stopped ones. It fails if a node does not confirm that, unless --assume-stopped names the node.\n" +
			"An interrupt does not stop the removal; repeat the command to wait for it.",
		Example: "  cutlog redact config/.env --from 9001 --to 9040\n  cutlog redact config/.env --from 9001 --to 9040 --force",
	}
	var options removal.RedactionOptions
	from := command.Flags().String("from", "", "the first `position` or tag")
	to := command.Flags().String("to", "", "the last `position` or tag")
	command.Flags().BoolVar(&options.Force, "force", false, "remove the content; without it, only print the plan")
	_, _ = command.MarkFlagRequired("from"), command.MarkFlagRequired("to") // the flags exist
	setRemovalAction(command, &options.AssumeStopped, func(ctx context.Context, remover *removal.Remover) (any, string, error) {
		path, err := resolveFilePath(command.Flags().Arg(0))
		if err == nil {
			options.From, options.To, err = remover.ResolveRange(ctx, *from, *to)
		}
		if err != nil {
			return nil, "", err
		}
		result, err := remover.RedactVersions(ctx, path, options)
		return result, formatRedaction(&result), err
	})
	return command
}

func formatRedaction(result *removal.Redaction) string {
	var text strings.Builder
	addVersions := func(versions []removal.Version, action, remark string) {
		for _, version := range versions {
			kind := "version"
			if version.IsLoser {
				kind = "losing put"
			}
			fmt.Fprintf(&text, "%s %s %d of %q%s\n", action, kind, version.Position, version.Path, remark)
		}
	}
	addVersions(result.Versions, "redact", "")
	for _, tag := range result.Tags {
		fmt.Fprintf(&text, "the tree at position %d loses that file's content: tag %s\n", tag.Position, tag.Name)
	}
	addVersions(result.Derived, "keep", ": an edit of a redacted version")
	addVersions(result.Copies, "keep", ": the same content as a redacted version")
	if !result.IsDryRun {
		fmt.Fprintf(&text, "removed the content of the redacted versions (%d)\n", len(result.Versions))
	}
	return text.String() + formatOutcome(result.Outcome, "the content")
}
