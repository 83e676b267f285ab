package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

// deltaBaseTimeout allows for a new process, which has neither a cache nor open connections.
const deltaBaseTimeout = 250 * time.Millisecond

// clientFlags say how a command reaches the cluster. No flag takes the token
// itself, because other users can read command lines.
type clientFlags struct {
	servers   []string
	caFile    string
	tokenFile string
}

func addClientFlags(command *cobra.Command) *clientFlags {
	flags := new(clientFlags)
	command.Flags().Var((*nonEmptyList)(&flags.servers), "server",
		"gateway `URLs`, comma-separated (default $CUTLOG_SERVER or "+transport.DefaultServer+")")
	command.Flags().Var((*nonEmptyString)(&flags.caFile), "ca-file", "the cluster's CA certificate `file` (default $CUTLOG_CA_FILE)")
	command.Flags().Var((*nonEmptyString)(&flags.tokenFile), "token-file", "`file` that holds the token (default: the token in $CUTLOG_TOKEN)")
	return flags
}

// getConfig returns the flags' values, with the environment's defaults applied.
func (f *clientFlags) getConfig() (transport.ClientConfig, error) {
	return transport.ClientConfig{Servers: f.servers, CAFile: f.caFile, TokenFile: f.tokenFile}.ApplyDefaults()
}

// dialClient returns a public client with options and the flags' connection settings. The caller closes it.
func (f *clientFlags) dialClient(ctx context.Context, options client.Config) (*client.Client, error) {
	config, err := f.getConfig()
	if err != nil {
		return nil, err
	}
	options.Servers, options.Token, options.CAFile, options.DeltaBaseTimeout = config.Servers, config.Token, config.CAFile, deltaBaseTimeout
	return client.Dial(ctx, options)
}

// openDialer returns a dialer, for commands that use internal routes. The caller closes it.
func (f *clientFlags) openDialer(ctx context.Context) (*transport.Dialer, error) {
	config, err := f.getConfig()
	if err != nil {
		return nil, err
	}
	return transport.Connect(ctx, config)
}
