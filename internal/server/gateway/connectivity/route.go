package connectivity

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/civet-labs/cutlog/internal/access/reader"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/server/node"
)

const (
	// relayedHeader limits a request to one relay.
	relayedHeader = "Cutlog-Relayed"
	// drainTimeout is the shortest time for which any request waits for a node.
	drainTimeout = reader.QueryGrace
)

var errRouteChanged = apierror.New(apierror.Unavailable, "this gateway is cut off from part of the cluster; a retry is relayed to another")

// route says where the requests of one kind are served.
type route struct {
	// gateway is 0 for this gateway.
	gateway cluster.NodeID
	// abandoned ends the requests in flight, so that their clients retry on the next route.
	abandoned    context.Context
	abandon      context.CancelFunc
	requestCount atomic.Int64
	// While the route drains, activeTime is when it last had both a request and a report from gateway.
	activeTime time.Time
}

func newRoute(gateway cluster.NodeID) *route {
	abandoned, abandon := context.WithCancel(context.Background())
	return &route{gateway: gateway, abandoned: abandoned, abandon: abandon}
}

func (m *Monitor) updateRoutes(ctx context.Context) {
	var peerReports map[cluster.NodeID]report
	own := m.getReport()
	if slices.Contains(own[:], unreachable) || len(m.drainingRoutes) > 0 {
		peerReports = fetchFromPeers[report](ctx, m, reportPath)
		own = m.getReport()
	}
	for kind := range requestKindCount {
		previous := m.routes[kind].Load()
		target := findBetterGateway(own, peerReports, kind, previous.gateway)
		if target == previous.gateway {
			continue
		}
		m.routes[kind].Store(newRoute(target))
		m.environment.Logger.Warn("the gateway that serves this node's requests changed",
			"relay_target_id", target, "requests_that_need", dependencyNames[dependencyOrders[kind][0]])
		if previous.gateway == 0 {
			previous.abandon()
		} else {
			previous.activeTime, m.drainingRoutes = time.Now(), append(m.drainingRoutes, previous)
		}
	}
	m.drainingRoutes = slices.DeleteFunc(m.drainingRoutes, func(draining *route) bool {
		_, hasResponded := peerReports[draining.gateway]
		return draining.abandonIfInactive(hasResponded)
	})
}

// abandonIfInactive ends a draining route whose target is silent: only the target applies the timeouts of relayed requests.
func (r *route) abandonIfInactive(hasResponded bool) bool {
	if hasResponded && r.requestCount.Load() > 0 {
		r.activeTime = time.Now()
	} else if time.Since(r.activeTime) >= drainTimeout {
		r.abandon()
	}
	return r.abandoned.Err() != nil
}

// findBetterGateway returns preferred if it is better than this gateway, else any such gateway, else 0.
func findBetterGateway(
	own report, peerReports map[cluster.NodeID]report, kind requestKind, preferred cluster.NodeID,
) (found cluster.NodeID) {
	for gateway, peerReport := range peerReports {
		if peerReport.isBetterThan(own, kind) && (found == 0 || gateway == preferred) {
			found = gateway
		}
	}
	return found
}

// fetchFromPeers returns the reports at path of the other gateways that respond.
func fetchFromPeers[T any](ctx context.Context, m *Monitor, path string) map[cluster.NodeID]T {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var mutex sync.Mutex
	var requests sync.WaitGroup
	peerReports := map[cluster.NodeID]T{}
	for _, gateway := range m.environment.Views.Get().ListNodes(cluster.Gateway) {
		if gateway == m.environment.Self.ID {
			continue
		}
		requests.Go(func() {
			if peerReport, err := fetchFromPeer[T](ctx, m, gateway, path); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				peerReports[gateway] = peerReport
			}
		})
	}
	requests.Wait()
	return peerReports
}

func classifyRequest(request *http.Request, view *cluster.View) requestKind {
	resource, remainder, _ := strings.Cut(strings.TrimPrefix(request.URL.Path, "/v1/"), "/")
	switch resource {
	case "tags", "status":
		return leaderRequest
	case "agents":
		if !strings.Contains(remainder, "/changes/") {
			return leaderRequest
		} else if request.Method == http.MethodPut {
			return saveRequest
		}
	case "tunnel":
		if target, _ := view.FindNode(parseTunnelTarget(request)); target.Role == cluster.LogServer {
			return saveRequest
		} else if target.Role == cluster.Sequencer {
			return leaderRequest
		}
	}
	return readRequest
}

// parseTunnelTarget returns 0 unless request is for the tunnel to a node. The tunnel refuses an unknown one.
func parseTunnelTarget(request *http.Request) cluster.NodeID {
	remainder, isTunnelled := strings.CutPrefix(request.URL.Path, "/v1/tunnel/")
	if !isTunnelled {
		return 0
	}
	nodeText, _, _ := strings.Cut(remainder, "/")
	id, _ := strconv.ParseUint(nodeText, 10, 32)
	return cluster.NodeID(id)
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
	current := m.routes[classifyRequest(request, m.environment.Views.Get())].Load()
	ctx, cancel := context.WithCancelCause(request.Context())
	defer cancel(nil)
	defer context.AfterFunc(current.abandoned, func() { cancel(errRouteChanged) })()
	target, isRelayed := m.environment.Views.Get().FindNode(m.selectGateway(request, current.gateway))
	if !isRelayed {
		local.ServeHTTP(writer, request.WithContext(ctx))
		return
	}
	current.requestCount.Add(1)
	defer current.requestCount.Add(-1)
	node.AllowSlowReader(request, transport.ChunkTimeout)
	request = request.Clone(ctx)
	request.Header.Set(relayedHeader, "1")
	m.relay.ForwardRequest(writer, request, target)
}
