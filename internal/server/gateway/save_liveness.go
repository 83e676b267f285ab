package gateway

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/server/gateway/connectivity"
)

const monitoringPeriod = time.Second

// livenessMonitor checks other gateways on demand and while this one saves.
// A gateway that is cut off from a role that this one reaches does not count as alive.
type livenessMonitor struct {
	dialer       *transport.Dialer
	connectivity *connectivity.Monitor
	self         cluster.NodeID
	peers        sync.Map // cluster.NodeID to *peerLiveness

	isMonitoring atomic.Bool
	// probeCount belongs to the monitoring goroutine.
	probeCount int
}

type peerLiveness struct {
	connectivity *connectivity.Monitor
	node         cluster.NodeID
	// checking makes concurrent callers share one check.
	checking sync.Mutex

	mutex      sync.Mutex
	isAlive    bool
	validUntil time.Time
}

func (m *livenessMonitor) getPeer(node cluster.NodeID) *peerLiveness {
	peer, found := m.peers.Load(node)
	if !found {
		peer, _ = m.peers.LoadOrStore(node, &peerLiveness{connectivity: m.connectivity, node: node})
	}
	return peer.(*peerLiveness)
}

func (p *peerLiveness) getResult() (isAlive, isValid bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.isAlive, time.Now().Before(p.validUntil)
}

func (p *peerLiveness) setResult(isAlive bool) {
	period := failedLivenessPeriod
	if isAlive {
		period = livenessInterval
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isAlive, p.validUntil = isAlive, time.Now().Add(period)
}

func (p *peerLiveness) checkLiveness() bool {
	if isAlive, isValid := p.getResult(); isValid {
		return isAlive
	}
	p.checking.Lock()
	defer p.checking.Unlock()
	if isAlive, isValid := p.getResult(); isValid {
		return isAlive
	}
	return p.probe()
}

// probe needs p.checking.
func (p *peerLiveness) probe() (isAlive bool) {
	start := time.Now()
	ctx, cancel := context.WithTimeout(context.Background(), livenessTimeout)
	defer cancel()
	isAlive = p.connectivity.CanPeerSave(ctx, p.node)
	if !isAlive && time.Since(start) > 2*livenessTimeout {
		return true // this process was paused, so the timeout says nothing about the peer
	}
	p.setResult(isAlive)
	return isAlive
}

// monitorPeers probes the other gateways in turn for monitoringPeriod, unless it does so already.
// A paused owner is then known to be so by the time its agents arrive (journal/gateway-failover.md).
func (m *livenessMonitor) monitorPeers() {
	if m.isMonitoring.Load() || m.isMonitoring.Swap(true) {
		return
	}
	go func() {
		defer m.isMonitoring.Store(false)
		for range monitoringPeriod / livenessInterval {
			time.Sleep(livenessInterval)
			m.probeNextPeer()
		}
	}()
}

func (m *livenessMonitor) probeNextPeer() {
	gateways := slices.DeleteFunc(m.dialer.Views.Get().ListNodes(cluster.Gateway), func(node cluster.NodeID) bool { return node == m.self })
	if m.probeCount++; len(gateways) == 0 {
		return
	}
	if peer := m.getPeer(gateways[m.probeCount%len(gateways)]); peer.checking.TryLock() {
		go func() {
			defer peer.checking.Unlock()
			peer.probe()
		}()
	}
}
