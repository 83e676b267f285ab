package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/internal/deploy/clusterfile"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/durable"
	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/rpc/retry"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

// hostReplacement moves the duties of one host to another. Each step finds what an interrupted command has done.
type hostReplacement struct {
	command                       *cobra.Command
	sequencers                    *control.Client
	dialer                        *transport.Dialer
	directory                     string
	oldHost, newHost, zone        string
	startTimeout, progressTimeout time.Duration
}

func newClusterReplaceHostCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "replace-host DIRECTORY OLD NEW", Short: "Move every node of a running or dead host to a new one", Args: cobra.ExactArgs(3),
		Long: "It writes the credentials of NEW, adds a node there for each of OLD, waits until `cutlog serve` runs them,\n" +
			"and then drains and removes those of OLD. If it ends earlier, run it again.",
	}
	flags, r := addClientFlags(command), &hostReplacement{command: command}
	command.Flags().StringVar(&r.zone, "zone", "", "the `zone` of NEW (default: that of OLD)")
	command.Flags().DurationVar(&r.startTimeout, "start-timeout", 10*time.Minute, "fail if NEW's nodes are not ready after this `duration`")
	command.Flags().DurationVar(&r.progressTimeout, "progress-timeout", 2*time.Minute,
		"fail if a removal makes no progress for this `duration`")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		r.directory, r.oldHost, r.newHost = arguments[0], arguments[1], arguments[2]
		if err := cluster.ValidateHost(r.newHost); err != nil {
			return newUsageError("%v", err)
		}
		if cluster.IsSameHost(r.oldHost, r.newHost) {
			return newUsageError("a machine that keeps the name %s needs only its credentials and `cutlog serve`", r.oldHost)
		}
		if r.startTimeout <= 0 || r.progressTimeout <= 0 {
			return newUsageError("--start-timeout is %s and --progress-timeout is %s, expected positive durations",
				r.startTimeout, r.progressTimeout)
		}
		return runAdminRequest(command, flags, func(ctx context.Context, dialer *transport.Dialer) error {
			r.sequencers, r.dialer = control.NewClient(dialer), dialer
			if err := r.sequencers.FetchView(ctx); err != nil {
				return err
			}
			return r.replaceNodes(ctx)
		})
	}
	return command
}

// listHostNodes includes the nodes that repair has replaced, because their duties have used up spares.
func listHostNodes(view *cluster.View, host string) []cluster.Node {
	return slices.DeleteFunc(slices.Clone(view.Nodes), func(node cluster.Node) bool {
		return !cluster.IsSameHost(node.Host, host) || node.Removed && !view.IsReplaced(node.ID)
	})
}

// replaceNodes uses ctx only for the first request.
func (r *hostReplacement) replaceNodes(ctx context.Context) error {
	view := r.dialer.Views.Get()
	leaving := listHostNodes(view, r.oldHost)
	if len(leaving) == 0 {
		if slices.ContainsFunc(view.Nodes, func(node cluster.Node) bool { return cluster.IsSameHost(node.Host, r.oldHost) }) {
			r.updateClusterFiles()
			return printText(r.command, "%s has no nodes left\n", r.oldHost)
		}
		return fmt.Errorf("the cluster has never had a host %q; `cutlog status --json` lists the hosts", r.oldHost)
	}
	if err := r.validateNewHost(view); err != nil {
		return err
	}
	hostDirectory, err := r.writeCredentials(view)
	if err != nil {
		return err
	}
	successors, added := planSuccessors(view, leaving, r.newHost, r.zone)
	if len(added) > 0 {
		if _, err := r.sequencers.AddNodes(ctx, added, nil); err != nil {
			return err
		}
	}
	r.command.PrintErrf("waiting for %s: copy %s to /etc/cutlog there, and run `cutlog serve`\n", r.newHost, hostDirectory)
	if err := r.waitUntilHealthy(successors); err != nil {
		return err
	}
	// A spare of the old host must not take over from another of its nodes.
	for _, isReserve := range []bool{true, false} {
		for _, node := range leaving {
			if view.IsReserve(node) == isReserve {
				if err := r.removeNode(node.Name); err != nil {
					return err
				}
			}
		}
	}
	r.updateClusterFiles()
	for index, node := range leaving {
		if node.Role == cluster.Gateway {
			r.command.PrintErrf("in CUTLOG_SERVER and in load balancers, replace %s with %s\n", node.Address, successors[index].Address)
		}
	}
	return printText(r.command, "replaced %s with %s\n", r.oldHost, r.newHost)
}

