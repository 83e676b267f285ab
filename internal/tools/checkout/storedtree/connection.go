package storedtree

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/civet-labs/cutlog/client"
)

// Connection is the client of some Trees. It replaces the client when the cluster refuses its token.
type Connection struct {
	store atomic.Pointer[client.Client]
	// redial, unless nil, reads the token again. mutex serializes its calls.
	redial func() (*client.Client, error)
	mutex  sync.Mutex
}

// NewConnection closes each client that it replaces. redial may be nil.
func NewConnection(store *client.Client, redial func() (*client.Client, error)) *Connection {
	connection := &Connection{redial: redial}
	connection.store.Store(store)
	return connection
}

// GetClient returns the current client.
func (c *Connection) GetClient() *client.Client { return c.store.Load() }

// runRead calls read again if its client has been replaced, or can be.
func (c *Connection) runRead(read func(*client.Client) error) error {
	used := c.GetClient()
	err := read(used)
	if errors.Is(err, client.ErrUnauthenticated) && c.redial != nil {
		if redialErr := c.replaceClient(used); redialErr != nil {
			return fmt.Errorf("%w; connect again: %w", err, redialErr)
		}
	}
	if current := c.GetClient(); err != nil && current != used {
		return read(current)
	}
	return err
}

func (c *Connection) replaceClient(refused *client.Client) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.GetClient() != refused {
		return nil
	}
	store, err := c.redial()
	if err != nil {
		return err
	} else if actual, expected := store.GetHistoryID(), refused.GetHistoryID(); actual != expected {
		store.Close()
		return fmt.Errorf("%w: the cluster has history ID %s, expected %s", client.ErrHistoryMismatch, actual, expected)
	}
	c.store.Store(store)
	refused.Close()
	return nil
}
