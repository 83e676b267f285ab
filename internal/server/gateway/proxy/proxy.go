package proxy

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/content"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/server/node"
)

const (
	// reconnectTimeout bounds one attempt to replace a session, and reconnectInterval separates two.
	reconnectTimeout, reconnectInterval = 2 * time.Second, time.Second
	// drainTimeout is how long requests may still run when the proxy stops.
	drainTimeout = 500 * time.Millisecond
	// retentionFactor holds the delta bases of a host's agents while the cluster is slow. Without
	// them each read after a conflict, and many saves, are whole files (journal/agent-machine-cpu.md).
	retentionFactor = 3
)

// Options configure Run.
type Options struct {
	SocketPath string
	// Connect returns a client's dialer. It is called again after the cluster has refused the token or the history.
	Connect func(context.Context) (*transport.Dialer, error)
	// ReportReady is called once requests are served.
	ReportReady func() error
	Logger      *slog.Logger
	// IsDebug serves profiles at /debug/pprof/.
	IsDebug bool
}

type proxy struct {
	options Options
	current atomic.Pointer[session]

	// mutex is held during a reconnection.
	mutex sync.Mutex
	// The last reconnection ended at reconnectTime, with reconnectError.
	reconnectTime  time.Time
	reconnectError error
}

// Run serves until ctx ends, and then releases its agents' logs.
func Run(ctx context.Context, options Options) error {
	listener, err := listenOnSocket(options.SocketPath)
	if err != nil {
		return err
	}
	defer listener.Close()
	first, err := startSession(ctx, options)
	if err != nil {
		return err
	}
	p := &proxy{options: options}
	p.current.Store(first)
	content.RaiseRetentionLimit(retentionFactor)
	go node.TuneProxyRuntime(ctx)
	server, serveError := node.NewProxyServer(p.serveRequest, options.Logger), make(chan error, 1)
	go func() { serveError <- server.Serve(node.ProxyListener{Listener: listener}) }()
	if err = options.ReportReady(); err == nil {
		select {
		case err = <-serveError:
		case <-ctx.Done():
		}
	}
	drainContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainTimeout)
	defer cancel()
	_ = server.Shutdown(drainContext) // a follow never ends
	err = errors.Join(err, server.Close())
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.current.Load().close()
	return err
}

func (p *proxy) serveRequest(writer http.ResponseWriter, request *http.Request) error {
	if p.needsReconnection(request) {
		if err := p.reconnect(request); err != nil {
			// A client takes a response for a foreign server's unless it has this header, and a refusal unless it names the client's history.
			historyID := ""
			if errors.Is(err, apierror.Unauthenticated) {
				historyID = request.Header.Get(transport.HistoryHeader)
			} else if !transport.IsDenial(err) { // any other code would be a verdict on the request, and on its earlier attempts
				err = apierror.New(apierror.Unavailable, "the proxy cannot connect: %s", apierror.From(err).Message)
			}
			writer.Header().Set(transport.HistoryHeader, historyID)
			return err
		}
	}
	p.current.Load().environment.ServeProxyRequest(writer, request)
	return nil
}

// needsReconnection reports whether the cluster has refused the session, or the client may know of a later history.
func (p *proxy) needsReconnection(request *http.Request) bool {
	dialer, expected := p.current.Load().environment.Dialer, request.Header.Get(transport.HistoryHeader)
	return dialer.IsDenied() || expected != "" && expected != dialer.Views.Get().HistoryID
}

// reconnect replaces the session if it is refused, or if the cluster now has another history.
func (p *proxy) reconnect(request *http.Request) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.needsReconnection(request) {
		return nil
	}
	if time.Since(p.reconnectTime) >= reconnectInterval {
		ctx, cancel := context.WithTimeout(context.Background(), reconnectTimeout)
		defer cancel()
		p.reconnectError = p.replaceSession(ctx)
		p.reconnectTime = time.Now()
	}
	if p.reconnectError == nil && p.current.Load().environment.Dialer.IsDenied() {
		return apierror.New(apierror.Unavailable, "the cluster has refused the proxy, which is about to connect again")
	}
	return p.reconnectError
}

func (p *proxy) replaceSession(ctx context.Context) error {
	next, err := startSession(ctx, p.options)
	if err != nil {
		return err
	}
	previous, historyID := p.current.Load(), next.environment.Views.Get().HistoryID
	if !previous.environment.Dialer.IsDenied() && previous.environment.Views.Get().HistoryID == historyID {
		next.close()
		return nil
	}
	p.options.Logger.Info("connected to the cluster again", "history_id", historyID)
	p.current.Store(next)
	go previous.close()
	return nil
}