func (r *hostReplacement) updateClusterFiles() {
	warnOfOutdatedFiles(r.command, r.directory, updateClusterFiles(r.command, r.dialer, r.directory))
}

// getRecordPath names the file that holds oldHost once this replacement has begun.
func (r *hostReplacement) getRecordPath() string {
	return filepath.Join(r.directory, hostsDirectoryName, r.newHost, "replaced-host")
}

// validateNewHost refuses a host that is in service, whose nodes would count as successors although they replace nothing.
// The view cannot tell those from the successors of an interrupted command, which a repair may have given a duty.
func (r *hostReplacement) validateNewHost(view *cluster.View) error {
	if recorded, err := os.ReadFile(r.getRecordPath()); err == nil && cluster.IsSameHost(string(recorded), r.oldHost) {
		return nil
	}
	for _, node := range listHostNodes(view, r.newHost) {
		if !node.Removed && !node.Spare {
			return fmt.Errorf("%s already runs %s; name a new host, or move the nodes of %s with `cutlog node add` and `cutlog node remove`",
				r.newHost, node.Name, r.oldHost)
		}
	}
	return nil
}

// writeCredentials keeps those that exist, because the operator may have copied them.
func (r *hostReplacement) writeCredentials(view *cluster.View) (hostDirectory string, _ error) {
	if _, err := loadOperatorFile(r.directory, view); err != nil {
		return "", err
	}
	r.updateClusterFiles() // the new host finds the cluster at the addresses of its file
	hostDirectory = filepath.Dir(r.getRecordPath())
	if _, err := os.Stat(filepath.Join(hostDirectory, clusterfile.Name)); err != nil {
		if _, err := addHostDirectory(r.directory, r.newHost); err != nil {
			return "", err
		}
	}
	return hostDirectory, durable.WriteFile(r.getRecordPath(), []byte(r.oldHost), 0o644)
}

// planSuccessors returns a node on host for each of leaving, with its role and port, and those of them that view lacks.
func planSuccessors(view *cluster.View, leaving []cluster.Node, host, zone string) (successors, added []cluster.Node) {
	existing, takenNames := listHostNodes(view, host), map[string]bool{}
	for _, node := range view.Nodes {
		takenNames[node.Name] = true
	}
	for _, node := range leaving {
		_, port, _ := net.SplitHostPort(node.Address) // the address is valid
		successor := cluster.Node{
			Role: node.Role, Address: net.JoinHostPort(host, port), Host: host, Zone: cmp.Or(zone, node.Zone), Spare: node.Role != cluster.Gateway,
		}
		if index := slices.IndexFunc(existing, func(other cluster.Node) bool {
			return other.Role == node.Role && cluster.NormalizeAddress(other.Address) == cluster.NormalizeAddress(successor.Address)
		}); index >= 0 {
			successors = append(successors, existing[index])
			continue
		}
		for number := 1; successor.Name == "" || takenNames[successor.Name]; number++ {
			successor.Name = fmt.Sprintf("%s-%d", node.Role, number)
		}
		takenNames[successor.Name], successors, added = true, append(successors, successor), append(added, successor)
	}
	return successors, added
}

func (r *hostReplacement) waitUntilHealthy(nodes []cluster.Node) error {
	ctx, cancel := context.WithTimeout(r.command.Context(), r.startTimeout)
	defer cancel()
	for _, node := range nodes {
		for detail := "it has not started"; ; {
			status, err := r.sequencers.GetStatus(ctx)
			if err == nil {
				index := slices.IndexFunc(status.Nodes, func(listed cluster.NodeStatus) bool { return listed.Name == node.Name })
				if index >= 0 && status.Nodes[index].Healthy {
					break
				} else if index >= 0 {
					detail = cmp.Or(status.Nodes[index].Detail, detail)
				}
			}
			if !retry.Sleep(ctx, drainProgressInterval) {
				return fmt.Errorf("%s at %s is not ready: %s. Run this command again once it runs", node.Name, node.Address, detail)
			}
		}
	}
	return nil
}

// removeNode repeats a refused removal, because the cluster may still be settling after the previous one.
func (r *hostReplacement) removeNode(name string) error {
	ctx, cancel := context.WithTimeout(r.command.Context(), r.progressTimeout)
	defer cancel()
	for {
		_, err := r.sequencers.RemoveNode(ctx, name)
		switch {
		case errors.Is(err, apierror.NotFound):
			return nil
		case err == nil:
			return waitForRemoval(r.command, r.sequencers.GetStatus, name, r.progressTimeout)
		case !errors.Is(err, apierror.InvalidArgument) || !retry.Sleep(ctx, drainProgressInterval):
			return err
		}
	}
}
