package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/rpc/retry"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

// removalAcknowledgementTimeout is the wait for a node that was removed just now, and has closed its port.
const removalAcknowledgementTimeout = 3 * time.Second

// revocation is one run of `token revoke`.
type revocation struct {
	command      *cobra.Command
	tokenID      string
	assumedNames []string
	// isOfOwnToken means that the sequencers refuse every request after the revocation.
	isOfOwnToken bool
	// deliveries omits the nodes that the view has as stopped.
	deliveries []delivery
}

func newTokenRevokeCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "revoke ID", Short: "Revoke a token, on open connections too", Args: cobra.ExactArgs(1),
		Long: "Exits 0 only if every node has confirmed the revocation, has acknowledged its own removal, or is named in --assume-stopped.\n" +
			"Otherwise the revocation is still committed, and the error has the command that completes it.",
	}
	flags := addClientFlags(command)
	directory := command.Flags().String("cluster-dir", "",
		"also record the revocation in this `directory`, which cluster init wrote (default: that of the CA file, if it is one)")
	assumedNames := command.Flags().StringSlice(assumeStoppedFlag, nil,
		"`nodes` that you know to be stopped, comma-separated; the cluster remembers the removed ones")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		id := arguments[0]
		if err := cluster.ValidateTokenID(id); err != nil {
			return newUsageError("%v", err)
		}
		config, err := flags.getConfig()
		if err != nil {
			return err
		}
		credentialDirectories, err := listCredentialDirectories(*directory, config.CAFile)
		if err != nil {
			return err
		}
		caller, _ := auth.ParseToken(config.Token) // connecting reports a malformed one
		r := &revocation{command: command, tokenID: id, assumedNames: *assumedNames, isOfOwnToken: caller.TokenID == id}
		if err := runAdminRequest(command, flags, r.commitAndDeliver); err != nil {
			return err
		}
		for _, credentialDirectory := range credentialDirectories {
			if err := auth.RecordRevocations(credentialDirectory, []string{id}); err != nil {
				return fmt.Errorf("the cluster revoked token %s, but recording that with the credentials failed: %w", id, err)
			}
		}
		if len(id) == 2*cluster.TokenIDBytes {
			command.PrintErrf("cutlog: ID %s has no check digits, so a mistyped one is not noticed; check that the token is refused\n", id)
		}
		if err := r.checkDeliveries(); err != nil {
			return err
		}
		return printText(command, "revoked token %s\n", id)
	}
	return command
}

func (r *revocation) commitAndDeliver(ctx context.Context, dialer *transport.Dialer) error {
	if dialer.UsesLocalProxy() {
		return newUsageError("a revocation must reach each node directly; pass a gateway's URL as --server")
	}
	sequencers := control.NewClient(dialer)
	if err := sequencers.FetchView(ctx); err != nil { // the gateway's may be old, and an own token gets no later one
		return err
	}
	if err := checkAssumedNames(dialer.Views.Get(), r.assumedNames); err != nil {
		return err
	}
	err := sequencers.RevokeToken(ctx, r.tokenID)
	if r.isOfOwnToken && errors.Is(err, apierror.Unauthenticated) {
		err = nil // it has lost its connection before the response
	}
	if err != nil || !dialer.HasCredentials() {
		return err
	}
	view := dialer.Views.Get()
	for _, target := range view.Nodes { // a removed node runs until it learns of its removal
		if !view.IsStopped(target.ID) {
			r.deliveries = append(r.deliveries, delivery{target: target, isAssumedStopped: slices.Contains(r.assumedNames, target.Name)})
		}
	}
	sender := &revocationSender{r.command.Context(), dialer, r.tokenID, map[cluster.NodeID][]string{}}
	r.deliveries = deliverRevocation(r.deliveries, sender.sendRound)
	if !r.isOfOwnToken {
		r.updateStoppedNodes(sequencers, dialer.Views)
	}
	return nil
}

