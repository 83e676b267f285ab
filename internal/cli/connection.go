package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/rpc/retry"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/tools/checkout"
)

// deltaBaseTimeout allows for a new process, which has neither a cache nor open connections.
const deltaBaseTimeout = 250 * time.Millisecond

// getConfig takes each setting from its flag, or else the environment, or else the checkout around the working directory.
func (f *clientFlags) getConfig() (transport.ClientConfig, error) {
	config := transport.ClientConfig{Servers: f.servers, CAFile: f.caFile, TokenFile: f.tokenFile}
	location, err := locateCheckout()
	if err != nil {
		return config, err
	}
	if location != nil && len(config.Servers) == 0 && os.Getenv("CUTLOG_SERVER") == "" {
		config.Servers = location.Servers
	}
	return config.ApplyDefaults()
}

// resolveConfig adds the history ID of the checkout around the working directory, from
// whose history come the positions and versions that the user passes.
func (f *clientFlags) resolveConfig(ctx context.Context) (transport.ClientConfig, error) {
	config, err := f.getConfig()
	location, _ := locateCheckout() // getConfig returns its error
	if err != nil || location == nil || f.verifiesOwnCheckout {
		return config, err
	}
	if location.HistoryID == "" {
		location.HistoryID, err = adoptHistoryID(ctx, location.Root, config)
	} else if config.HistoryID != "" && config.HistoryID != location.HistoryID {
		err = fmt.Errorf("%w: CUTLOG_HISTORY is %s, but the checkout has %s",
			client.ErrHistoryMismatch, config.HistoryID, location.HistoryID)
	}
	config.HistoryID = location.HistoryID
	return config, err
}

// connectToCluster is how every command connects.
func connectToCluster[Connection any](
	ctx context.Context, flags *clientFlags, dial func(context.Context, transport.ClientConfig) (Connection, error),
) (connection Connection, err error) {
	config, err := flags.resolveConfig(ctx)
	if err != nil {
		return connection, err
	}
	connection, err = dialStartingServer(ctx, config, dial)
	if location, _ := locateCheckout(); errors.Is(err, client.ErrHistoryMismatch) && location != nil && !flags.verifiesOwnCheckout {
		err = fmt.Errorf("%w\nthe checkout %s was made from another cluster; run the command outside it", err, location.Root)
	}
	return connection, err
}

// A server that is unavailable may be starting. It is tried for serverStartTimeout, so that a wrong address still fails soon.
const serverStartTimeout, serverStartInterval = 5 * time.Second, 50 * time.Millisecond

func dialStartingServer[Connection any](
	ctx context.Context, config transport.ClientConfig, dial func(context.Context, transport.ClientConfig) (Connection, error),
) (Connection, error) {
	for deadline := time.Now().Add(serverStartTimeout); ; {
		connection, err := dial(ctx, config)
		if !errors.Is(err, client.ErrUnavailable) || time.Now().After(deadline) || !retry.Sleep(ctx, serverStartInterval) {
			return connection, err
		}
	}
}

// adoptHistoryID runs once for a checkout of format version 1.
func adoptHistoryID(ctx context.Context, root string, config transport.ClientConfig) (string, error) {
	store, err := dialWithConfig(ctx, config, client.Config{DisableCache: true})
	if err != nil {
		return "", err
	}
	defer store.Close()
	local, err := checkout.OpenForReading(root)
	if err != nil {
		return "", err
	}
	defer local.Close()
	err = local.VerifyHistory(ctx, store)
	return local.GetSettings().HistoryID, err
}

func dialWithConfig(ctx context.Context, config transport.ClientConfig, options client.Config) (*client.Client, error) {
	options.Servers, options.Token, options.CAFile, options.HistoryID = config.Servers, config.Token, config.CAFile, config.HistoryID
	options.DeltaBaseTimeout = deltaBaseTimeout
	return client.Dial(ctx, options)
}

// dialClient returns a public client with options and the flags' connection settings. The caller closes it.
func (f *clientFlags) dialClient(ctx context.Context, options client.Config) (*client.Client, error) {
	return connectToCluster(ctx, f, func(ctx context.Context, config transport.ClientConfig) (*client.Client, error) {
		return dialWithConfig(ctx, config, options)
	})
}

// openDialer returns a dialer, for commands that use internal routes. The caller closes it.
func (f *clientFlags) openDialer(ctx context.Context) (*transport.Dialer, error) {
	return connectToCluster(ctx, f, transport.Connect)
}
