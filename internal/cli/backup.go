package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/internal/access/reader"
	"github.com/civet-labs/cutlog/internal/rpc/control"
)

func init() { registerCommand(groupRun, newBackupCommand) }

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "backup", Short: "Write a checkpoint to the archive now", Args: refuseArguments, Hidden: true,
		Long:    "Wait until a checkpoint in the archive covers the head, and print its position.",
		Example: "  cutlog backup",
	}
	asJSON := addJSONFlag(command)
	setCheckpointAction(command, func(ctx context.Context, session checkpointSession) error {
		position, err := session.sequencers.Backup(ctx, session.reportWait)
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(command, map[string]uint64{"position": position})
		}
		return printText(command, "%d\n", position)
	})
	return command
}

// checkpointSession is what backup and gc work with.
type checkpointSession struct {
	sequencers *control.Client
	reader     *reader.Reader
	// reportWait takes each new description of what the command waits for.
	reportWait func(waitsFor string)
}

func setCheckpointAction(command *cobra.Command, action func(context.Context, checkpointSession) error) {
	flags, timeout := addClientFlags(command), command.Flags().Duration("timeout", 0, "how long to wait (default: until it is done)")
	command.RunE = func(command *cobra.Command, _ []string) error {
		ctx := command.Context()
		if command.Flags().Changed("timeout") {
			if err := validateTimeout(*timeout); err != nil {
				return err
			}
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, *timeout)
			defer cancel()
		}
		dialContext, cancelDial := context.WithTimeout(ctx, adminRequestTimeout)
		defer cancelDial()
		dialer, err := flags.openDialer(dialContext)
		if err != nil {
			return err
		}
		defer dialer.Close()
		reportWait, stopReports := startWaitReports(command)
		defer stopReports()
		return action(ctx, checkpointSession{control.NewClient(dialer), reader.New(dialer), reportWait})
	}
}
