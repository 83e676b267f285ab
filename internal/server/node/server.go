package node

import (
	"cmp"
	"context"
	"encoding/json"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"path"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

const (
	// readTimeout bounds a TLS handshake, and the arrival of a request. A handler that reads a body extends it with transport.NewTimedBody.
	readTimeout = 20 * time.Second
	idleTimeout = 10 * time.Minute
	// maxHeaderBytes holds two paths of the greatest length with every byte escaped.
	maxHeaderBytes = 32 << 10
)

// requestIDHeader is echoed, so that a client can verify that a response belongs to its request.
const requestIDHeader = "Cutlog-Request-Id"

const peerHeader = "Cutlog-Peer"

type (
	connectionKey struct{}
	callerKey     struct{}
	limiterKey    struct{}
)

// WriteJSON responds to a request with value.
func WriteJSON(writer http.ResponseWriter, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	writer.Header().Set("Content-Type", "application/json")
	_, _ = writer.Write(append(encoded, '\n')) // fails only if the client is gone
	return nil
}

// IgnoreError adapts a handler that writes its own errors.
func IgnoreError(handler http.Handler) HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) error {
		handler.ServeHTTP(writer, request)
		return nil
	}
}

func (p *process) registerRoutes() {
	p.HandleOthers(auth.Public, func(_ http.ResponseWriter, request *http.Request) error {
		return apierror.New(apierror.NotFound, "%s has no route for %.16s %.256q", p.Self.Name, request.Method, request.URL.Path)
	})
	p.Handle("GET "+transport.StreamPath, auth.Reader, p.endpoint.ServeStream)
	p.Handle("GET "+transport.ViewPath, auth.Reader, p.serveView)
	p.Handle("GET "+transport.PeerViewPath, auth.Node, p.servePeerView)
	transport.HandleCall(p.Calls, protocol.GetView, auth.Reader, p.getView)
	transport.HandleCall(p.Calls, protocol.ProbeLeader, auth.Node, (&leaderProber{self: p.Self, dialer: p.Dialer}).probeLeader)
	p.Handle("GET /metrics", auth.Reader, IgnoreError(promhttp.HandlerFor(p.registry, promhttp.HandlerOpts{})))
	p.Handle("GET "+transport.HealthPath, auth.Public, func(writer http.ResponseWriter, request *http.Request) error {
		if request.Header[transport.TargetHeader] != nil && auth.GetPrincipal(request.Context()).Access == auth.Node {
			writer.Header().Set(transport.BootHeader, p.Dialer.Boot)
		}
		return WriteJSON(writer, map[string]bool{"alive": true})
	})
	p.Handle("PUT "+RevocationPath+"{id}", auth.Admin, p.serveRevocation)
	p.Handle("GET /readyz", auth.Public, p.serveReadiness)
	if p.Self.Role == cluster.Gateway {
		serveTunnel := p.Dialer.NewTunnel(p.Logger)
		p.Handle(transport.TunnelPattern, auth.Reader, func(writer http.ResponseWriter, request *http.Request) error {
			AllowSlowReader(request, transport.ChunkTimeout)
			return serveTunnel(writer, request)
		})
		p.Handle("POST /v1/tokens", auth.Admin, p.serveNewToken)
		transport.HandleCall(p.Calls, protocol.CreateToken, auth.Admin, p.createToken)
	}
	if p.options.Debug {
		p.Handle("GET /debug/pprof/", auth.Admin, IgnoreError(http.HandlerFunc(pprof.Index)))
		p.Handle("GET /debug/pprof/profile", auth.Admin, IgnoreError(http.HandlerFunc(pprof.Profile)))
		p.Handle("GET /debug/pprof/trace", auth.Admin, IgnoreError(http.HandlerFunc(pprof.Trace)))
		p.Handle("PUT /debug/flush-latency", auth.Admin, p.serveFlushLatency)
	}
}

// getClientView returns the view without the revoked tokens, and without an unverified history ID.
func (p *process) getClientView() *cluster.View {
	view := *p.Views.Get()
	if view.RevokedTokens = nil; !p.isHistoryVerified() {
		view.HistoryID = ""
	}
	if p.heartbeats.Witness.GetRecord().Origin == protocol.OriginCopy {
		p.hideOriginalNodes(&view)
	}
	return &view
}

