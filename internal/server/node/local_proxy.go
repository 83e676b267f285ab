package node

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

// This file has the parts of the runtime that a local proxy needs. It is no member, and has neither a port nor a directory.

const proxySpoolBytes = 4 << 30

// NewProxyEnvironment returns an Environment with only what the HTTP API needs. dialer is a client's.
func NewProxyEnvironment(dialer *transport.Dialer, logger *slog.Logger, metrics prometheus.Registerer) *Environment {
	e := &Environment{
		DataDirectory: os.TempDir(), MaxSpoolBytes: proxySpoolBytes, Logger: logger, Metrics: metrics,
		Views: dialer.Views, Dialer: dialer, ClientDialer: dialer, startTime: time.Now(), mux: http.NewServeMux(), isProxy: true,
	}
	e.mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) { e.fallback.ServeHTTP(writer, request) })
	return e
}

// ServeProxyRequest routes a request with the rights of the dialer's token, whatever token the request has.
func (e *Environment) ServeProxyRequest(writer http.ResponseWriter, request *http.Request) {
	defer e.logRoutePanic(request)
	view := e.Views.Get()
	writer.Header()[transport.HistoryHeader] = []string{view.HistoryID}
	err := transport.CheckRequestVersion(writer, request, view.ClusterVersion)
	if expected := request.Header.Get(transport.HistoryHeader); expected != "" && expected != view.HistoryID {
		err = newHistoryMismatchError(expected, "the proxy's cluster", view.HistoryID)
	} else if !request.ProtoAtLeast(1, 1) { // a Unix socket has no reset, so a truncated body would look complete
		err = apierror.New(apierror.InvalidArgument, "the request has the protocol %s, expected HTTP/1.1", request.Proto)
	}
	if err != nil {
		apierror.WriteResponse(writer, err)
		return
	}
	e.selectHandler(request).ServeHTTP(writer, request.WithContext(auth.WithPrincipal(request.Context(), e.Dialer.GetPrincipal())))
}

// MaskDenial turns the cluster's refusal of a local proxy's token or history into Unavailable.
// The client's retry makes the proxy connect again, and only a refusal of that is final.
func (e *Environment) MaskDenial(err error) error {
	if e.isProxy && (errors.Is(err, apierror.Unauthenticated) || transport.IsDenial(err) && e.Dialer.IsDenied()) {
		return apierror.New(apierror.Unavailable, "the proxy must connect again: %s", apierror.From(err).Message)
	}
	return err
}

func (e *Environment) writeProxyError(writer http.ResponseWriter, request *http.Request, err error) {
	err = e.MaskDenial(err)
	// The cluster may have been restored, and a new client would keep the earlier history.
	if apierror.From(err).Code == apierror.Unavailable && request.Header.Get(transport.HistoryHeader) == "" {
		writer.Header().Set(transport.HistoryHeader, "")
	}
	apierror.WriteResponse(writer, err)
}

// NewProxyServer returns the server of a local proxy, with a node's limits. serve must call ServeProxyRequest, or return an error.
func NewProxyServer(serve HandlerFunc, logger *slog.Logger) *http.Server {
	var connectionCount atomic.Uint64
	return &http.Server{
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			setCommonHeaders(writer, request)
			if err := serve(writer, request); err != nil {
				apierror.WriteResponse(writer, err)
			}
		}),
		ReadTimeout: readTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: maxHeaderBytes,
		ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			ctx, number := context.WithValue(ctx, proxyConnectionKey{}, connection), connectionCount.Add(1)
			// The peers of a Unix socket have no addresses that GetCaller could tell apart.
			return transport.WithFlow(context.WithValue(ctx, callerKey{}, new(strconv.FormatUint(number, 10))), number)
		},
	}
}

// TuneProxyRuntime manages the garbage collector as in a gateway, until ctx ends.
func TuneProxyRuntime(ctx context.Context) {
	go limitGarbage(ctx, gatewayMemoryBytes)
	tuneCollector(ctx, cluster.Gateway)
}
