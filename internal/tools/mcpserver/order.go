package mcpserver

import (
	"context"
	"encoding/json"
	"sync"

	"github.com/modelcontextprotocol/go-sdk/jsonrpc"
)

// saveTicket submits a save in the order of the requests. The SDK runs each call on its own goroutine. A nil ticket waits for nothing.
type saveTicket struct {
	// previousDone and done are closed when the tickets before this one, and through this one, are released.
	previousDone, done chan struct{}
	releaseOnce        sync.Once
}

type saveTicketKey struct{}

// newSaveTicket returns the ticket after previous, which is nil for the first save.
func newSaveTicket(previous *saveTicket) *saveTicket {
	if previous == nil {
		previous = &saveTicket{done: make(chan struct{})}
		close(previous.done)
	}
	return &saveTicket{previousDone: previous.done, done: make(chan struct{})}
}

func isSaveRequest(request *jsonrpc.Request) bool {
	var parameters struct{ Name string }
	return request.Method == "tools/call" && json.Unmarshal(request.Params, &parameters) == nil && parameters.Name == saveToolName
}

func (t *saveTicket) waitForPrevious(ctx context.Context) error {
	if t == nil {
		return nil
	}
	select {
	case <-t.previousDone:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (t *saveTicket) release() {
	if t != nil {
		t.releaseOnce.Do(func() {
			go func() {
				<-t.previousDone
				close(t.done)
			}()
		})
	}
}
