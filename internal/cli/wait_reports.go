package cli

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
)

const waitReportInterval = 3 * time.Second

// startWaitReports prints the last argument of reportWait after each waitReportInterval in which reportWait was called.
func startWaitReports(command *cobra.Command) (reportWait func(waitsFor string), stop func()) {
	var unprinted atomic.Pointer[string]
	unprinted.Store(new("the sequencer leader"))
	ctx, cancel := context.WithCancel(command.Context())
	go func() {
		for start, ticks := time.Now(), time.Tick(waitReportInterval); ; {
			select {
			case <-ctx.Done():
				return
			case <-ticks:
			}
			if waitsFor := unprinted.Swap(nil); waitsFor != nil {
				command.PrintErrf("cutlog: waiting for %s (after %s)\n", *waitsFor, time.Since(start).Round(time.Second))
			}
		}
	}()
	return func(waitsFor string) { unprinted.Store(&waitsFor) }, cancel
}
