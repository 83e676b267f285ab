package transport

import (
	"crypto/tls"
	"log/slog"
	"net/http"
	"net/http/httputil"
	"strconv"
	"strings"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
)

const tunnelPrefix = "/v1/tunnel/"

// TunnelPattern is the route of NewTunnel's handler.
const TunnelPattern = tunnelPrefix + "{node}/"

// NewTunnel returns the handler with which a gateway relays requests and streams
// to the nodes, for clients that cannot reach them. It dials without the
// gateway's certificate, so the node judges the client's own token.
func (d *Dialer) NewTunnel(logger *slog.Logger) func(http.ResponseWriter, *http.Request) error {
	var anonymousTLS *tls.Config
	if d.tlsConfig != nil {
		anonymousTLS = d.tlsConfig.Clone()
		anonymousTLS.Certificates = nil
	}
	httpTransport, errorLog := newHTTPTransport(anonymousTLS), slog.NewLogLogger(logger.Handler(), slog.LevelDebug)
	return func(writer http.ResponseWriter, request *http.Request) error {
		nodeText := request.PathValue("node")
		id, err := strconv.ParseUint(nodeText, 10, 32)
		node, found := d.Views.Get().FindNode(cluster.NodeID(id))
		if err != nil || !found || node.Removed {
			return apierror.New(apierror.Unavailable, "node %.32q is not in this gateway's cluster view", nodeText)
		}
		if strings.HasPrefix(request.URL.Path, tunnelPrefix+nodeText+tunnelPrefix) {
			return apierror.New(apierror.InvalidArgument, "a tunnel cannot lead to another tunnel")
		}
		proxy := &httputil.ReverseProxy{
			Rewrite:   func(proxied *httputil.ProxyRequest) { proxied.SetURL(d.getNodeURL(node)) },
			Transport: httpTransport, FlushInterval: -1, ErrorLog: errorLog,
			ErrorHandler: func(writer http.ResponseWriter, _ *http.Request, err error) {
				apierror.WriteResponse(writer, apierror.New(apierror.Unavailable, "tunnel to %s: %v", node.Name, err))
			},
		}
		http.StripPrefix(tunnelPrefix+nodeText, proxy).ServeHTTP(writer, request)
		return nil
	}
}

// IsTunnelRequest reports whether request is for the tunnel, not for the gateway itself.
func IsTunnelRequest(request *http.Request) bool {
	return strings.HasPrefix(request.URL.Path, tunnelPrefix)
}
