package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

const adminRequestTimeout = 30 * time.Second

func runAdminRequest(command *cobra.Command, flags *clientFlags, request func(context.Context, *transport.Dialer) error) error {
	ctx, cancel := context.WithTimeout(command.Context(), adminRequestTimeout)
	defer cancel()
	dialer, err := connectToCluster(ctx, flags, func(ctx context.Context, config transport.ClientConfig) (*transport.Dialer, error) {
		config.IsOperator, config.FailsOnRefusal = true, flags.failsOnRefusal
		return transport.Connect(ctx, config)
	})
	if err != nil {
		return err
	}
	defer dialer.Close()
	return request(ctx, dialer)
}
