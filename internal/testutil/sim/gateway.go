package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/access/save/coordinator"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

var errStopped = errors.New("the gateway is stopping")

// coordinatorMachine is the production coordinator, in a gateway or in a Go client.
type coordinatorMachine struct {
	*coordinator.Machine
	process *process
}

// newCoordinator boots a gateway, or a proxy or a Go client, whose address is that of no node.
func newCoordinator(p *process) machine {
	s := p.simulation
	m := &coordinatorMachine{process: p}
	config := p.newWriterConfig()
	config.Gateway, config.LogWindow = p.address.GetNode(), s.scenario.callers.logWindow
	m.Machine = coordinator.New(coordinator.Config{
		Config: config, IsProxy: p == s.proxy, Connectivity: m, MaxCachedAgents: s.scenario.callers.maxCachedAgents,
	})
	return m
}

// Step delays or repeats the messages whose late arrival could overturn a response, far more often than the network does.
func (m *coordinatorMachine) Step(now time.Duration, from protocol.Address, message protocol.Message) {
	p, s := m.process, m.process.simulation
	switch message.(type) {
	case *protocol.ForwardSave, *protocol.QueryForward, *protocol.ProbeGateway, *protocol.WriterHint:
		if from == proxyAddress {
			s.fail("the proxy has sent %T, which needs a node's rights", message)
		}
	}
	var delay time.Duration
	switch message.(type) {
	case *protocol.ForwardSave: // the longer delay outlasts the sender's timeout
		delay = drawElement(s, []time.Duration{0, 4 * time.Second}) + s.drawDuration(20*time.Millisecond, 2*time.Second)
	case *protocol.LogDescription:
		delay = s.drawDuration(20*time.Millisecond, 300*time.Millisecond)
	}
	if delay > 0 && !s.isHealed && s.drawChance(s.scenario.callers.delayRate) {
		p.scheduleLocal(delay, func() { m.Machine.Step(p.getClock(), from, message) })
		if s.drawChance(0.7) {
			return
		}
	}
	m.Machine.Step(now, from, message)
}

func (m *coordinatorMachine) finishEvent(now time.Duration) time.Duration {
	for _, event := range m.TakeEvents(now, nil) {
		event.Call.Attachment.(*request).handleEvent(m.process, &event)
	}
	return m.GetDeadline()
}

func (*coordinatorMachine) GetHealth() cluster.Health { return cluster.Health{Ready: true} }

// EncodeReport models the connectivity monitor, without its delay.
// The byte of each role is 1 unless a partition hides a node of it.
func (m *coordinatorMachine) EncodeReport() []byte {
	s, report := m.process.simulation, []byte{1, 1, 1}
	for _, p := range s.nodes {
		index := slices.Index([]cluster.Role{cluster.LogServer, cluster.Indexer, cluster.Sequencer}, p.role)
		if index >= 0 && !s.network.isConnected(m.process, p) {
			report[index] = 0
		}
	}
	return report
}

func (m *coordinatorMachine) IsBetterThan(peerReport []byte) bool {
	return slices.Contains(peerReport, 0) && slices.Compare(m.EncodeReport(), peerReport) > 0
}

var gatewayFaults = []fault{
	func(s *simulation) func() { return crashProcesses(s.drawGateway()) },
	func(s *simulation) func() { return pause(s.drawGateway()) },
	func(s *simulation) func() { return partitionFromRoles(s.drawGateway()) },
	func(s *simulation) func() {
		return s.blockRoutes([]*process{s.drawGateway()}, s.listNodes(cluster.Gateway), false)
	},
	stopGateway, isolateGatewayWithLeader, degradeNetwork,
}

const proxyAddress = firstBrokenAddress - 1

var proxyFaults = []fault{
	func(s *simulation) func() { return crashProcesses(s.proxy) },
	func(s *simulation) func() { return pause(s.proxy) },
	func(s *simulation) func() { return partitionFromRoles(s.proxy) },
}

func (s *simulation) drawGateway() *process { return drawElement(s, s.listNodes(cluster.Gateway)) }

// isolateGatewayWithLeader lets one gateway query a leader that the others have replaced.
func isolateGatewayWithLeader(s *simulation) func() {
	isolated := []*process{s.drawGateway(), s.findLeader()}
	return s.blockRoutes(isolated, filterProcesses(s.listProcesses(), func(p *process) bool { return !slices.Contains(isolated, p) }), true)
}

// stopGateway is a graceful stop, which takes the steps of save.Saver.Close.
func stopGateway(s *simulation) func() {
	p := s.drawGateway()
	p.execute(func() {
		m := p.machine.(*coordinatorMachine)
		writers, _ := m.Stop(errStopped)
		for _, w := range writers {
			m.Start(p.getClock(), &s.newRequest(coordinator.Call{Kind: coordinator.Release, Writer: w}, nil).call)
		}
		p.scheduleLocal(s.drawDuration(time.Millisecond, time.Second), func() { m.Abandon(errStopped) })
	})
	return func() { crashProcesses(p)() }
}