func (p *process) getView(_ context.Context, request *protocol.ViewRequest) (*protocol.NewerView, error) {
	view := p.getClientView()
	p.applyConnectedAddresses(view)
	response := request.BuildResponse(view)
	response.IsIsolated = !p.heartbeats.AreAcknowledged(view)
	return response, nil
}

func (p *process) servePeerView(writer http.ResponseWriter, request *http.Request) error {
	view := p.Views.Get()
	isFull := len(view.RevokedTokens) >= protocol.MaxRevokedTokenCount // the operator gives further ones to every host
	if p.confirmed.Err() != nil && (isFull || !p.authenticator.HasRevocationsBeyond(view)) {
		writer.Header().Set(transport.ConfirmedHeader, "1")
	}
	if isViewKnown(request, view) {
		writer.WriteHeader(http.StatusNoContent)
		return nil
	}
	return WriteJSON(writer, transport.NewPeerView(view))
}

// isViewKnown reports whether the parameter newer_than is at least the version of view.
func isViewKnown(request *http.Request, view *cluster.View) bool {
	known, err := strconv.ParseUint(request.URL.Query().Get("newer_than"), 10, 64)
	return err == nil && view.Version <= known
}

// serveReadiness gives the details only to a reader. When the node is not
// ready, the body also has the form of an error, so that Dialer.Do reports them.
func (p *process) serveReadiness(writer http.ResponseWriter, request *http.Request) error {
	var body struct {
		cluster.Health
		Error *apierror.Error `json:"error,omitempty"`
	}
	body.Health = p.getHealth()
	if auth.GetPrincipal(request.Context()).Check(auth.Reader) != nil {
		// A superseded node never learns the current revocations. A token that it does not know to be revoked gets only this fixed text.
		if body.Health = (cluster.Health{Ready: body.Ready}); p.isSuperseded.Load() && p.hasReaderToken(request) {
			body.Detail = "its data directory holds another history than the other members'; " + supersededRemedy
		}
	}
	if !body.Ready {
		body.Error = apierror.New(apierror.Unavailable, "%s", strings.TrimSuffix("not ready: "+body.Detail, ": "))
		writer.Header().Set("Content-Type", "application/json")
		writer.WriteHeader(http.StatusServiceUnavailable)
	}
	return WriteJSON(writer, body)
}

func (p *process) serveFlushLatency(_ http.ResponseWriter, request *http.Request) error {
	value := request.URL.Query().Get("value")
	latency, err := time.ParseDuration(value)
	if err != nil || latency < 0 {
		return apierror.New(apierror.InvalidArgument, "value is %.32q, expected a duration such as 400ms", value)
	}
	p.flusher.SetLatency(latency)
	return nil
}

func (p *process) newHTTPServer() *http.Server {
	var connectionCount atomic.Uint64
	return &http.Server{
		Handler: p, ReadTimeout: readTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: maxHeaderBytes,
		ErrorLog: slog.NewLogLogger(p.Logger.Handler(), slog.LevelDebug),
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			ctx = context.WithValue(ctx, connectionKey{}, connection.(httpConnection).Unwrap())
			limiter := connection.(httpConnection).getLimiter()
			limiter.getHistoryID = func() string { return p.getClientView().HistoryID }
			ctx = context.WithValue(ctx, limiterKey{}, limiter)
			ctx = context.WithValue(ctx, callerKey{}, new(string))
			return transport.WithFlow(ctx, connectionCount.Add(1))
		},
		ConnState: func(connection net.Conn, state http.ConnState) { connection.(httpConnection).setState(state) },
	}
}

// SetCaller records that the connection of request belongs to agent.
func SetCaller(request *http.Request, agent string) {
	if caller, found := request.Context().Value(callerKey{}).(*string); found {
		*caller = agent // a connection has one request at a time
	}
}

// GetCaller returns the client that request names, or else the agent that last wrote through its connection, or else its remote address.
// A read names no agent, and turns between connections would favour the agents that have the most.
func GetCaller(request *http.Request) string {
	if clientID := request.Header.Get(transport.ClientIDHeader); clientID != "" {
		return clientID
	}
	if caller, found := request.Context().Value(callerKey{}).(*string); found && *caller != "" {
		return *caller
	}
	return request.RemoteAddr
}

