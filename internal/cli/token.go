package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

func init() {
	registerCommand(groupRun, func() *cobra.Command {
		return newParentCommand("token", "Create and revoke client tokens", newTokenCreateCommand(), newTokenRevokeCommand())
	})
}

func newTokenCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create --role ROLE [--agent NAME] [--expires DURATION] [--write-prefix PREFIX]...",
		Short: "Print a new token", Args: refuseArguments,
		Long: "Asks the cluster for a token, which needs an admin token, or signs one offline with --cluster-dir.\n" +
			"The token's ID, which `token revoke` takes, goes to standard error; it is also the token's second field.",
		Example: "  cutlog token create --role writer --agent 'night-*' --expires 12h --write-prefix src --write-prefix docs",
	}
	flags, asJSON := addClientFlags(command), addJSONFlag(command)
	var request auth.TokenRequest
	command.Flags().StringVar(&request.Role, "role", "", "reader, writer or admin")
	command.Flags().StringVar(&request.Agent, "agent", "", "a writer's agent `name`, or a prefix followed by *")
	lifetime := command.Flags().String("expires", "", "the `duration` after which the token is invalid, such as 12h or 7d (default: never)")
	command.Flags().StringArrayVar(&request.WritePrefixes, "write-prefix", nil,
		"let a writer put and delete files only below this `directory`, relative to the root; repeatable")
	var directory string
	command.Flags().StringVar(&directory, "cluster-dir", "",
		"sign with the cluster key in this `directory`, which cluster init wrote")
	cobra.CheckErr(command.MarkFlagRequired("role"))
	for _, connectionFlag := range []string{"server", "ca-file", "token-file"} {
		command.MarkFlagsMutuallyExclusive("cluster-dir", connectionFlag)
	}
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if request.LifetimeSeconds = parseSeconds(*lifetime); request.LifetimeSeconds == 0 && *lifetime != "" {
			return newUsageError("--expires is %q, expected at least 1s, such as 12h or 7d", *lifetime)
		}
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
		if created, _ := auth.ParseToken(token.Token); created.Scope.ExpiryUnixSeconds != 0 {
			command.PrintErrf("it expires at %s\n", created.Scope.GetExpiry().Format(time.RFC3339))
		}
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
