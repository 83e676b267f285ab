package proxy

import (
	"context"
	"net/http"
	"net/http/pprof"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/platform/load"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/server/gateway"
	"github.com/civet-labs/cutlog/internal/server/node"
)

// session serves the API with one token, in one history.
type session struct {
	environment *node.Environment
	// close releases the logs and closes the connections.
	close func()
}

func startSession(ctx context.Context, options Options) (*session, error) {
	dialer, err := options.Connect(ctx)
	if err != nil {
		return nil, err
	}
	if dialer.Views.Get().HistoryID == "" {
		dialer.Close()
		return nil, apierror.New(apierror.Unavailable, "the gateway has not received the history ID from the sequencers; see `cutlog status`")
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector())
	load.RegisterMetrics(registry)
	s := &session{environment: node.NewProxyEnvironment(dialer, options.Logger, registry)}
	runAPI := gateway.StartProxy(s.environment)
	s.registerRoutes(registry, options.IsDebug)
	lifetime, stop := context.WithCancel(context.WithoutCancel(ctx))
	stopped := make(chan error, 1)
	go func() { stopped <- runAPI(lifetime) }()
	s.close = func() {
		stop()
		if err := <-stopped; err != nil {
			options.Logger.Info("saves have failed, and their clients must repeat them", "error", err)
		}
		dialer.Close()
	}
	return s, nil
}

// registerRoutes adds what a gateway has from the node runtime.
func (s *session) registerRoutes(registry *prometheus.Registry, isDebug bool) {
	e := s.environment
	relayRequest := e.Dialer.NewClientRelay(e.Logger)
	e.Handle(transport.TunnelPattern, auth.Reader, relayRequest)
	e.Handle("POST /v1/tokens", auth.Admin, relayRequest)
	e.Handle("GET "+transport.ViewPath, auth.Reader, s.serveView)
	e.Handle("GET "+transport.HealthPath, auth.Public, func(writer http.ResponseWriter, _ *http.Request) error {
		return node.WriteJSON(writer, map[string]bool{"alive": true})
	})
	e.Handle("GET /metrics", auth.Reader, node.IgnoreError(promhttp.HandlerFor(registry, promhttp.HandlerOpts{})))
	if isDebug {
		e.Handle("GET /debug/pprof/", auth.Public, node.IgnoreError(http.HandlerFunc(pprof.Index)))
		e.Handle("GET /debug/pprof/profile", auth.Public, node.IgnoreError(http.HandlerFunc(pprof.Profile)))
	}
}

// serveView gives a new client a view as current as a gateway's: it applies the view's redactions to its own cache.
func (s *session) serveView(writer http.ResponseWriter, request *http.Request) error {
	dialer := s.environment.Dialer
	// As at a gateway, the last view lets a client ask for the status of a cluster that does not respond.
	if err := dialer.ConfirmHistory(request.Context()); err != nil {
		return err
	}
	dialer.SetPrincipalHeader(writer.Header())
	return node.WriteJSON(writer, dialer.Views.Get())
}