// AllowSlowReader lets the client of request stop reading for timeout, for the rest of its connection.
func AllowSlowReader(request *http.Request, timeout time.Duration) {
	if connection, found := request.Context().Value(connectionKey{}).(net.Conn); found {
		transport.AllowSlowReader(connection, timeout)
	}
}

// ServeHTTP implements http.Handler.
func (p *process) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	limiter := request.Context().Value(limiterKey{}).(*headerLimiter)
	if limiter.isHandled.Store(true); request.ProtoAtLeast(1, 1) {
		p.routeRequest(writer, request)
		return
	}
	limiter.setResetOnClose(request, true)
	p.routeRequest(writer, request) // a route aborts its response by a panic
	limiter.setResetOnClose(request, false)
}

// routeRequest authenticates every request to the node's port, then routes it.
func (p *process) routeRequest(writer http.ResponseWriter, request *http.Request) {
	defer p.logRoutePanic(request)
	setCommonHeaders(writer, request)
	// A client takes a refusal of its version or token as permanent, so one that meant another cluster or history must not get it.
	versionErr := transport.CheckRequestVersion(writer, request, p.Views.Get().ClusterVersion)
	destinationErr := p.checkDestination(request)
	if destinationErr != nil {
		writer.Header().Set(transport.TargetHeader, strconv.FormatUint(uint64(p.Self.ID), 10))
	}
	err := cmp.Or(p.checkHistory(request), destinationErr, versionErr)
	var session *auth.Session
	if p.setHistoryHeader(writer, request); err == nil {
		session, err = p.authenticateRequest(request)
	}
	if request.ContentLength != 0 && (err != nil || session.Access == auth.Public) {
		writer.Header().Set("Connection", "close") // otherwise the response waits for the body
	}
	if receipt := p.buildReceiptOfRefusal(request, err); receipt != nil {
		_ = WriteJSON(writer, receipt) // it always encodes
		return
	}
	if err != nil {
		apierror.WriteResponse(writer, err)
		return
	}
	ctx := auth.WithPrincipal(request.Context(), session.Principal)
	if session.Revoked != nil {
		var stop func()
		ctx, stop = watchRevocation(ctx, request, session.Revoked)
		defer stop()
	}
	request = request.WithContext(ctx)
	if handler := p.selectHandler(request); p.Intercept != nil {
		p.Intercept(writer, request, handler)
	} else {
		handler.ServeHTTP(writer, request)
	}
}

func (e *Environment) selectHandler(request *http.Request) http.Handler {
	if escapedPath := request.URL.EscapedPath(); escapedPath == "/" || path.Clean(escapedPath) == strings.TrimSuffix(escapedPath, "/") {
		return e.mux
	}
	return e.fallback
}

func setCommonHeaders(writer http.ResponseWriter, request *http.Request) {
	writer.Header()["X-Content-Type-Options"] = noSniff
	if requestID := request.Header[requestIDHeader]; requestID != nil {
		writer.Header()[requestIDHeader] = requestID
		setPeerHeader(writer, request)
	}
}

// setPeerHeader lets a writer tell whether a reverse proxy, which may have repeated its PUT, is in between.
func setPeerHeader(writer http.ResponseWriter, request *http.Request) {
	if request.Method == http.MethodPut && strings.Contains(request.RemoteAddr, ":") { // the peer of a Unix socket has no address
		writer.Header()[peerHeader] = []string{request.RemoteAddr}
	}
}

var noSniff = []string{"nosniff"}

func (p *process) checkDestination(request *http.Request) error {
	clusterID, target := request.Header.Get(transport.ClusterHeader), request.Header.Get(transport.TargetHeader)
	if ownID := p.Views.Get().ClusterID; clusterID != "" && clusterID != ownID {
		return apierror.New(apierror.Unavailable, "the request is for cluster %.64q, but %s belongs to another cluster",
			clusterID, p.Self.Address)
	}
	if target != "" && target != strconv.FormatUint(uint64(p.Self.ID), 10) && !transport.IsTunnelRequest(request) {
		return apierror.New(apierror.Unavailable, "the request is for node %.32q, but %s is node %d", target, p.Self.Address, p.Self.ID)
	}
	return nil
}
