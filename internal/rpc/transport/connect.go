package transport

import (
	"cmp"
	"context"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
)

// ViewPath is the route at which every node serves its view. With
// ?newer_than=VERSION the answer is 204 unless the view is newer.
const ViewPath = "/v1/cluster"

const (
	viewHedgeDelay     = 150 * time.Millisecond
	viewTimeout        = 30 * time.Second
	minRefreshInterval = time.Second
	maxRefreshInterval = 30 * time.Second
)

// ClientConfig says how a client reaches a cluster.
type ClientConfig struct {
	// Servers are gateway URLs.
	Servers []string
	Token   string
	// CAFile holds the certificates to trust. Without it, the system's are used.
	CAFile string
	// Tunnel sends everything through the gateways, without trying the nodes directly.
	Tunnel bool
	// HistoryID, if set, is the only history that Connect accepts.
	HistoryID string
}

// DefaultServer is the gateway of `cutlog dev`.
const DefaultServer = "http://127.0.0.1:7420"

// ApplyDefaults fills each empty field from the environment. Connect calls it.
func (c ClientConfig) ApplyDefaults() ClientConfig {
	if len(c.Servers) == 0 {
		c.Servers = strings.Split(cmp.Or(os.Getenv("CUTLOG_SERVER"), DefaultServer), ",")
	}
	c.Token = strings.TrimSpace(cmp.Or(c.Token, os.Getenv("CUTLOG_TOKEN")))
	c.CAFile = cmp.Or(c.CAFile, os.Getenv("CUTLOG_CA_FILE"))
	c.HistoryID = cmp.Or(c.HistoryID, os.Getenv("CUTLOG_HISTORY"))
	c.Tunnel = c.Tunnel || os.Getenv("CUTLOG_TUNNEL") == "1"
	return c
}

// ParseServers validates gateway URLs.
func ParseServers(servers []string) ([]*url.URL, error) {
	var gateways []*url.URL
	for _, server := range servers {
		gateway, err := url.Parse(strings.TrimSuffix(strings.TrimSpace(server), "/"))
		if err != nil || gateway.Host == "" || gateway.Scheme != "http" && gateway.Scheme != "https" {
			return nil, apierror.New(apierror.InvalidArgument, "server %q is not a URL such as http://127.0.0.1:7420", server)
		}
		if len(gateways) > 0 && gateway.Scheme != gateways[0].Scheme {
			return nil, apierror.New(apierror.InvalidArgument, "servers %s and %s have different schemes", gateways[0], gateway)
		}
		gateways = append(gateways, gateway)
	}
	if len(gateways) == 0 {
		return nil, apierror.New(apierror.InvalidArgument, "no server URL was given")
	}
	return gateways, nil
}

func newClientDialer(config ClientConfig) (*Dialer, error) {
	gateways, err := ParseServers(config.Servers)
	if err != nil {
		return nil, err
	}
	if gateways[0].Scheme == "http" {
		// A cluster without TLS takes no token, and one must not travel in clear text.
		dialer := NewDialer(nil, 0, nil)
		dialer.gateways = gateways
		return dialer, nil
	}
	var roots *x509.CertPool
	if config.CAFile != "" {
		if roots, err = auth.LoadRoots(config.CAFile); err != nil {
			return nil, err
		}
	}
	dialer := NewDialer(nil, 0, auth.NewClientTLS(roots))
	dialer.gateways, dialer.token = gateways, config.Token
	if dialer.token != "" {
		dialer.principal, err = auth.ParseToken(dialer.token)
	}
	return dialer, err
}

// Connect returns a client's dialer. It fetches the view from a gateway, and
// keeps it fresh until Close.
func Connect(ctx context.Context, config ClientConfig) (*Dialer, error) {
	config = config.ApplyDefaults()
	dialer, err := newClientDialer(config)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, viewTimeout)
	defer cancel()
	result := hedgeAttempts(ctx, len(dialer.gateways), viewHedgeDelay, false, func(ctx context.Context, index int) (*http.Response, error) {
		return dialer.requestFirstView(ctx, dialer.gateways[index], config.HistoryID)
	})
	view, err := decodeView(result.response, result.err)
	if err != nil {
		dialer.Close()
		return nil, apierror.New(apierror.From(err).Code, "connect to %s: %s", strings.Join(config.Servers, ","), apierror.From(err).Message)
	}
	dialer.Views = cluster.NewViewHolder(view)
	dialer.gatewayIndex.Store(uint32(result.index))
	dialer.tunnelling.Store(config.Tunnel || !dialer.canReachNodes(ctx))
	dialer.refreshRequest = make(chan struct{}, 1)
	go dialer.refreshViews(dialer.lifetime, config.Tunnel)
	return dialer, nil
}

