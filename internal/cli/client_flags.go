package cli

import (
	"context"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/transport"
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
	command.Flags().StringSliceVar(&flags.servers, "server", nil, "gateway `URLs`, comma-separated (default $CUTLOG_SERVER or "+transport.DefaultServer+")")
	command.Flags().StringVar(&flags.caFile, "ca-file", "", "the cluster's CA certificate `file` (default $CUTLOG_CA_FILE)")
	command.Flags().StringVar(&flags.tokenFile, "token-file", "", "`file` that holds the token (default: the token in $CUTLOG_TOKEN)")
	return flags
}

// getConfig returns the flags' values, with the environment's defaults applied.
func (f *clientFlags) getConfig() (transport.ClientConfig, error) {
	config := transport.ClientConfig{Servers: f.servers, CAFile: f.caFile}
	if f.tokenFile != "" {
		token, err := os.ReadFile(f.tokenFile)
		if err != nil {
			return config, err
		}
		config.Token = string(token)
	}
	return config.ApplyDefaults(), nil
}

// dial returns a public client. The caller closes it.
func (f *clientFlags) dial(ctx context.Context) (*client.Client, error) {
	config, err := f.getConfig()
	if err != nil {
		return nil, err
	}
	return client.Dial(ctx, client.Config{Servers: config.Servers, Token: config.Token, CAFile: config.CAFile, DeltaBaseTimeout: deltaBaseTimeout})
}

// connect returns a dialer, for commands that use internal routes. The caller closes it.
func (f *clientFlags) connect(ctx context.Context) (*transport.Dialer, error) {
	config, err := f.getConfig()
	if err != nil {
		return nil, err
	}
	return transport.Connect(ctx, config)
}
