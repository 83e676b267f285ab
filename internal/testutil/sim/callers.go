package sim

import (
	"fmt"

	"github.com/civet-labs/cutlog/internal/access/save/coordinator"
	"github.com/civet-labs/cutlog/internal/access/writer"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

const maxCallerRequests = 6

// callerScenario holds a seed's settings for callers.
type callerScenario struct {
	httpCount, goCount, agentCount int
	// switchRate is the chance that an HTTP caller moves to another gateway without a failure.
	switchRate float64
	// delayRate is the chance that a forwarded save or a log's description arrives late.
	delayRate float64
	// Small values force evictions and Overloaded.
	maxCachedAgents int
	logWindow       writer.Window
	// hasProxy adds a local proxy to the gateways of the HTTP callers.
	hasProxy bool
}

// addCallers gives half of the scenarios callers, several gateways, and faults that aim at those.
func (drawn *scenario) addCallers(s *simulation) {
	if s.drawChance(0.5) {
		return
	}
	drawn.callers = callerScenario{
		httpCount: 1 + s.random.IntN(3), goCount: s.random.IntN(3), agentCount: 1 + s.random.IntN(3),
		switchRate: drawElement(s, []float64{0, 0.1, 1}), delayRate: drawElement(s, []float64{0, 0.3}),
		maxCachedAgents: drawElement(s, []int{0, 0, 1}), logWindow: writer.DefaultLogWindow,
	}
	if s.drawChance(0.3) {
		drawn.callers.logWindow.UnpublishedRecords = 1 + s.random.IntN(2)
	}
	drawn.counts.Gateways = 2 + s.random.IntN(2)
	drawn.faults = append(drawn.faults, drawSubset(s, gatewayFaults)...)
	if drawn.callers.hasProxy = drawn.callers.goCount == 1; drawn.callers.hasProxy {
		drawn.faults = append(drawn.faults, proxyFaults...)
	}
}

// caller is a program that saves as one agent, over HTTP or through a Go client. Several use
// the same agent, so they fence each other, and they often draw equal changes for one sequence.
type caller struct {
	simulation *simulation
	agent      string
	// client is the process of a Go caller. It is nil for an HTTP caller, which uses the gateway at gatewayIndex.
	client       *process
	gatewayIndex int

	// epoch is 0 while the caller needs an open.
	epoch, nextSequence uint64
	writer              *coordinator.Writer
	isOpening           bool
	// requestCount is the number of requests without a definite response.
	requestCount int
	lastRequest  *request
}

func (s *simulation) startCallers() {
	settings := s.scenario.callers
	if settings.hasProxy {
		s.proxy = s.addProcess("proxy", proxyAddress, clientRole, newCoordinator)
		s.proxy.start()
	}
	for index := range settings.httpCount + settings.goCount {
		c := &caller{simulation: s, agent: fmt.Sprint("caller-", index%settings.agentCount), gatewayIndex: index}
		if index >= settings.httpCount {
			address := protocol.FirstClientAddress + protocol.Address(len(s.clients))
			c.client = s.addProcess(fmt.Sprint("client-", len(s.clients)), address, clientRole, newCoordinator)
			s.clients = append(s.clients, c.client)
			c.client.start()
		}
		s.callers = append(s.callers, c)
		c.runWorkload()
	}
}

func (c *caller) runWorkload() {
	s := c.simulation
	if s.isHealed {
		return
	}
	s.schedule(s.drawDuration(s.scenario.saveGap/20, s.scenario.saveGap), c.runWorkload)
	if c.requestCount >= maxCallerRequests || c.client != nil && !c.client.isResponsive() {
		return
	}
	switch {
	case s.drawChance(0.25):
		c.queryReceipt()
	case !c.isOpening && (s.drawChance(s.scenario.reopenRate) || c.epoch == 0 && s.drawChance(0.3)):
		c.openAgent()
	case c.epoch == 0:
	case c.client != nil && s.drawChance(s.scenario.reopenRate/4):
		c.sendRequest(coordinator.Call{Kind: coordinator.Release, Writer: c.writer}, nil, func(*request) {})
	case c.client != nil && s.drawChance(0.6):
		c.saveChange(0, c.writer.Log.GetNextSequence())
	case s.drawChance(0.2): // an old sequence, or a gap
		c.saveAt(c.drawSequenceNear(c.nextSequence))
	default:
		for range drawElement(s, []int{1, 1, 3}) {
			c.saveNext()
		}
	}
}

func (c *caller) drawSequenceNear(sequence uint64) uint64 {
	return max(sequence+c.simulation.random.Uint64N(5), 3) - 2
}

// sendRequest calls onResponse with the first definite response. An HTTP caller retries on a random gateway until then.
func (c *caller) sendRequest(call coordinator.Call, attached *save, onResponse func(*request)) {
	c.sendAttempt(call, attached, onResponse, nil)
}

func (c *caller) sendAttempt(call coordinator.Call, attached *save, onResponse func(*request), previous *request) {
	s := c.simulation
	call.Agent = c.agent
	r := s.newRequest(call, func(r *request) {
		if c.requestCount--; r.getCode() != apierror.Unavailable {
			onResponse(r)
			return
		}
		c.gatewayIndex = s.random.IntN(1 << 16)
		c.sendAttempt(call, attached, onResponse, r)
	})
	r.previous = previous
	if c.requestCount++; attached != nil {
		r.attachSave(attached)
	}
	if c.lastRequest = r; c.client != nil {
		c.client.execute(func() { r.startCall(c.client) })
		return
	}
	if s.drawChance(s.scenario.callers.switchRate) {
		c.gatewayIndex++
	}
	var gateways []*process
	for _, id := range s.newestView.ListNodes(cluster.Gateway) {
		gateways = append(gateways, s.getNode(id))
	}
	if s.proxy != nil {
		gateways = append(gateways, s.proxy)
	}
	getGateway := func() *process { return gateways[c.gatewayIndex%len(gateways)] }
	// No timeout bounds a caller that draws a failed gateway repeatedly. The supplied clients move to the next.
	if previous != nil && previous.gateway == s.failedNode && getGateway() == s.failedNode {
		c.gatewayIndex++
	}
	r.sendToGateway(getGateway())
}

func (c *caller) queryReceipt() {
	s := c.simulation
	sequence := c.drawSequenceNear(s.getAgentHistory(c.agent).durableSequence)
	call := coordinator.Call{Kind: coordinator.GetReceipt, Sequence: sequence, WaitsForOutcome: s.drawChance(0.3)}
	if s.drawChance(0.5) {
		call.Epoch = c.epoch - min(c.epoch, s.random.Uint64N(2))
	}
	c.sendRequest(call, nil, func(*request) {})
}

func (c *caller) openAgent() {
	s := c.simulation
	adoptEpoch := func(r *request) {
		if c.isOpening = false; r.err == nil {
			c.epoch, c.nextSequence, c.writer = r.call.Epoch, r.call.Sequence, r.call.Writer
		}
	}
	if c.isOpening = true; c.client != nil || s.drawChance(0.3) {
		c.sendRequest(coordinator.Call{Kind: coordinator.Open}, nil, adoptEpoch)
		return
	}
	c.sendRequest(coordinator.Call{Kind: coordinator.GetEpoch}, nil, func(r *request) {
		if s.drawChance(0.3) { // it joins another caller's epoch, which takes a Go client's log over
			c.isOpening, c.epoch, c.nextSequence = false, r.call.Epoch, r.durableSequence+1
		} else {
			c.sendRequest(coordinator.Call{Kind: coordinator.OpenAfter, Epoch: r.call.Epoch}, nil, adoptEpoch)
		}
	})
}

func (c *caller) saveNext() {
	c.nextSequence++
	c.saveAt(c.nextSequence - 1)
}

func (c *caller) saveAt(sequence uint64) {
	if c.client != nil {
		c.saveChange(coordinator.SaveAt, sequence)
	} else {
		c.saveChange(coordinator.Route, sequence)
	}
}

// saveChange takes kind 0 for a save at the writer's next sequence.
func (c *caller) saveChange(kind coordinator.Kind, sequence uint64) {
	s, history := c.simulation, c.simulation.getAgentHistory(c.agent)
	if len(history.proposals[sequence]) == 0 || s.drawChance(0.4) {
		drawn := s.drawSave(c.agent, sequence)
		s.observer.observeSubmission(drawn)
		history.proposals[sequence] = append(history.proposals[sequence], drawn)
	}
	call := coordinator.Call{Kind: kind, Epoch: c.epoch, Sequence: sequence, WaitsForOutcome: s.drawChance(0.6)}
	if c.client != nil {
		call.Writer, call.WaitsForOutcome = c.writer, true
	}
	c.sendRequest(call, drawElement(s, history.proposals[sequence]), func(r *request) {
		switch code := r.getCode(); {
		case r.epoch != c.epoch:
		case code == apierror.Fenced && s.drawChance(0.5):
			c.epoch = 0
		case code == apierror.SequenceGap:
			c.nextSequence = r.err.NextSequence
		case code == apierror.Fenced, code == apierror.Overloaded, code == apierror.AgentSuspended:
			c.nextSequence = min(c.nextSequence, sequence)
		default:
			c.nextSequence = max(c.nextSequence, sequence+1)
		}
	})
}

// saveAsEveryCaller starts a save of each caller that has an epoch.
func (s *simulation) saveAsEveryCaller() {
	for _, c := range s.callers {
		if c.epoch != 0 {
			c.saveNext()
		}
	}
}

// checkCallers requires a definite response to each request, and a position for each change that a response called durable.
func (s *simulation) checkCallers() error {
	for _, c := range s.callers {
		if c.requestCount > 0 && (c.client == nil || c.client.machine != nil) {
			return fmt.Errorf("a caller waits for %d responses; it last sent %s", c.requestCount, c.lastRequest)
		}
		if history := s.getAgentHistory(c.agent); history.durableSequence > uint64(len(history.published)) {
			return fmt.Errorf("sequence %d of %s was called durable, but is not published", history.durableSequence, c.agent)
		}
	}
	return nil
}
