package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/tcpstats"
	"github.com/civet-labs/cutlog/internal/platform/wakeup"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/rpc/retry"
)

// Headers of requests to nodes.
const (
	// ClusterHeader and TargetHeader let a node refuse a request that was meant
	// for another node that once had its address. The refusal has TargetHeader too, with the own ID.
	ClusterHeader = "Cutlog-Cluster"
	TargetHeader  = "Cutlog-Target"
	sourceHeader  = "Cutlog-Source"
	// HistoryHeader names the history that a request expects, or that a response is from.
	HistoryHeader = "Cutlog-History"
)

const maxIdleConnections = 256

var tcpDialer = tcpstats.Dialer{Timeout: connectTimeout, KeepAlive: keepAliveTime, Control: configureSocket}

// Listen opens a node's port.
func Listen(ctx context.Context, address string) (net.Listener, error) {
	config := net.ListenConfig{KeepAlive: keepAliveTime, Control: configureSocket}
	config.SetMultipathTCP(false)
	listener, err := config.Listen(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return tcpstats.Listener{Listener: listener}, nil
}

// Dialer reaches nodes by ID. It is safe for concurrent use.
type Dialer struct {
	Views *cluster.ViewHolder
	// Boot identifies the process of a node. IsUnconfirmedCopy, which is optional, reports whether it runs on
	// a copied directory that no leader has confirmed. Both are set before the first use.
	Boot              string
	IsUnconfirmedCopy func() bool
	// Zone, unless empty, is the zone whose indexers the calls prefer. It is set before the first use.
	Zone string

	self         cluster.NodeID // 0 for a client
	tlsConfig    *tls.Config    // nil in a cluster without credentials
	token        string
	principal    atomic.Pointer[auth.Principal]
	http         *http.Transport
	seenPosition atomic.Uint64
	*movedPorts
	// inboundProgress maps a node's ID to the time at which a slow frame from it last grew.
	inboundProgress sync.Map
	// verifiedBoots maps a node's ID to the last Boot that checkSource found at that node's address.
	verifiedBoots sync.Map
	// addressConflicts maps a node's ID to the last addressConflict with that node.
	addressConflicts sync.Map
	// lifetime ends with Close.
	lifetime context.Context
	stop     context.CancelFunc

	// endpoint carries the calls. It is nil until one is needed.
	endpoint  atomic.Pointer[Endpoint]
	budget    retry.Budget
	latencies sync.Map // latencyKey to *retry.Latency
	overlaps  overlapDetector

	// The remaining fields are for clients that Connect made.
	gateways []*url.URL
	proxies  forwardProxies
	// connectDuration is how long the first view took. It is long when many clients connect at once.
	connectDuration time.Duration
	gatewayIndex    atomic.Uint32
	tunnelling      atomic.Bool
	denial          atomic.Pointer[apierror.Error]
	refreshRequest  chan struct{}
	directFailures  directFailures
	// checkedHosts has the host of each gateway for which leaveSilentGateway is running.
	checkedHosts sync.Map
	// gatewayFetchTime belongs to the goroutine of refreshViews.
	gatewayFetchTime time.Time
}

// NewDialer returns the dialer of a node. With self 0, the receivers treat its
// streams as a client's, and respond on the same connection.
func NewDialer(views *cluster.ViewHolder, self cluster.NodeID, tlsConfig *tls.Config) *Dialer {
	lifetime, stop := context.WithCancel(context.Background())
	d := &Dialer{
		Views: views, self: self, tlsConfig: tlsConfig, lifetime: lifetime, stop: stop,
		movedPorts: new(movedPorts), http: newHTTPTransport(tlsConfig),
	}
	d.principal.Store(&auth.Principal{Access: auth.Node})
	return d
}

func newHTTPTransport(tlsConfig *tls.Config) *http.Transport {
	return &http.Transport{
		DialContext: tcpDialer.DialContext, TLSClientConfig: tlsConfig, TLSHandshakeTimeout: handshakeTimeout,
		MaxIdleConnsPerHost: maxIdleConnections, IdleConnTimeout: time.Minute, DisableCompression: true,
	}
}

// ErrClosed is the error of a call whose dialer is closed.
var ErrClosed = apierror.New(apierror.Unavailable, "the client is closed")

// Close ends the calls, closes the connections and stops refreshing the view.
func (d *Dialer) Close() {
	d.stop()
	d.http.CloseIdleConnections()
}

func (d *Dialer) getEndpoint() *Endpoint {
	for {
		if current := d.endpoint.Load(); current != nil {
			return current
		}
		if created := newEndpoint(d, nil); !d.endpoint.CompareAndSwap(nil, created) {
			created.cancel()
		}
	}
}

func (d *Dialer) getLatency(key latencyKey) *retry.Latency {
	latency, found := d.latencies.Load(key)
	if !found {
		latency, _ = d.latencies.LoadOrStore(key, new(retry.Latency))
	}
	return latency.(*retry.Latency)
}

// GetNodeID returns the ID of the node that dials, or 0 for a client.
func (d *Dialer) GetNodeID() cluster.NodeID { return d.self }

// RefreshView makes a client fetch the view soon. A node needs no such call.
func (d *Dialer) RefreshView() { wakeup.Notify(d.refreshRequest) }

// CheckWrite returns the error that the nodes would give this dialer's token for
// a write as agent. A node closes a stream without a reason, so a writer calls
// this before it opens a log or saves.
func (d *Dialer) CheckWrite(agent string) error {
	if err := d.CheckDenial(); err != nil {
		return err
	}
	return d.CheckRights(func(principal auth.Principal) error { return principal.CheckWrite(agent) })
}

// CheckDenial returns the cluster's refusal of the dialer's token or history. It never blocks.
func (d *Dialer) CheckDenial() error {
	if denial := d.denial.Load(); denial != nil {
		if d.IsTemporaryDenial(denial) {
			d.RefreshView()
		}
		return denial
	}
	return nil
}

// getHistoryMismatch returns the gateways' refusal while neither they nor any node have the client's history, or else nil.
func (d *Dialer) getHistoryMismatch() *apierror.Error {
	if denial := d.denial.Load(); denial != nil && denial.Code == apierror.HistoryMismatch {
		return denial
	}
	return nil
}

// IsTemporaryDenial reports whether a later response can end err: the client's own cluster
// may return to its addresses, and a local proxy may get a new token.
func (d *Dialer) IsTemporaryDenial(err error) bool {
	return errors.Is(err, apierror.HistoryMismatch) || IsDenial(err) && d.UsesLocalProxy()
}

func (d *Dialer) clearTemporaryDenial() {
	if denial := d.denial.Load(); denial != nil && d.IsTemporaryDenial(denial) {
		d.denial.CompareAndSwap(denial, nil)
	}
}

// IsDenial reports whether the cluster refuses every request of this client.
func IsDenial(err error) bool {
	return errors.Is(err, apierror.Unauthenticated) || errors.Is(err, apierror.HistoryMismatch)
}

// Request is an HTTP request to a node. Path is escaped, and may have a query.
type Request struct {
	Method string
	Path   string
	Body   []byte
	Header http.Header
}

func (d *Dialer) getNodeURL(node cluster.Node) *url.URL {
	if d.tlsConfig != nil {
		return &url.URL{Scheme: "https", Host: node.Address}
	}
	return &url.URL{Scheme: "http", Host: node.Address}
}

func (d *Dialer) newHTTPRequest(ctx context.Context, baseURL string, request Request) (*http.Request, error) {
	httpRequest, err := http.NewRequestWithContext(ctx, request.Method, baseURL+request.Path, bytes.NewReader(request.Body))
	if err != nil {
		return nil, err
	}
	if request.Header != nil {
		httpRequest.Header = request.Header.Clone()
	}
	httpRequest.Header[VersionHeader] = supportedVersionValue
	if d.token != "" {
		httpRequest.Header.Set("Authorization", "Bearer "+d.token)
	}
	return httpRequest, nil
}

func (d *Dialer) newNodeRequest(ctx context.Context, id cluster.NodeID, request Request) (*http.Request, error) {
	view := d.Views.Get()
	node, found := view.FindNode(id)
	if !found || node.Removed {
		d.RefreshView()
		return nil, apierror.New(apierror.Unavailable, "node %d is not a member in version %d of the cluster view", id, view.Version)
	}
	target := strconv.FormatUint(uint64(id), 10)
	baseURL := d.getNodeURL(node).String()
	if d.tunnelling.Load() || d.directFailures.needsTunnel(time.Now(), view, node) {
		baseURL = d.getGateway().String() + tunnelPrefix + target
	}
	httpRequest, err := d.newHTTPRequest(ctx, baseURL, request)
	if err != nil {
		return nil, err
	}
	httpRequest.Header.Set(ClusterHeader, view.ClusterID)
	httpRequest.Header.Set(HistoryHeader, view.HistoryID)
	httpRequest.Header.Set(TargetHeader, target)
	return httpRequest, nil
}

func (d *Dialer) getGateway() *url.URL {
	return d.gateways[int(d.gatewayIndex.Load())%len(d.gateways)]
}

// GetGatewayAddress returns the host and port of the configured server that a client from Connect is using.
func (d *Dialer) GetGatewayAddress() string { return d.getGateway().Host }

func isTunnelled(request *http.Request) bool { return strings.Contains(request.URL.Path, tunnelPrefix) }

// recordFailure reacts to a connection that failed.
func (d *Dialer) recordFailure(request *http.Request, err error) {
	if d.gateways == nil {
		return
	}
	if !isTunnelled(request) {
		if request.Context().Err() == nil {
			d.directFailures.addFailure(time.Now(), request.URL.Host, err)
		}
		return
	}
	if request.Context().Err() == nil {
		d.directFailures.byAddress.Clear()
	}
	if index := d.gatewayIndex.Load(); d.getGateway().Host == request.URL.Host {
		d.gatewayIndex.CompareAndSwap(index, index+1)
	}
}

// readFailure closes a failed response and returns its error.
func (d *Dialer) readFailure(response *http.Response) error {
	defer response.Body.Close()
	err := apierror.ReadResponse(response)
	if err.Code != apierror.Unauthenticated {
		return err
	}
	if expected := response.Request.Header.Get(HistoryHeader); expected == response.Header.Get(HistoryHeader) && expected != "" {
		d.denial.Store(err)
	} else if expected != "" {
		return newForeignNodeError(err)
	}
	return err
}

// newForeignNodeError makes a member whose address another server has taken count as one that is down.
func newForeignNodeError(refusal error) error {
	return apierror.New(apierror.Unavailable, "a server outside this history has the node's address: %s", apierror.From(refusal).Message)
}

// convertHistoryMismatch is for the error of a single node, which does not show that the cluster was re-created.
func convertHistoryMismatch(err error) error {
	if errors.Is(err, apierror.HistoryMismatch) {
		return newForeignNodeError(err)
	}
	return err
}

func (d *Dialer) roundTrip(request *http.Request) (*http.Response, error) {
	response, err := d.http.RoundTrip(request)
	if err != nil {
		d.recordFailure(request, err)
		return nil, fmt.Errorf("request to %s: %w", request.URL.Host, err)
	}
	if d.adoptProxyPrincipal(response); response.StatusCode/100 != 2 {
		if err = d.readFailure(response); response.Header.Get(TargetHeader) != "" {
			err = misdirectedError{err}
		}
		return nil, err
	}
	return response, nil
}

// Do sends one request to one node. A response that is not 2xx becomes an
// *apierror.Error. The caller closes the body.
func (d *Dialer) Do(ctx context.Context, node cluster.NodeID, request Request) (*http.Response, error) {
	httpRequest, err := d.newNodeRequest(ctx, node, request)
	if err != nil {
		return nil, err
	}
	response, err := d.roundTripAnyPort(httpRequest)
	return response, convertHistoryMismatch(err)
}
