package transport

import (
	"context"
	"net/url"
	"slices"
	"time"
)

// A client's tunnels may pass through several gateways, and a writer makes no calls. So a view refresh does not find every paused gateway.

// monitorTunnel runs from the dial of peer through host until ctx ends. One silent node causes no
// check of the gateway while another tunnel through host delivers bytes.
func (e *Endpoint) monitorTunnel(ctx context.Context, peer *link, host string) {
	timer := time.NewTimer(gatewaySilenceTimeout)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		}
		silence := time.Since(peer.getState().receivedAt)
		if silence >= gatewaySilenceTimeout {
			silence = time.Since(e.findLastReceiveTime(host))
		}
		if silence >= gatewaySilenceTimeout {
			e.leaveSilentGateway(host)
			silence = 0
		}
		timer.Reset(gatewaySilenceTimeout - silence)
	}
}

func (e *Endpoint) findLastReceiveTime(host string) (last time.Time) {
	for _, peer := range e.listLinks() {
		if state := peer.getState(); state.isConnected && state.tunnelHost == host && state.receivedAt.After(last) {
			last = state.receivedAt
		}
	}
	return last
}

// leaveSilentGateway moves the tunnels away from host if another gateway responds before it, twice.
// The first race may only end an outage of the client's own link, after which any request can win.
func (e *Endpoint) leaveSilentGateway(host string) {
	d := e.dialer
	if _, isRunning := d.checkedHosts.LoadOrStore(host, struct{}{}); isRunning {
		return
	}
	defer d.checkedHosts.Delete(host)
	first := slices.IndexFunc(d.gateways, func(gateway *url.URL) bool { return gateway.Host == host })
	if first < 0 {
		return
	}
	var winner int
	for range 2 {
		_, offset, err := d.raceGateways(e.ctx, first)
		winner = (first + offset) % len(d.gateways)
		if err != nil || d.gateways[winner].Host == host || time.Since(e.findLastReceiveTime(host)) < gatewaySilenceTimeout {
			return
		}
	}
	d.gatewayIndex.Store(uint32(winner))
	e.disconnectTunnels(func(tunnelHost string, _ bool) bool { return tunnelHost == host })
}
