package transport

import (
	"compress/gzip"
	"context"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
)

// ViewPath is the route at which every node serves its view. With
// ?newer_than=VERSION the response is 204 unless the view is newer.
const ViewPath = "/v1/cluster"

func newClientDialer(config ClientConfig) (*Dialer, error) {
	gateways, err := ParseServers(config.Servers)
	if err != nil {
		return nil, err
	}
	if gateways[0].Scheme == "http" {
		// A cluster without TLS takes no token, and one must not travel in clear text.
		dialer := NewDialer(nil, 0, nil)
		dialer.gateways = gateways
		_, dialer.proxies, err = parseSockets(config.Servers)
		dialer.http.DialContext = dialer.proxies.dialContext
		return dialer, err
	}
	proxies, err := findForwardProxies(gateways)
	if err != nil {
		return nil, err
	}
	var roots *x509.CertPool
	if config.CAFile != "" {
		if roots, err = auth.LoadRoots(config.CAFile); err != nil {
			return nil, err
		}
	}
	tlsConfig := auth.NewClientTLS(roots)
	if config.IsOperator {
		tlsConfig.NextProtos = []string{"http/1.1", OperatorProtocol}
	}
	dialer := NewDialer(nil, 0, tlsConfig)
	dialer.gateways, dialer.token, dialer.proxies, dialer.http.DialContext = gateways, config.Token, proxies, proxies.dialContext
	if dialer.token != "" {
		var principal auth.Principal
		principal, err = auth.ParseToken(dialer.token)
		dialer.principal.Store(&principal)
	}
	return dialer, err
}

// Connect returns a client's dialer. It fetches the view from a gateway, and
// keeps it fresh until Close.
func Connect(ctx context.Context, config ClientConfig) (*Dialer, error) {
	config, err := config.ApplyDefaults()
	if err != nil {
		return nil, err
	}
	dialer, err := newClientDialer(config)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, viewTimeout)
	defer cancel()
	start := time.Now()
	// Clients that start together have the same list.
	// If two gateways are late, all probably are, and a third handshake would only add to that.
	first := rand.IntN(len(dialer.gateways))
	view, offset, err := raceAddresses(ctx, len(dialer.gateways), gatewayRaceDelay, connectTimeout,
		func(ctx context.Context, offset int) (*cluster.View, error) {
			return decodeView(dialer.requestFirstView(ctx, dialer.gateways[(first+offset)%len(dialer.gateways)], config))
		})
	if err != nil {
		dialer.Close()
		cause := apierror.From(err)
		return nil, apierror.New(cause.Code, "connect to %s: %s", strings.Join(config.Servers, ","), cause.Message)
	}
	dialer.Views, dialer.Zone = cluster.NewViewHolder(view), config.Zone
	dialer.connectDuration = min(time.Since(start), maxConnectDuration)
	dialer.gatewayIndex.Store(uint32(first + offset))
	// The attempts that lost the race may still read config.
	mustTunnel := config.Tunnel || len(dialer.proxies) > 0 // a connection to a node would bypass the proxy
	dialer.tunnelling.Store(mustTunnel || !dialer.canReachNodes(ctx))
	dialer.refreshRequest = make(chan struct{}, 1)
	go dialer.refreshViews(dialer.lifetime, mustTunnel)
	return dialer, nil
}

// requestFirstView repeats an attempt that timed out or that the gateway evicted, as happens after lost packets or a stall of
// either process. A quicker failure, such as a refused connection, is final, so a wrong URL fails at once.
func (d *Dialer) requestFirstView(ctx context.Context, gateway *url.URL, config ClientConfig) (*http.Response, error) {
	for {
		request, err := d.newHTTPRequest(ctx, gateway.String(), newViewRequest(ViewPath))
		if err != nil {
			return nil, err
		}
		request.Header.Set(HistoryHeader, config.HistoryID)
		start := time.Now()
		response, err := d.roundTrip(request)
		if err == nil || ctx.Err() != nil || time.Since(start) < MinIdleTime || apierror.From(err).Code != apierror.Unavailable ||
			config.FailsOnRefusal && isRefusal(err) {
			return response, err
		}
	}
}

// newViewRequest leaves no idle connection, because a process may hold thousands of clients.
func newViewRequest(path string) Request {
	return Request{Method: http.MethodGet, Path: path, Header: http.Header{"Connection": {"close"}, "Accept-Encoding": {"gzip"}}}
}

func decodeView(response *http.Response, err error) (*cluster.View, error) {
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	var view cluster.View
	if err := decodeViewBody(response, &view); err != nil {
		return nil, err
	}
	return &view, nil
}

func decodeViewBody(response *http.Response, view any) (err error) {
	if err := checkResponseVersion(response); err != nil {
		return err
	}
	body := response.Body
	if response.Header.Get("Content-Encoding") == "gzip" {
		if body, err = gzip.NewReader(body); err != nil {
			return fmt.Errorf("decompress the cluster view: %w", err)
		}
	}
	if err := json.NewDecoder(body).Decode(view); err != nil {
		return fmt.Errorf("decode the cluster view: %w", err)
	}
	return nil
}
