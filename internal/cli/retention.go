package cli

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

func init() { registerCommand(groupRun, newRetentionCommand) }

const secondsPerDay = 24 * 60 * 60

func newRetentionCommand() *cobra.Command {
	var seconds uint64
	setMaxAge := func(ctx context.Context, sequencers *control.Client) (cluster.Retention, error) {
		return sequencers.SetMaxAge(ctx, seconds)
	}
	set := &cobra.Command{
		Use: "set DURATION", Short: "Remove the history that is older than DURATION, from now on",
		Long: "The leader runs `gc` on what is older than DURATION, such as 7d or 36h, in steps of a quarter of that or of an hour.\n" +
			"Age counts only the time for which the cluster has had an archive and a leader.",
		Example: "  cutlog retention set 7d",
		Args: cobra.MatchAll(cobra.ExactArgs(1), func(_ *cobra.Command, arguments []string) (err error) {
			seconds, err = parseMaxAge(arguments[0])
			return err
		}),
	}
	unset := &cobra.Command{Use: "unset", Short: "Keep the history until `gc` removes it", Args: refuseArguments}
	show := &cobra.Command{Use: "show", Short: "Print the retention, and what has been removed", Args: refuseArguments}
	setRetentionAction(set, setMaxAge)
	setRetentionAction(unset, setMaxAge)
	setRetentionAction(show, func(ctx context.Context, sequencers *control.Client) (cluster.Retention, error) {
		return sequencers.GetRetention(ctx)
	})
	return newParentCommand("retention", "Set or show how long the history is kept", set, unset, show)
}

func setRetentionAction(command *cobra.Command, request func(context.Context, *control.Client) (cluster.Retention, error)) {
	flags, asJSON := addClientFlags(command), addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return runAdminRequest(command, flags, func(ctx context.Context, dialer *transport.Dialer) error {
			retention, err := request(ctx, control.NewClient(dialer))
			if err != nil {
				return err
			}
			if *asJSON {
				return printJSON(command, retention)
			}
			return printText(command, "%s", formatRetention(&retention))
		})
	}
}

// parseSeconds takes a number of days, or a Go duration. It returns 0 unless that is valid, and at least a second.
func parseSeconds(text string) uint64 {
	if number, hasDays := strings.CutSuffix(text, "d"); hasDays {
		if dayCount, err := strconv.ParseUint(number, 10, 32); err == nil {
			return dayCount * secondsPerDay
		}
	} else if duration, err := time.ParseDuration(text); err == nil && duration >= time.Second {
		return uint64((duration-1)/time.Second + 1)
	}
	return 0
}

func parseMaxAge(text string) (uint64, error) {
	if seconds := parseSeconds(text); seconds != 0 {
		return seconds, nil
	}
	return 0, fmt.Errorf("DURATION is %q, expected at least 1s, such as 36h or 7d; `cutlog retention unset` keeps everything", text)
}

func formatRetention(retention *cluster.Retention) string {
	age := (time.Duration(retention.MaxAgeSeconds) * time.Second).String()
	if retention.MaxAgeSeconds == 0 {
		age = "none"
	} else if retention.MaxAgeSeconds%secondsPerDay == 0 {
		age = fmt.Sprintf("%dd", retention.MaxAgeSeconds/secondsPerDay)
	}
	var text strings.Builder
	fmt.Fprintf(&text, "retention: %s\noldest position: %d\n", age, max(retention.Oldest, 1))
	for _, position := range retention.Tagged {
		fmt.Fprintf(&text, "retained tree: position %d\n", position)
	}
	for _, redaction := range retention.Redactions {
		fmt.Fprintf(&text, "redacted: %q from position %d to %d\n", redaction.Path, redaction.From, redaction.Through)
	}
	return text.String()
}
