package cli

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"strings"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

func init() {
	registerCommand(groupRun, func() *cobra.Command {
		return newParentCommand("node", "Add and remove nodes",
			newNodeAddCommand(), newNodeAddShardCommand(), newNodeRemoveCommand(), newOverrideGateCommand())
	})
}

func newNodeAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "add NAME --role ROLE --address HOST:PORT", Short: "Add a node, and print the command that starts it", Args: cobra.ExactArgs(1),
		Long: "A log server joins as a spare; `node add-shard` forms a shard of three spares.\n" +
			"A sequencer votes once it has caught up, unless it is added with --spare.\n" +
			"An indexer joins a group, and two on distinct hosts form a new one, to which slots move.\n" +
			"A resolver is a spare until it has caught up. The first two take over from the indexers together.",
		Example: "  cutlog node add indexer-3 --role indexer --address 10.0.0.7:7431",
	}
	flags, asJSON := addClientFlags(command), addJSONFlag(command)
	var added cluster.Node
	command.Flags().StringVar((*string)(&added.Role), "role", "", "logserver, aggregator, sequencer, resolver, indexer or gateway")
	command.Flags().StringVar(&added.Address, "address", "", "the node's `host:port`")
	command.Flags().StringVar(&added.Host, "host", "", "the node's `machine` (default: the host of --address; under cutlog dev, NAME)")
	command.Flags().StringVar(&added.Zone, "zone", "", "the machine's `zone` (default: that of its other nodes)")
	command.Flags().BoolVar(&added.Spare, "spare", false, "add a node that has no duty until it replaces another")
	cobra.CheckErr(cmp.Or(command.MarkFlagRequired("role"), command.MarkFlagRequired("address")))
	command.RunE = func(command *cobra.Command, arguments []string) error {
		added.Name = arguments[0]
		defaultHost, _, _ := net.SplitHostPort(added.Address) // Validate reports a bad address
		isHostOmitted := added.Host == ""
		added.Host = cmp.Or(added.Host, defaultHost)
		if err := added.Validate(); err != nil {
			return newUsageError("%v", err)
		}
		return runMembershipChange(command, flags, func(ctx context.Context, dialer *transport.Dialer) error {
			if isHostOmitted && cluster.IsLoopbackAddress(added.Address) && !isHostInAddress(dialer.Views.Get().Nodes[0]) {
				added.Host = added.Name // each process is a failure domain of its own
			}
			view, err := control.NewClient(dialer).AddNodes(ctx, []cluster.Node{added}, nil)
			if err != nil {
				return err
			}
			added, _ = view.FindNodeByName(added.Name)
			if *asJSON {
				return printJSON(command, added)
			}
			return printText(command, "%s", describeAddedNode(added))
		})
	}
	return command
}

func isHostInAddress(node cluster.Node) bool {
	host, _, _ := net.SplitHostPort(node.Address)
	return cluster.IsSameHost(host, node.Host)
}

func describeAddedNode(added cluster.Node) string {
	role := string(added.Role)
	if added.Spare {
		role = "spare " + role
	}
	return fmt.Sprintf("added %s %s\nUnless `cutlog serve` runs for host %s, start it there, with the cluster file and a new directory:\n"+
		"  cutlog serve --cluster FILE --node %s --data-dir DIRECTORY\n", role, added.Name, added.Host, added.Name)
}

func newNodeAddShardCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "add-shard NAME NAME NAME", Short: "Form a new shard of three spare log servers on distinct hosts, and in distinct zones",
		Args: cobra.ExactArgs(cluster.ReplicaCount),
	}
	flags := addClientFlags(command)
	command.RunE = func(command *cobra.Command, names []string) error {
		return runMembershipChange(command, flags, func(ctx context.Context, dialer *transport.Dialer) error {
			view, err := control.NewClient(dialer).AddNodes(ctx, nil, names)
			if err != nil {
				return err
			}
			member, _ := view.FindNodeByName(names[0])
			shard, _ := view.FindShardOf(member.ID)
			return printText(command, "added shard %d: %s\n", shard.ID, strings.Join(names, ", "))
		})
	}
	return command
}

func newOverrideGateCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "override-gate NAME --force", Short: "Let a starting sequencer proceed without the voters that do not respond",
		Args: cobra.ExactArgs(1),
		Long: "A last resort for a voter that is gone for good. If the disks of the remaining sequencers\n" +
			"are not current, the cluster reports the lost commits and stops serving. See docs/status.md.",
	}
	flags := addClientFlags(command)
	isForced := command.Flags().Bool("force", false, "accept that cuts which only the missing voters hold are lost")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if !*isForced {
			return newUsageError("overriding the start gate can lose published positions; pass --force to accept that")
		}
		return runAdminRequest(command, flags, func(ctx context.Context, dialer *transport.Dialer) error {
			sequencer, _ := dialer.Views.Get().FindNodeByName(arguments[0])
			if sequencer.Role != cluster.Sequencer || sequencer.Removed {
				return fmt.Errorf("the cluster has no sequencer named %q", arguments[0])
			}
			if err := control.NewClient(dialer).OverrideGate(ctx, sequencer.ID); err != nil {
				return err
			}
			return printText(command, "%s proceeds with the voters that respond\n", sequencer.Name)
		})
	}
	return command
}
