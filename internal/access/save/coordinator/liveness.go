package coordinator

import (
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/access/writer"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// Connectivity says which roles a gateway reaches. Its methods must not block.
type Connectivity interface {
	EncodeReport() []byte
	// IsBetterThan reports whether this gateway reaches a role from which the sender of peerReport is cut off.
	IsBetterThan(peerReport []byte) bool
}

// liveness probes the gateways that have forwarded saves and, while this one saves, the others in turn.
// A paused owner is then known to be so by the time its agents arrive (journal/gateway-failover.md).
type liveness struct {
	peers                   []*peer
	probeAt, monitoredUntil time.Duration
	probeCount              int
}

// peer is another gateway.
type peer struct {
	node cluster.NodeID
	// silentSince is the time of the first probe that has no response, or writer.Never.
	silentSince time.Duration
	failedUntil time.Duration
	forwards    waitList
}

func (p *peer) hasFailed(now time.Duration) bool { return now < p.failedUntil }

// markFailed holds for a while, so that a paused gateway's other agents do not each wait for a check.
func (p *peer) markFailed(now time.Duration) {
	p.failedUntil = now + writer.RequestTimeout
	p.forwards.wakeAll()
}

func (l *liveness) findPeer(node cluster.NodeID) *peer {
	if index := slices.IndexFunc(l.peers, func(p *peer) bool { return p.node == node }); index >= 0 {
		return l.peers[index]
	}
	return nil
}

func (l *liveness) getPeer(node cluster.NodeID) *peer {
	p := l.findPeer(node)
	if p == nil {
		p = &peer{node: node, silentSince: writer.Never}
		l.peers = append(l.peers, p)
	}
	return p
}

func (l *liveness) monitorPeers(now time.Duration) {
	if l.monitoredUntil = now + writer.MaxRetryInterval; l.probeAt == writer.Never {
		l.forgetProbes()
		l.probeAt = now
	}
}

func (l *liveness) forgetProbes() {
	for _, p := range l.peers {
		p.silentSince = writer.Never
	}
}

func (m *Machine) probePeers(now time.Duration) {
	if now-m.probeAt > probeTimeout/2 {
		m.forgetProbes() // this process was paused, so a timeout says nothing about the peer
	}
	var next *peer
	if gateways := m.listOtherGateways(); len(gateways) > 0 && now < m.monitoredUntil {
		m.probeCount++
		next = m.getPeer(gateways[m.probeCount%len(gateways)])
	}
	m.probeAt = writer.Never
	if now < m.monitoredUntil {
		m.probeAt = now + writer.MinRetryInterval
	}
	for _, p := range m.peers {
		if now-p.silentSince >= probeTimeout {
			p.markFailed(now)
		}
		if p == next || len(p.forwards) > 0 {
			p.silentSince, m.probeAt = min(p.silentSince, now), now+writer.MinRetryInterval
			m.send(p.node, &protocol.ProbeGateway{})
		}
	}
}

func (m *Machine) handleProbe(from protocol.Address) {
	report := new(protocol.GatewayReport)
	if m.config.Connectivity != nil {
		report.Connectivity = m.config.Connectivity.EncodeReport()
	}
	m.config.Sender.Send(from, report)
}

func (m *Machine) handleGatewayReport(now time.Duration, from cluster.NodeID, report *protocol.GatewayReport) {
	p := m.getPeer(from)
	p.silentSince, p.failedUntil = writer.Never, 0
	if m.config.Connectivity != nil && m.config.Connectivity.IsBetterThan(report.Connectivity) {
		p.markFailed(now)
	}
}