// requestFirstView repeats an attempt that timed out, as one does after lost packets or a stall of
// this process. A quick failure, such as a refused connection, is final, so a wrong URL fails at once.
func (d *Dialer) requestFirstView(ctx context.Context, gateway *url.URL, historyID string) (*http.Response, error) {
	for {
		request, err := d.newHTTPRequest(ctx, gateway.String(), newViewRequest(ViewPath))
		if err != nil {
			return nil, err
		}
		request.Header.Set(HistoryHeader, historyID)
		start := time.Now()
		response, err := d.roundTrip(request)
		if err == nil || ctx.Err() != nil || time.Since(start) < connectTimeout || apierror.From(err).Code != apierror.Unavailable {
			return response, err
		}
	}
}

// newViewRequest leaves no idle connection, because a process may hold thousands of clients.
func newViewRequest(path string) Request {
	return Request{Method: http.MethodGet, Path: path, Header: http.Header{"Connection": {"close"}}}
}

func decodeView(response *http.Response, err error) (*cluster.View, error) {
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	var view cluster.View
	if err := json.NewDecoder(response.Body).Decode(&view); err != nil {
		return nil, fmt.Errorf("decode the cluster view: %w", err)
	}
	return &view, nil
}

// FetchView asks the indexers, the sequencers and a few log servers for their view, and keeps it if it is newer.
func (d *Dialer) FetchView(ctx context.Context) error {
	current := d.Views.Get()
	nodes := append(current.ListNodes(cluster.Indexer), current.ListNodes(cluster.Sequencer)...)
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	// All of those may have been replaced since the cluster file was written.
	logServers := current.ListNodes(cluster.LogServer)
	for _, index := range rand.Perm(len(logServers))[:min(len(logServers), 2*cluster.ReplicaCount)] {
		nodes = append(nodes, logServers[index])
	}
	ctx, cancel := context.WithTimeout(ctx, viewTimeout)
	defer cancel()
	path := fmt.Sprintf("%s?newer_than=%d", ViewPath, current.Version)
	response, err := d.DoHedged(ctx, nodes, viewHedgeDelay, newViewRequest(path))
	if err == nil && response.StatusCode == http.StatusNoContent {
		return response.Body.Close()
	}
	view, err := decodeView(response, err)
	if err == nil {
		d.Views.Update(view)
	}
	return err
}

func (d *Dialer) refreshViews(ctx context.Context, alwaysTunnel bool) {
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
			return
		case <-d.refreshRequest:
		case <-time.After(maxRefreshInterval/2 + rand.N(maxRefreshInterval)):
		}
		_ = d.FetchView(ctx) // the old view stays usable, and the next round retries
		if !alwaysTunnel && d.tunnelling.Load() && d.canReachNodes(ctx) {
			d.tunnelling.Store(false)
		}
		select {
		case <-ctx.Done():
		case <-time.After(minRefreshInterval):
		}
	}
}

// canReachNodes reports whether any of a few log servers accepts a TCP connection.
func (d *Dialer) canReachNodes(ctx context.Context) bool {
	const probeCount = 2 * cluster.ReplicaCount
	view := d.Views.Get()
	nodes := view.ListNodes(cluster.LogServer)
	order := rand.Perm(len(nodes))
	result := hedgeAttempts(ctx, min(len(nodes), probeCount), minBackoff, false, func(ctx context.Context, index int) (*http.Response, error) {
		node, _ := view.FindNode(nodes[order[index]])
		connection, err := tcpDialer.DialContext(ctx, "tcp", node.Address)
		if err != nil {
			return nil, err
		}
		return &http.Response{Body: http.NoBody}, connection.Close()
	})
	if result.response != nil {
		result.response.Body.Close()
	}
	return result.err == nil
}
