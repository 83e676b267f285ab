package cli

import (
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/internal/platform/stderr"
)

// detachErrorOutput keeps a server running if the reader of its standard error stalls or exits.
func detachErrorOutput(command *cobra.Command) io.Writer {
	// With a receiver for SIGPIPE, a write to a closed pipe fails with EPIPE instead of ending the process.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	command.Root().SetErr(stderr.Output)
	return stderr.Output
}
