package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

func init() {
	registerCommand(groupRun, func() *cobra.Command {
		return newParentCommand("token", "Create and revoke client tokens", newTokenCreateCommand(), newTokenRevokeCommand())
	})
}

func newTokenCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "create --role ROLE [--agent NAME]", Short: "Print a new token", Args: refuseArguments,
		Long: "Asks the cluster for a token, which needs an admin token, or signs one offline with --cluster-dir.\n" +
			"The token's ID, which `token revoke` takes, goes to standard error; it is also the token's second field.",
		Example: "  cutlog token create --role writer --agent 'night-*'",
	}
	flags, asJSON := addClientFlags(command), addJSONFlag(command)
	var request auth.TokenRequest
	command.Flags().StringVar(&request.Role, "role", "", "reader, writer or admin")
	command.Flags().StringVar(&request.Agent, "agent", "", "a writer's agent `name`, or a prefix followed by *")
	var directory string
	command.Flags().StringVar(&directory, "cluster-dir", "",
		"sign with the cluster key in this `directory`, which cluster init wrote")
	cobra.CheckErr(command.MarkFlagRequired("role"))
	for _, connectionFlag := range []string{"server", "ca-file", "token-file"} {
		command.MarkFlagsMutuallyExclusive("cluster-dir", connectionFlag)
	}
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if err := request.Validate(); err != nil {
			return newUsageError("%v", err)
		}
		var token auth.Token
		if directory != "" {
			token, err = signTokenOffline(directory, request)
		} else {
			err = runAdminRequest(command, flags, func(ctx context.Context, dialer *transport.Dialer) (err error) {
				token, err = requestToken(ctx, dialer, request)
				return err
			})
		}
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(command, token)
		}
		command.PrintErrf("created %s token %s\n", request.Role, token.ID)
		return printText(command, "%s\n", token.Token)
	}
	return command
}

func signTokenOffline(directory string, request auth.TokenRequest) (auth.Token, error) {
	key, err := auth.LoadClusterKey(directory)
	if err != nil {
		return auth.Token{}, err
	}
	return auth.CreateToken(key, request)
}

func requestToken(ctx context.Context, dialer *transport.Dialer, request auth.TokenRequest) (auth.Token, error) {
	anyGateway := transport.TargetRole(cluster.Gateway)
	token, _, err := transport.Call(ctx, dialer, anyGateway, protocol.CreateToken, new(protocol.TokenRequest(request)))
	if err != nil {
		return auth.Token{}, err
	}
	return auth.Token(*token), nil
}

func newTokenRevokeCommand() *cobra.Command {
	command := &cobra.Command{Use: "revoke ID", Short: "Revoke a token, on open connections too", Args: cobra.ExactArgs(1)}
	flags := addClientFlags(command)
	var directory string
	command.Flags().StringVar(&directory, "cluster-dir", "",
		"also record the revocation in this `directory`, which cluster init wrote (default: that of the CA file, if it is one)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		id := arguments[0]
		if err := cluster.ValidateTokenID(id); err != nil {
			return newUsageError("%v", err)
		}
		config, err := flags.getConfig()
		if err != nil {
			return err
		}
		credentialDirectories, err := listCredentialDirectories(directory, config.CAFile)
		if err != nil {
			return err
		}
		var report deliveryReport
		err = runAdminRequest(command, flags, func(ctx context.Context, dialer *transport.Dialer) error {
			err := control.NewClient(dialer).RevokeToken(ctx, id)
			// A token that revokes itself loses its connection before the response.
			if caller, _ := auth.ParseToken(config.Token); caller.TokenID == id && errors.Is(err, apierror.Unauthenticated) {
				err = nil
			}
			if err == nil {
				report = deliverRevocation(ctx, dialer, config.Token, id)
			}
			return err
		})
		if err != nil {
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
		if err := checkDelivery(command, report, id); err != nil {
			return err
		}
		return printText(command, "revoked token %s\n", id)
	}
	return command
}

// checkDelivery prints the warnings of report, and returns an error if token id may be accepted now or after a restore.
func checkDelivery(command *cobra.Command, report deliveryReport, id string) error {
	if len(report.assumedStoppedNodes) > 0 {
		command.PrintErrf("cutlog: these nodes are assumed to be stopped, because they refuse connections or were removed: %s\n",
			strings.Join(report.assumedStoppedNodes, ", "))
	}
	var failures []string
	if len(report.unconfirmedNodes) > 0 {
		failures = append(failures, fmt.Sprintf("these nodes did not respond, and may accept it until they reconnect: %s; stop or reconnect them",
			strings.Join(report.unconfirmedNodes, ", ")))
	}
	if report.recordError != nil && report.isRecorded {
		command.PrintErrf("cutlog: only some hosts recorded the revocation (%v)\n", report.recordError)
	} else if report.recordError != nil {
		failures = append(failures, fmt.Sprintf("no host that responded could record that (%v), so a restore can make the token valid again; "+
			"make the hosts' credentials directories writable, or create the empty file %s/%s in them",
			report.recordError, auth.RevocationsDirectory, id))
	}
	if len(failures) == 0 {
		return nil
	}
	return fmt.Errorf("the cluster revoked token %s, but %s, and repeat this command to confirm", id, strings.Join(failures, "; also, "))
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
