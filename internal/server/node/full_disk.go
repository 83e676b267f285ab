package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/disk"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// errSpaceAvailable ends a spaceWaiter, and makes Run start the node again.
var errSpaceAvailable = errors.New("the disk has free space again")

// selectService returns the role's StartFunc, unless the role can do nothing on its full disk.
// A log server still serves reads there, and the remaining roles store nothing.
func (p *process) selectService() StartFunc {
	if p.Self.Role.StoresData() && p.Self.Role != cluster.LogServer && !disk.HasWorkingSpace(p.FS, p.DataDirectory) {
		return startSpaceWaiter
	}
	return p.options.Roles[p.Self.Role]
}

// spaceWaiter runs instead of a role, so that the status names the cause and the role starts without an operator.
type spaceWaiter struct{ environment *Environment }

func startSpaceWaiter(environment *Environment) (Service, error) {
	waiter := spaceWaiter{environment}
	environment.Logger.Error("the disk is full; waiting for free space", "directory", environment.DataDirectory)
	environment.Calls.UnservedError = apierror.New(apierror.Unavailable,
		"%s is not ready: %s", environment.Self.Name, waiter.GetHealth().Detail)
	return waiter, nil
}

// Run implements Service.
func (w spaceWaiter) Run(ctx context.Context) error {
	for !disk.HasWorkingSpace(w.environment.FS, w.environment.DataDirectory) {
		select {
		case <-time.After(diskSampleInterval):
		case <-ctx.Done():
			return nil
		}
	}
	return errSpaceAvailable
}

// GetHealth implements Service.
func (spaceWaiter) GetHealth() cluster.Health {
	detail := fmt.Sprintf("its disk is full, and it waits for %d free MiB", disk.MinWorkingBytes>>20)
	return cluster.Health{DiskUnusable: true, Detail: detail}
}

// HandleMessages implements transport.Handler.
func (spaceWaiter) HandleMessages(protocol.Address, []protocol.Message) {}

// HandleDisconnect implements transport.Handler.
func (spaceWaiter) HandleDisconnect(protocol.Address) {}
