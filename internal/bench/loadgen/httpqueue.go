package loadgen

import (
	"context"
	"net/http/httptrace"
	"sync"
)

// maxHTTPConnections is the pool of a process. No more saves are in flight, so one that is sent again finds a connection.
const maxHTTPConnections = 16

// httpQueue gives connections to one kind of a process's requests, in order. Left alone, http.Transport dials for every waiting
// request, and lets a save overtake its predecessor and hold the connection that the predecessor needs (journal/overload.md).
type httpQueue struct {
	inFlight chan struct{}

	mutex sync.Mutex
	// lastConnected closes when the last request has a connection, or has ended.
	lastConnected chan struct{}
}

func newHTTPQueue() *httpQueue {
	q := &httpQueue{inFlight: make(chan struct{}, maxHTTPConnections), lastConnected: make(chan struct{})}
	close(q.lastConnected)
	return q
}

// enqueueRequest fixes the order of a request. The caller must call run, which calls send in its turn.
func (q *httpQueue) enqueueRequest(ctx context.Context, send func(context.Context)) (run func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	previousConnected, connected := q.lastConnected, make(chan struct{})
	q.lastConnected = connected
	return func() {
		<-previousConnected
		q.inFlight <- struct{}{}
		markConnected := sync.OnceFunc(func() { close(connected) })
		send(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { markConnected() }}))
		markConnected()
		<-q.inFlight
	}
}
