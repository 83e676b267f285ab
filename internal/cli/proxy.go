package cli

import (
	"context"
	"log/slog"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/internal/platform/stderr"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/server/gateway/proxy"
)

func init() { registerCommand(groupRun, newProxyCommand) }

func newProxyCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "proxy", Short: "Serve the HTTP API to the agents of this host", Args: cobra.NoArgs,
		Long: "Serve the HTTP API on a Unix socket that only this user can open, with this user's token.\n" +
			"Its agents share one cache and a few connections. They set CUTLOG_SERVER=unix:PATH, and need no token.",
		Example: "  cutlog proxy --listen unix:/run/user/1000/cutlog.sock &",
	}
	flags := addClientFlags(command)
	address := command.Flags().String("listen", "", "the `socket`, as unix:PATH")
	isDebug := command.Flags().Bool("debug", false, "serve profiles at /debug/pprof/")
	_ = command.MarkFlagRequired("listen") // the flag exists
	command.RunE = func(command *cobra.Command, _ []string) error {
		path, isSocket := strings.CutPrefix(*address, transport.SocketPrefix)
		if !isSocket || path == "" || strings.Contains(path, ",") {
			return newUsageError("--listen is %q, expected unix:PATH without a comma", *address)
		}
		path, err := filepath.Abs(path) // a path that begins with @ would name an abstract socket, which any user can open
		if err != nil {
			return err
		}
		return proxy.Run(command.Context(), proxy.Options{
			SocketPath: path, Connect: flags.connectProxy, IsDebug: *isDebug, Logger: slog.New(slog.NewTextHandler(stderr.Output, nil)),
			ReportReady: func() error { return printText(command, "ready %s%s\n", transport.SocketPrefix, path) },
		})
	}
	return command
}

// connectProxy reads the token file again at each call, and ignores a checkout around the working directory.
func (f *clientFlags) connectProxy(ctx context.Context) (*transport.Dialer, error) {
	config, err := transport.ClientConfig{Servers: f.servers, CAFile: f.caFile, TokenFile: f.tokenFile}.ApplyDefaults()
	if err != nil {
		return nil, err
	}
	if config.UsesLocalProxy() {
		return nil, newUsageError("the server is %q, but a proxy needs a gateway; pass its URL as --server", config.Servers[0])
	}
	return transport.Connect(ctx, config)
}
