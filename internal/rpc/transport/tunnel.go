package transport

import (
	"log/slog"
	"net/http"
	"strconv"
	"strings"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
)

const tunnelPrefix = "/v1/tunnel/"

// TunnelPattern is the route of NewTunnel's handler.
const TunnelPattern = tunnelPrefix + "{node}/"

// NewTunnel returns the handler with which a gateway relays requests and streams
// to the nodes, for clients that cannot reach them.
func (d *Dialer) NewTunnel(logger *slog.Logger) func(http.ResponseWriter, *http.Request) error {
	relay := d.NewRelay(logger)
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
		forward := func(writer http.ResponseWriter, request *http.Request) { relay.ForwardRequest(writer, request, node) }
		http.StripPrefix(tunnelPrefix+nodeText, http.HandlerFunc(forward)).ServeHTTP(writer, request)
		return nil
	}
}

// IsTunnelRequest reports whether request is for the tunnel, not for the gateway itself.
func IsTunnelRequest(request *http.Request) bool {
	return strings.HasPrefix(request.URL.Path, tunnelPrefix)
}

// GetTargetPath returns the path of request on the node that serves it.
func GetTargetPath(request *http.Request) string {
	if tunnelled, isTunnelled := strings.CutPrefix(request.URL.Path, tunnelPrefix); isTunnelled {
		_, path, _ := strings.Cut(tunnelled, "/")
		return "/" + path
	}
	return request.URL.Path
}