// updateStoppedNodes stores the operator's statement about removed nodes, and drops the deliveries to those that have acknowledged.
func (r *revocation) updateStoppedNodes(sequencers *control.Client, views *cluster.ViewHolder) {
	ctx, cancel := context.WithTimeout(r.command.Context(), removalAcknowledgementTimeout)
	defer cancel()
	var stopped []cluster.Node
	for _, sent := range r.deliveries {
		if sent.target.Removed && sent.isAssumedStopped && sent.receipt == nil {
			stopped = append(stopped, sent.target)
		}
	}
	if len(stopped) > 0 {
		if err := sequencers.MarkNodesStopped(ctx, stopped); err != nil {
			r.command.PrintErrf("cutlog: the next revocation will ask about the removed nodes again: %v\n", err)
		}
	}
	isAwaited := func(sent delivery) bool { return sent.target.Removed && !sent.isAssumedStopped && sent.receipt == nil }
	for slices.ContainsFunc(r.deliveries, isAwaited) && retry.Sleep(ctx, drainPollInterval) && sequencers.FetchView(ctx) == nil {
		r.deliveries = slices.DeleteFunc(r.deliveries, func(sent delivery) bool { return views.Get().IsStopped(sent.target.ID) })
	}
}

// checkDeliveries returns an error if the token may be accepted now or after a restore.
func (r *revocation) checkDeliveries() error {
	var unconfirmedNames, descriptions, failures []string
	var recordError string
	var isRecorded bool
	for _, sent := range r.deliveries {
		switch target := sent.target; {
		case sent.receipt == nil && !sent.isAssumedStopped:
			description := fmt.Sprintf("%s at %s", target.Name, target.Address)
			if target.Removed {
				description += " (removed)"
			}
			unconfirmedNames, descriptions = append(unconfirmedNames, target.Name), append(descriptions, description)
		case sent.receipt == nil || sent.receipt.IsStarting:
		case sent.receipt.RecordError != "":
			recordError = target.Name + ": " + sent.receipt.RecordError
		default:
			isRecorded = true
		}
	}
	if recordError != "" && isRecorded {
		r.command.PrintErrf("cutlog: only some hosts recorded the revocation (%s)\n", recordError)
	} else if recordError != "" {
		failures = append(failures, fmt.Sprintf("no host that responded could record that (%s), so a restore can make the token valid again; "+
			"make the hosts' credentials directories writable, or create the empty file %s/%s in them",
			recordError, auth.RevocationsDirectory, r.tokenID))
	}
	if len(unconfirmedNames) > 0 {
		failures = append(failures, fmt.Sprintf("these nodes have not confirmed it, and may accept it if they run: %s; "+
			"make sure that they are stopped", strings.Join(descriptions, ", ")))
	}
	if len(failures) == 0 {
		return nil
	}
	advice, names := "then run", slices.Concat(r.assumedNames, unconfirmedNames)
	remedy := formatCommandAssumingStopped(r.command, names)
	if r.isOfOwnToken {
		advice, remedy = "then run, with another admin token in CUTLOG_TOKEN", formatCommandAssumingStopped(r.command, names, "token-file")
	}
	return fmt.Errorf("the cluster revoked token %s, but %s; %s:\n  %s", r.tokenID, strings.Join(failures, "; also, "), advice, remedy)
}

// listCredentialDirectories returns the operator's cluster directory and its hosts' directories,
// from which a later cluster may be installed. Without clusterDirectory, it looks beside caFile.
func listCredentialDirectories(clusterDirectory, caFile string) ([]string, error) {
	directory := cmp.Or(clusterDirectory, filepath.Dir(caFile))
	_, err := os.Stat(filepath.Join(directory, auth.CAKeyFile))
	if clusterDirectory == "" && (caFile == "" || errors.Is(err, fs.ErrNotExist)) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	directories := []string{directory}
	hosts, err := os.ReadDir(filepath.Join(directory, hostsDirectoryName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, host := range hosts {
		if host.IsDir() {
			directories = append(directories, filepath.Join(directory, hostsDirectoryName, host.Name()))
		}
	}
	return directories, nil
}
