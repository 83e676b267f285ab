package mcpserver

import (
	"context"
	"encoding/json"
	"sync"

	"github.com/modelcontextprotocol/go-sdk/jsonrpc"
	"github.com/modelcontextprotocol/go-sdk/mcp"
)

// saveOrder submits saves in the order of their requests. The SDK runs each call on its own goroutine.
type saveOrder struct {
	mutex sync.Mutex
	last  *saveTicket
	// A handler does not get its request's ID, but it does get the same *mcp.RequestExtra.
	extras  map[jsonrpc.ID]*mcp.RequestExtra
	tickets map[*mcp.RequestExtra]*saveTicket
}

// saveTicket is one save's rank in a saveOrder. A nil ticket waits for nothing.
type saveTicket struct {
	// previousDone and done are closed when the tickets before this one, and through this one, are released.
	previousDone, done chan struct{}
	releaseOnce        sync.Once
}

type saveTicketKey struct{}

func newSaveOrder() *saveOrder {
	first := &saveTicket{done: make(chan struct{})}
	close(first.done)
	return &saveOrder{last: first, extras: map[jsonrpc.ID]*mcp.RequestExtra{}, tickets: map[*mcp.RequestExtra]*saveTicket{}}
}

func (o *saveOrder) addRequest(request *jsonrpc.Request) {
	var parameters struct{ Name string }
	isSave := request.Method == "tools/call" && json.Unmarshal(request.Params, &parameters) == nil && parameters.Name == saveToolName
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if !request.IsCall() || o.extras[request.ID] != nil { // the SDK sends no response with an ID that is in use
		return
	}
	extra := new(mcp.RequestExtra)
	if request.Extra, o.extras[request.ID] = extra, extra; isSave {
		o.last = &saveTicket{previousDone: o.last.done, done: make(chan struct{})}
		o.tickets[extra] = o.last
	}
}

// removeRequest also covers a request that the SDK has refused without calling the handler.
func (o *saveOrder) removeRequest(id jsonrpc.ID) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.tickets[o.extras[id]].release()
	delete(o.tickets, o.extras[id])
	delete(o.extras, id)
}

// attachTickets is a middleware that puts a request's ticket in its context.
func (o *saveOrder) attachTickets(next mcp.MethodHandler) mcp.MethodHandler {
	return func(ctx context.Context, method string, request mcp.Request) (mcp.Result, error) {
		o.mutex.Lock()
		ticket := o.tickets[request.GetExtra()]
		o.mutex.Unlock()
		return next(context.WithValue(ctx, saveTicketKey{}, ticket), method, request)
	}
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
