// Package gateway serves the HTTP API, which api/openapi.yaml and docs/http.md describe.
package gateway

import (
	"context"
	"net/http"
	"path"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"github.com/civet-labs/cutlog/internal/access/reader"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/server/gateway/connectivity"
	"github.com/civet-labs/cutlog/internal/server/gateway/statuspage"
	"github.com/civet-labs/cutlog/internal/server/node"
)

// service is the gateway role. It holds nothing durable.
type service struct {
	reader       *reader.Reader
	saves        *saveService
	connectivity *connectivity.Monitor
	// largeFileBudget bounds the bytes of the large files that are being sent.
	largeFileBudget *semaphore.Weighted
}

// route is one operation of the read API.
type route struct {
	pattern string
	access  auth.Access
	// parameters lists the query parameters, besides timeout.
	parameters []string
	serve      func(*call) error
}

var routes = []route{
	{"GET /v1/head", auth.Reader, []string{"at", "min_position"}, (*call).serveHead},
	{"GET /v1/files/{path...}", auth.Reader, []string{"at", "min_position"}, (*call).serveFile},
	{"GET /v1/tree", auth.Reader, []string{"at", "min_position", "prefix", "depth"}, (*call).serveTree},
	{"GET /v1/archive", auth.Reader, []string{"at", "min_position", "prefix", "mtime"}, (*call).serveTreeArchive},
	{"POST /v1/archive", auth.Reader, []string{"at", "min_position", "mtime"}, (*call).servePathArchive},
	{"GET /v1/diff", auth.Reader, []string{"from", "to", "prefix"}, (*call).serveDiff},
	{"GET /v1/history", auth.Reader, []string{"from", "to", "agent", "path", "prefix", "follow", "reverse", "limit"}, (*call).serveHistory},
	{"GET /v1/history/{position}", auth.Reader, nil, (*call).serveChange},
	{"GET /v1/history/{position}/files/{path...}", auth.Reader, nil, (*call).serveChangeFile},
	{"GET /v1/tags", auth.Reader, nil, (*call).serveTags},
	{"PUT /v1/tags/{name...}", auth.Writer, nil, (*call).serveTagPut},
	{"DELETE /v1/tags/{name...}", auth.Writer, nil, (*call).serveTagDelete},
	{"GET /v1/status", auth.Reader, nil, (*call).serveStatus},
}

// Start implements node.StartFunc.
func Start(environment *node.Environment) (node.Service, error) {
	s := &service{reader: reader.New(environment.Dialer), largeFileBudget: semaphore.NewWeighted(largeFileBudgetBytes)}
	s.connectivity = connectivity.NewMonitor(environment)
	s.saves = newSaveService(environment, s.reader, s.connectivity)
	s.saves.registerRoutes(environment)
	s.connectivity.RegisterRoutes()
	requestCounts := promauto.With(environment.Metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "cutlog_gateway_requests_total", Help: "Requests other than those of agents, by route and by error code or ok.",
	}, []string{"route", "result"})
	for _, route := range routes {
		handler := func(writer http.ResponseWriter, request *http.Request) error {
			result, err := "ok", s.serveRoute(route, writer, request)
			if err != nil {
				result = string(apierror.From(err).Code)
			}
			requestCounts.WithLabelValues(route.pattern, result).Inc()
			return err
		}
		environment.Handle(route.pattern, route.access, handler)
		if strings.HasSuffix(route.pattern, "...}") {
			// Otherwise the mux redirects /v1/files to /v1/files/.
			environment.Handle(route.pattern[:strings.LastIndexByte(route.pattern, '/')], route.access, handler)
		}
	}
	statuspage.Register(environment, s.reader)
	environment.HandleOthers(auth.Reader, refuseUnknownRoute)
	return s, nil
}

func refuseUnknownRoute(_ http.ResponseWriter, request *http.Request) error {
	if sent := request.URL.EscapedPath(); path.Clean(sent) != strings.TrimSuffix(sent, "/") && sent != "/" {
		return apierror.New(apierror.InvalidArgument, `URL path %.256q has an empty, "." or ".." component`, sent)
	}
	return apierror.New(apierror.NotFound, "there is no route for %.16s %.256q", request.Method, request.URL.Path)
}

// Run implements node.Service.
func (s *service) Run(ctx context.Context) error {
	s.connectivity.Run(ctx)
	return s.saves.saver.Close()
}

// GetHealth implements node.Service.
func (s *service) GetHealth() cluster.Health { return s.connectivity.GetHealth() }

// HandleMessages implements node.Service. A gateway's writers have their own streams.
func (s *service) HandleMessages(from protocol.Address, messages []protocol.Message) {
	s.saves.saver.HandleMessages(from, messages)
}

// HandleDisconnect implements node.Service.
func (s *service) HandleDisconnect(protocol.Address) {}
