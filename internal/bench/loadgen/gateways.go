package loadgen

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/platform/tcpstats"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

// A paused gateway keeps its connections open, so only a timeout reveals it. A
// timeout on each save would also fire when the cluster is merely slow, and add
// retries to an overload. A gateway fails only if it sends nothing, neither
// probes nor saves, during maxSilentProbes probes. A stall of this process
// costs just one of them. The timeout grows with the probes' latency, so that
// a starved process or a distant gateway does not cancel every request.
const (
	probeInterval   = 20 * time.Millisecond
	maxSilentProbes = 3
	maxProbeTimeout = time.Second
)

// A gateway that streams archives can be silent for longer than the basic timeout allows. Failing
// it makes thousands of agents reconnect, which silences the next (journal/campaign-baseline.md).
var probeTimeouts = map[string]time.Duration{
	ProfileBasic: 40 * time.Millisecond, ProfileCampaign: maxProbeTimeout, ProfileFleet: maxProbeTimeout,
}

// gateway is one URL and its health.
type gateway struct {
	url          string
	probeTimeout time.Duration
	// hasResponded is set by every response, and cleared after each probe.
	hasResponded atomic.Bool
	// healthContext ends when the gateway fails, and is replaced when it responds again.
	healthContext atomic.Pointer[context.Context]
}

// gatewayPool is the gateways that HTTP agents know.
type gatewayPool struct {
	gateways  []*gateway
	tlsConfig *tls.Config // nil over plain HTTP
	dial      transport.DialFunc
	token     string
	close     context.CancelFunc
}

func newGatewayPool(config client.Config, probeTimeout time.Duration) (*gatewayPool, error) {
	urls, err := transport.ParseServers(config.Servers)
	if err != nil {
		return nil, err
	}
	pool := &gatewayPool{dial: transport.NewServerDialer(config.Servers, new(tcpstats.Dialer).DialContext)}
	if urls[0].Scheme == "https" {
		var roots *x509.CertPool
		if config.CAFile != "" {
			if roots, err = auth.LoadRoots(config.CAFile); err != nil {
				return nil, err
			}
		}
		pool.tlsConfig, pool.token = auth.NewClientTLS(roots), strings.TrimSpace(config.Token)
	}
	var ctx context.Context
	ctx, pool.close = context.WithCancel(context.Background())
	for _, url := range urls {
		target := &gateway{url: url.String(), probeTimeout: probeTimeout}
		pool.gateways = append(pool.gateways, target)
		if markUnhealthy := target.markHealthy(); len(urls) > 1 {
			go target.runProbes(ctx, pool.newTransport(), markUnhealthy)
		}
	}
	return pool, nil
}

func (p *gatewayPool) newTransport() *http.Transport {
	return &http.Transport{
		DialContext: p.dial, TLSClientConfig: p.tlsConfig, MaxIdleConnsPerHost: 1 << 16, DisableCompression: true,
	}
}

// selectGateway returns the first healthy gateway from index on, and a context
// that ends when it fails. If none is healthy, that context is nil.
func (p *gatewayPool) selectGateway(index int) (int, context.Context) {
	for offset := range p.gateways {
		candidate := (index + offset) % len(p.gateways)
		if healthContext := *p.gateways[candidate].healthContext.Load(); healthContext.Err() == nil {
			return candidate, healthContext
		}
	}
	return index % len(p.gateways), nil
}

// cancelWhenAnotherIsHealthy ends a request that went to the gateway at index while none was healthy. That gateway may be paused.
func (p *gatewayPool) cancelWhenAnotherIsHealthy(ctx context.Context, index int, cancel context.CancelFunc) {
	for ; ctx.Err() == nil; time.Sleep(probeInterval) {
		if selected, _ := p.selectGateway(index); selected != index {
			cancel()
		}
	}
}

func (g *gateway) markHealthy() (markUnhealthy context.CancelFunc) {
	healthContext, cancel := context.WithCancel(context.Background())
	g.healthContext.Store(&healthContext)
	return cancel
}

func (g *gateway) runProbes(ctx context.Context, probeTransport *http.Transport, markUnhealthy context.CancelFunc) {
	defer probeTransport.CloseIdleConnections()
	timeout := g.probeTimeout
	for silentCount := 0; ctx.Err() == nil; time.Sleep(probeInterval) {
		timeout = min(max(timeout, g.probeTimeout), maxProbeTimeout)
		start := time.Now()
		err := g.sendProbe(ctx, probeTransport, timeout)
		if err == nil {
			timeout = max(4*time.Since(start), timeout-timeout/64)
		} else if silentCount >= maxSilentProbes {
			timeout *= 2
		}
		if hasResponded := g.hasResponded.Swap(false); !hasResponded && err != nil {
			if silentCount++; silentCount == maxSilentProbes {
				markUnhealthy()
			}
			continue
		}
		if silentCount >= maxSilentProbes {
			markUnhealthy = g.markHealthy()
		}
		silentCount = 0
	}
}

func (g *gateway) sendProbe(ctx context.Context, probeTransport *http.Transport, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, g.url+"/healthz", nil)
	if err != nil {
		return err
	}
	response, err := probeTransport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return err
}
