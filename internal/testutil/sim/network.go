package sim

import (
	"hash/crc32"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/node"
)

const (
	minMessageDelay = 100 * time.Microsecond
	maxMessageDelay = 2 * time.Millisecond
	maxLateDelay    = 3 * time.Second
)

type route struct{ from, to protocol.Address }

// roleRoute leads from a process to all those of a role, or the other way.
type roleRoute struct {
	process    protocol.Address
	role       cluster.Role
	isOutbound bool
}

type network struct {
	lossRate, duplicationRate, lateRate float64
	// addedDelay lengthens every message that is not late.
	addedDelay time.Duration
	// blockCounts and roleBlockCounts count the partitions that cut each direction.
	blockCounts     map[route]int
	roleBlockCounts map[roleRoute]int
	zoneBlockCounts map[string]int
	// checksum covers every message sent; equal seeds must give equal values.
	checksum uint32
	// recordMessage may be nil.
	recordMessage func(sentMessage)
}

func (n *network) isBlocked(from, to *process) bool {
	return n.blockCounts[route{from.address, to.address}] > 0 ||
		from.zone != to.zone && n.zoneBlockCounts[from.zone]+n.zoneBlockCounts[to.zone] > 0 ||
		n.roleBlockCounts[roleRoute{from.address, to.role, true}] > 0 || n.roleBlockCounts[roleRoute{to.address, from.role, false}] > 0
}

func (n *network) isConnected(a, b *process) bool { return !n.isBlocked(a, b) && !n.isBlocked(b, a) }

// Send implements protocol.Sender. Messages pass through the real codec. Without
// a processor each has its own delay, so they overtake each other.
func (p *process) Send(to protocol.Address, message protocol.Message) bool {
	s, network := p.simulation, &p.simulation.network
	encoded := protocol.AppendMessage(nil, s.falsifyEnd(message))
	network.checksum = crc32.Update(network.checksum, crc32.IEEETable, encoded)
	s.observer.observeMessage(p, message)
	target := s.processes[to]
	if target == nil || target.machine == nil {
		p.reportDisconnect(to)
		return true
	}
	if !p.hasRoute(target) || s.drawChance(network.lossRate) {
		return true
	}
	historyID := p.views.Get().HistoryID
	if network.recordMessage != nil {
		network.recordMessage(sentMessage{s.now, p.address, to, historyID, encoded})
	}
	deliver := func() { target.receive(p, historyID, encoded) }
	if p.processor != nil {
		return p.processor.sendFrame(target, newFrame(message, encoded, deliver))
	}
	for isCopied := true; isCopied; isCopied = s.drawChance(network.duplicationRate) {
		// A late message may reach a later boot of its target.
		s.schedule(s.drawMessageDelay(), func() { target.execute(deliver) })
	}
	return true
}

func (s *simulation) drawMessageDelay() time.Duration {
	if !s.drawChance(s.network.lateRate) {
		return s.network.addedDelay + s.drawDuration(minMessageDelay, maxMessageDelay)
	}
	delay := s.drawDuration(maxMessageDelay, maxLateDelay)
	s.disturbedUntil = max(s.disturbedUntil, s.now+delay)
	return delay
}

// refusingSender models a full send queue on a degraded network, for the messages whose senders keep a cursor.
type refusingSender struct{ process *process }

func (r refusingSender) Send(to protocol.Address, message protocol.Message) bool {
	switch s := r.process.simulation; message.(type) {
	case *protocol.Feed, *protocol.Outcomes:
		if s.drawChance(s.network.lossRate) {
			return false
		}
	}
	return r.process.Send(to, message)
}

func (p *process) receive(from *process, historyID string, encoded []byte) {
	message, err := protocol.DecodeMessage(encoded)
	if err != nil {
		p.simulation.fail("%s sent a message that does not decode: %v", from.name, err)
		return
	}
	if !node.IsAdmissible(message, historyID, p.views.Get().HistoryID) {
		return
	}
	if p.simulation.trace != nil {
		p.simulation.log("%s -> %s %T%+v", from.name, p.name, message, message)
	}
	p.handleMessage(from, message)
}

// reportDisconnect models a refused dial, at about the transport's retry rate.
// It is often omitted: a machine that lost power refuses nothing.
func (p *process) reportDisconnect(peer protocol.Address) {
	if p.simulation.drawChance(p.simulation.scenario.disconnectRate) {
		p.scheduleLocal(p.simulation.drawDuration(maxMessageDelay, 200*time.Millisecond), func() {
			p.relay.HandleDisconnect(peer)
			p.machine.HandleDisconnect(p.getClock(), peer)
		})
	}
}
