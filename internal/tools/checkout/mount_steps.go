package checkout

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/civet-labs/cutlog/internal/tools/checkout/deferredread"
	"github.com/civet-labs/cutlog/internal/tools/checkout/mountlock"
)

// stepReadTimeout is how long a step first waits for a read that nothing has fetched in advance.
const stepReadTimeout = 250 * time.Millisecond

// mountSession is a command in a mount. The command has the state only during its steps, which are local work.
// Between them, programs may edit and claim files. Any use of the state begins a step, and UnlockMount ends it.
type mountSession struct {
	*mountlock.Lock
	open databaseOpener

	mutex  sync.Mutex
	access mountlock.Access
	// err is from the end of a step. It fails the next step, or Close.
	err error
}

// lockMount begins a step, or raises the current one to access. Outside a mount it does nothing.
func (c *Checkout) lockMount(access mountlock.Access) error {
	session := c.mount
	if session == nil {
		return nil
	}
	session.mutex.Lock()
	defer session.mutex.Unlock()
	if session.err != nil || session.access >= access {
		return session.err
	}
	err := session.SetAccess(access)
	if err == nil && session.access == mountlock.AccessNone {
		err = c.reopenState(access)
	}
	session.access, session.err = access, err
	return err
}

func (c *Checkout) reopenState(access mountlock.Access) error {
	database, err := c.mount.open(c.root)
	if err != nil {
		return err
	}
	c.database = database
	// If the mount has ended before the state's lock was taken, another mount may be serving the directory.
	if err := c.mount.SetAccess(access); err != nil {
		return err
	}
	// This copy has no mountSession, whose mutex is held.
	loaded := &Checkout{root: c.root, database: database, displaced: c.displaced, directory: c.directory}
	err = loaded.loadState()
	c.metadata = loaded.metadata
	return err
}

// UnlockMount ends the current step. It must precede every wait for the cluster. Outside a mount it does nothing.
func (c *Checkout) UnlockMount() {
	if c.isMountLocked() {
		session := c.mount
		session.mutex.Lock()
		defer session.mutex.Unlock()
		session.access, session.err = mountlock.AccessNone, errors.Join(session.err, c.database.Close(), session.SetAccess(mountlock.AccessNone))
	}
}

func (c *Checkout) isMountLocked() bool {
	if c.mount == nil {
		return false
	}
	c.mount.mutex.Lock()
	defer c.mount.mutex.Unlock()
	return c.mount.access != mountlock.AccessNone
}

// runResumable runs an operation whose steps read from the cluster through package deferredread.
func (c *Checkout) runResumable(ctx context.Context, operation func(context.Context) error) error {
	return deferredread.Run(ctx, deferredread.Lock{IsHeld: c.isMountLocked, Release: c.UnlockMount, Timeout: stepReadTimeout}, operation)
}

// closeMount accepts a checkout outside a mount, and may be called again.
func (c *Checkout) closeMount() error {
	if c.mount == nil {
		return nil
	}
	c.UnlockMount()
	return errors.Join(c.mount.err, c.mount.Release())
}
