package node

import (
	"fmt"
	"net/http"
	"os"
	"runtime/debug"

	"github.com/civet-labs/cutlog/internal/platform/stderr"
)

// exitPanic is the Go runtime's exit code after a panic.
const exitPanic = 2

// ExitOnPanic must be deferred around each step of a state machine that can run
// on a goroutine of net/http, as inbound streams do. net/http recovers panics,
// so the node would otherwise continue with a half-applied step.
func ExitOnPanic() {
	if cause := recover(); cause != nil {
		_, _ = fmt.Fprintf(stderr.Output, "panic: %v\n\n%s", cause, debug.Stack()) // never fails
		stderr.Output.Flush()
		os.Exit(exitPanic)
	}
}

// logRoutePanic must be deferred. A panic in a route aborts only its request, and
// net/http would log it at the debug level, among the failed TLS handshakes.
func (e *Environment) logRoutePanic(request *http.Request) {
	cause := recover()
	if cause == nil {
		return
	}
	if cause != http.ErrAbortHandler { //nolint:errorlint // net/http compares it in the same way
		e.Logger.Error("a route panicked", "path", request.URL.Path, "cause", cause, "stack", string(debug.Stack()))
	}
	panic(http.ErrAbortHandler)
}
