package connectivity

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

// relayedHeader limits a request to one relay.
const relayedHeader = "Cutlog-Relayed"

var errRouteChanged = apierror.New(apierror.Unavailable, "this gateway is cut off from part of the cluster; a retry is relayed to another")

// route says where requests are served.
type route struct {
	// gateway is 0 for this gateway.
	gateway cluster.NodeID
	// abandoned ends the requests in flight, so that their clients retry on the next route.
	abandoned context.Context
	abandon   context.CancelFunc
}

func newRoute(gateway cluster.NodeID) *route {
	abandoned, abandon := context.WithCancel(context.Background())
	return &route{gateway, abandoned, abandon}
}

func (m *Monitor) updateRoute(ctx context.Context) {
	own, previous := m.getReport(), m.route.Load()
	isCutOff := slices.Contains(own[:], unreachable)
	var target cluster.NodeID
	if isCutOff {
		target = m.findBetterGateway(ctx, previous.gateway)
	}
	if target == previous.gateway {
		return
	}
	m.route.Store(newRoute(target))
	m.environment.Logger.Warn("the gateway that serves this node's requests changed", "relay_target_id", target)
	if isCutOff {
		previous.abandon()
	}
}

// findBetterGateway returns preferred if it reaches more than this gateway, else the first such gateway to respond, else 0.
func (m *Monitor) findBetterGateway(ctx context.Context, preferred cluster.NodeID) (found cluster.NodeID) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var mutex sync.Mutex
	var requests sync.WaitGroup
	for _, gateway := range m.environment.Views.Get().ListNodes(cluster.Gateway) {
		if gateway == m.environment.Self.ID {
			continue
		}
		requests.Go(func() {
			peerReport, err := m.fetchReport(ctx, gateway)
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil && peerReport.isBetterThan(m.getReport()) && (found == 0 || gateway == preferred) {
				found = gateway
			}
		})
	}
	requests.Wait()
	return found
}

// isRelayable accepts the public API, except requests for this node itself and those whose only credential is a certificate.
func isRelayable(request *http.Request) bool {
	header := request.Header
	return strings.HasPrefix(request.URL.Path, "/v1/") && request.URL.Path != transport.ViewPath && header[relayedHeader] == nil &&
		(header[transport.TargetHeader] == nil || transport.IsTunnelRequest(request)) &&
		(request.TLS == nil || header["Authorization"] != nil)
}

func (m *Monitor) routeRequest(writer http.ResponseWriter, request *http.Request, local http.Handler) {
	if !isRelayable(request) {
		local.ServeHTTP(writer, request)
		return
	}
	current := m.route.Load()
	ctx, cancel := context.WithCancelCause(request.Context())
	defer cancel(nil)
	defer context.AfterFunc(current.abandoned, func() { cancel(errRouteChanged) })()
	target, isRelayed := m.environment.Views.Get().FindNode(current.gateway)
	if !isRelayed {
		local.ServeHTTP(writer, request.WithContext(ctx))
		return
	}
	request = request.Clone(ctx)
	request.Header.Set(relayedHeader, "1")
	m.relay.ForwardRequest(writer, request, target)
}
