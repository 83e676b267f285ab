package cli

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/platform/stderr"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/tools/mount"
)

// mountGCPercent trades CPU for memory, because most of a mount's heap is long-lived inodes (journal/mount.md).
const mountGCPercent = 50

func init() { registerCommand(groupDirectory, newMountCommand) }

func newMountCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "mount DIRECTORY", Short: "Show the tree in a directory, and fetch files on first use", Args: cobra.ExactArgs(1),
		Long: "Mount the tree on a missing or empty directory, in which sync, changes, save and restore then work. It needs Linux and FUSE.\n" +
			"It runs until it is interrupted or unmounted. Mounting the directory again brings back its position and its unsaved edits.",
		Example: "  cutlog mount work &\n  cutlog mount build --at 9001 --read-only &",
	}
	flags, at := addStoreFlags(command), addAtFlag(command)
	flags.verifiesOwnCheckout = true
	isReadOnly := command.Flags().Bool("read-only", false, "refuse every write; sync still moves the mount")
	adoptsHistory := addAdoptHistoryFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		debug.SetGCPercent(mountGCPercent)
		cache := flags.openOptionalCache()
		defer cache.Close()
		ctx, stop := command.Context(), func() {}
		if !signal.Ignored(syscall.SIGHUP) { // nohup(1) ignores it
			ctx, stop = signal.NotifyContext(ctx, syscall.SIGHUP)
		}
		defer stop()
		return mount.Run(ctx, arguments[0], mount.Options{
			IsReadOnly: *isReadOnly, AdoptsHistory: *adoptsHistory, Cache: cache, Connect: flags.connectMount,
			ResolvePosition: func(ctx context.Context, store *client.Client) (uint64, bool, error) {
				position, err := store.ResolvePosition(ctx, *at)
				return position, *at != "", err
			},
			ReportReady: func(position uint64) error {
				if *flags.asJSON {
					return printJSON(command, map[string]any{"status": "ready", "position": position})
				}
				return printText(command, "ready at position %d: %s\n", position, quoteText(arguments[0]))
			},
			ReportError: func(err error) { fmt.Fprintln(stderr.Output, "cutlog:", err) },
		})
	}
	return command
}

// connectMount uses earlierServers unless a flag or the environment names others.
func (f *storeFlags) connectMount(earlierServers []string) (*client.Client, []string, error) {
	if len(f.servers) == 0 && len(earlierServers) > 0 && os.Getenv("CUTLOG_SERVER") == "" {
		f.servers = earlierServers
	}
	config, err := f.getConfig()
	if err != nil {
		return nil, nil, err
	}
	servers, err := transport.ResolveSocketPaths(config.Servers)
	if err != nil {
		return nil, nil, err
	}
	store, _, err := f.openStore()
	return store, servers, err
}
