package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/checkout"
)

const defaultStoreTimeout = 10 * time.Second

// storeFlags are shared by the commands that work on whole trees through the public client.
type storeFlags struct {
	*clientFlags
	command *cobra.Command
	timeout time.Duration
	asJSON  *bool
	// usesDeltas keeps the in-memory content cache, which only a command that saves edits needs.
	usesDeltas bool
	// local is the result of openCheckout, or nil.
	local *checkout.Checkout
}

func addStoreFlags(command *cobra.Command) *storeFlags {
	flags := &storeFlags{clientFlags: addClientFlags(command), command: command, asJSON: addJSONFlag(command)}
	command.Flags().DurationVar(&flags.timeout, "timeout", defaultStoreTimeout,
		"how long to wait for the cluster, or for a position to be published")
	return flags
}

// openStore connects, and resolves each of positionNames: a position, a tag, or "" for the head.
// The timeout bounds this, and then each request of a read, but not the whole transfer.
func (f *storeFlags) openStore(positionNames ...string) (store *client.Client, positions []uint64, err error) {
	if err := validateTimeout(f.timeout); err != nil {
		return nil, nil, err
	}
	if f.local != nil {
		f.local.UnlockMount()
	}
	ctx, cancel := context.WithTimeout(f.command.Context(), f.timeout)
	defer cancel()
	store, err = f.dialClient(ctx, client.Config{PublishTimeout: f.timeout, ReadTimeout: f.timeout, DisableCache: !f.usesDeltas})
	if err != nil {
		return nil, nil, err
	}
	positions = make([]uint64, len(positionNames))
	for index, name := range positionNames {
		if positions[index], err = store.ResolvePosition(ctx, name); err != nil {
			store.Close()
			return nil, nil, err
		}
	}
	return store, positions, nil
}
