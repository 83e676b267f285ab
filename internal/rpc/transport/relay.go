package transport

import (
	"crypto/tls"
	"log"
	"log/slog"
	"net/http"
	"net/http/httputil"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// Relay forwards clients' requests and streams to other nodes. It dials without
// this node's certificate, so the target judges the client's own token.
type Relay struct {
	dialer   *Dialer
	http     *http.Transport
	errorLog *log.Logger
	// usesOwnToken is for a local proxy, whose client is not concerned by a refusal of that token.
	usesOwnToken bool
}

// NewRelay returns a Relay with its own connections.
func (d *Dialer) NewRelay(logger *slog.Logger) *Relay {
	var anonymousTLS *tls.Config
	if d.tlsConfig != nil {
		anonymousTLS = d.tlsConfig.Clone()
		anonymousTLS.Certificates = nil
	}
	return &Relay{d, newHTTPTransport(anonymousTLS), slog.NewLogLogger(logger.Handler(), slog.LevelDebug), false}
}

// ForwardRequest serves request from target. A header of the target's response replaces the one that writer has.
func (r *Relay) ForwardRequest(writer http.ResponseWriter, request *http.Request, target cluster.Node) {
	target.Address = r.dialer.GetConnectedAddress(target.Address)
	proxy := &httputil.ReverseProxy{
		Rewrite: func(proxied *httputil.ProxyRequest) {
			proxied.SetURL(r.dialer.getNodeURL(target))
			proxied.Out.URL.RawQuery = proxied.In.URL.RawQuery // the proxy has dropped malformed parameters, which the target must refuse
			if proxied.Out.Body != nil {
				proxied.Out.Body = NewTimedBody(writer, proxied.Out.Body)
			}
			proxied.Out.Host = proxied.In.Host // the target compares it with Origin
		},
		Transport: r.http, FlushInterval: -1, ErrorLog: r.errorLog,
		ModifyResponse: func(response *http.Response) error {
			if r.usesOwnToken && response.StatusCode == http.StatusUnauthorized {
				return r.dialer.readFailure(response)
			}
			for name := range response.Header {
				writer.Header().Del(name)
			}
			return nil
		},
		ErrorHandler: func(writer http.ResponseWriter, _ *http.Request, err error) {
			apierror.WriteResponse(writer, apierror.New(apierror.Unavailable, "relay to %s: %v", target.Name, err))
		},
	}
	proxy.ServeHTTP(writer, request)
}
