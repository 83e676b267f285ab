package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

const (
	defaultDrainTimeout   = 30 * time.Second
	drainPollInterval     = 100 * time.Millisecond
	drainProgressInterval = time.Second
)

func newNodeRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "remove NAME", Short: "Remove a node permanently", Args: cobra.ExactArgs(1),
		Long: "The node first drains: a spare takes over from a shard member or a voting sequencer, and copies its data.\n" +
			"It is removed, and exits by itself, once the other nodes have proved that they hold that data.\n" +
			"The command waits for that, and prints the progress. If it ends earlier the drain continues: run it again to wait.",
	}
	flags := addClientFlags(command)
	isForced := command.Flags().Bool("force", false, "remove a log server that is down without a drain, if the others hold its records")
	acceptsLoss := command.Flags().Bool("accept-data-loss", false, "with --force, even if it may hold the only copy of acknowledged saves")
	assumedNames := command.Flags().StringSlice(assumeStoppedFlag, nil,
		"with --force, `nodes` that you know to be stopped for good; --accept-data-loss needs NAME among them")
	skipsWait := command.Flags().Bool("no-wait", false, "return as soon as the node is draining")
	timeout := command.Flags().Duration("progress-timeout", defaultDrainTimeout, "fail if the removal makes no progress for this `duration`")
	command.MarkFlagsMutuallyExclusive("no-wait", "progress-timeout")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *timeout <= 0 {
			return newUsageError("--progress-timeout is %s, expected a positive duration", *timeout)
		}
		name := arguments[0]
		isAssumedStopped := slices.Contains(*assumedNames, name)
		if (*acceptsLoss || len(*assumedNames) > 0) && !*isForced {
			return newUsageError("--accept-data-loss and --assume-stopped need --force")
		}
		if *acceptsLoss && !isAssumedStopped {
			return newUsageError("if %s still runs behind a partition, it can acknowledge saves that are then lost too; "+
				"make sure that it is stopped; then run:\n  %s", name, formatCommandAssumingStopped(command, append(*assumedNames, name)))
		}
		return runMembershipChange(command, flags, func(ctx context.Context, dialer *transport.Dialer) error {
			sequencers := control.NewClient(dialer)
			if err := checkAssumedNames(dialer.Views.Get(), *assumedNames); err != nil {
				return err
			}
			removeNode := sequencers.RemoveNode
			if *isForced {
				removeNode = func(_ context.Context, name string) (*cluster.View, error) {
					return forceRemoval(command, sequencers, name, *acceptsLoss, *timeout)
				}
			}
			view, err := removeNode(ctx, name)
			viewContext, cancel := context.WithTimeout(command.Context(), adminRequestTimeout) // a forced removal can outlast ctx
			defer cancel()
			if errors.Is(err, apierror.NotFound) && sequencers.FetchView(viewContext) == nil {
				if node, _ := dialer.Views.Get().FindNodeByName(name); node.Removed { // an earlier command's drain has finished
					view, err = dialer.Views.Get(), nil
				}
			}
			if err != nil {
				return err
			}
			dialer.Views.Update(view)
			node, _ := view.FindNodeByName(name)
			if !node.Removed {
				if *skipsWait {
					return printText(command, "%s is draining; keep it running until `cutlog status` no longer lists it\n", name)
				}
				if err := waitForRemoval(command, sequencers.GetStatus, name, *timeout); err != nil {
					return err
				}
			}
			if isAssumedStopped {
				if err := markNodeStopped(command, sequencers, node); err != nil {
					return err
				}
			}
			return printText(command, "removed %s\n", name)
		})
	}
	return command
}

// waitForRemoval prints what a drain waits for, and fails after timeout without progress.
func waitForRemoval(
	command *cobra.Command, getStatus func(context.Context) (*cluster.Status, error), name string, timeout time.Duration,
) error {
	waitsFor, printed := "a sequencer leader", ""
	changedAt, printedAt := time.Now(), time.Now()
	progress := drainProgress{seenTexts: map[string]bool{}}
	for ; time.Since(changedAt) < timeout; time.Sleep(drainPollInterval) {
		status, err := getStatus(command.Context())
		if err != nil {
			return fmt.Errorf("%s is still draining: %w", name, err)
		}
		index := slices.IndexFunc(status.Nodes, func(node cluster.NodeStatus) bool { return node.Name == name })
		if index < 0 && status.HasLeader() {
			return nil
		} else if index < 0 {
			continue // a sequencer that is cut off may have missed the node's addition
		}
		if waitsFor = cmp.Or(status.Nodes[index].WaitsFor, waitsFor); progress.recordWait(waitsFor) {
			changedAt = time.Now()
		}
		if waitsFor != printed && time.Since(printedAt) >= drainProgressInterval {
			printed, printedAt = waitsFor, time.Now()
			command.PrintErrf("%s is draining: its removal waits for %s\n", name, waitsFor)
		}
	}
	return fmt.Errorf("%s is not removed yet: for %s its drain has waited for %s. The drain continues, so keep the node and its disk",
		name, timeout, waitsFor)
}

// drainProgress ignores the waits that come and go, such as one for a node whose heartbeat is late.
type drainProgress struct {
	// text is the cluster.NodeStatus.WaitsFor of the last progress.
	text      string
	seenTexts map[string]bool
}

// recordWait reports whether text is new, and lacks one of the waits of the last progress.
func (p *drainProgress) recordWait(text string) bool {
	waits := strings.Split(text, cluster.WaitSeparator)
	hasEnded := func(wait string) bool { return !slices.Contains(waits, wait) }
	if p.seenTexts[text] || !slices.ContainsFunc(strings.Split(p.text, cluster.WaitSeparator), hasEnded) {
		return false
	}
	p.text, p.seenTexts[text] = text, true
	return true
}
