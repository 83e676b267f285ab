package cli

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"time"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/server/node"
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
	directory := command.Flags().String("cluster-dir", "", "sign with the cluster key in this `directory`, which cluster init wrote")
	cobra.CheckErr(command.MarkFlagRequired("role"))
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if err := request.Validate(); err != nil {
			return newUsageError("%v", err)
		}
		var token auth.Token
		if *directory != "" {
			token, err = signTokenOffline(*directory, request)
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

func requestToken(ctx context.Context, dialer *transport.Dialer, request auth.TokenRequest) (token auth.Token, err error) {
	path := node.TokensPath + "?" + url.Values{"role": {request.Role}, "agent": {request.Agent}}.Encode()
	response, err := dialer.DoHedged(ctx, dialer.Views.Get().ListNodes(cluster.Gateway), time.Second, transport.Request{Method: http.MethodPost, Path: path})
	if err != nil {
		return token, err
	}
	defer response.Body.Close()
	err = json.NewDecoder(response.Body).Decode(&token)
	return token, err
}

func newTokenRevokeCommand() *cobra.Command {
	command := &cobra.Command{Use: "revoke ID", Short: "Revoke a token, on open connections too", Args: cobra.ExactArgs(1)}
	flags := addClientFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		id := arguments[0]
		if err := auth.ValidateTokenID(id); err != nil {
			return newUsageError("%v", err)
		}
		return runAdminRequest(command, flags, func(ctx context.Context, dialer *transport.Dialer) error {
			if err := control.NewClient(dialer).RevokeToken(ctx, id); err != nil {
				return err
			}
			return printText(command, "revoked token %s\n", id)
		})
	}
	return command
}
