package coordinator

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/civet-labs/cutlog/internal/access/writer"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

const defaultMaxCachedAgents = 100_000

var errNotOwner = apierror.New(apierror.Unavailable, "this gateway does not have the writer")

// gatewayState holds the tables with which a gateway routes saves.
type gatewayState struct {
	maxCachedAgents int
	// recentWriters orders Machine.writers by use. trackWriter bounds it.
	recentWriters *simplelru.LRU[string, *Writer]
	// owners may be stale.
	owners *simplelru.LRU[string, protocol.LogOwner]
	// announced holds the durable sequences that Go clients have announced.
	announced *simplelru.LRU[string, uint64]
	// delayedForwards holds the nonces of the forwarded saves that had to wait.
	delayedForwards *simplelru.LRU[uint64, struct{}]
	// forwardedSaves holds, by nonce, the unfinished saves of other gateways.
	forwardedSaves map[uint64]*Call
	takeovers      map[string]*Call
}

func newCache[K comparable, V any](capacity int) *simplelru.LRU[K, V] {
	cache, _ := simplelru.NewLRU[K, V](capacity, nil) // fails only for a capacity below 1
	return cache
}

func newGatewayState(maxCachedAgents int) gatewayState {
	capacity := cmp.Or(maxCachedAgents, defaultMaxCachedAgents)
	return gatewayState{
		maxCachedAgents: capacity, recentWriters: newCache[string, *Writer](math.MaxInt),
		owners: newCache[string, protocol.LogOwner](capacity), announced: newCache[string, uint64](capacity),
		delayedForwards: newCache[uint64, struct{}](maxDelayedForwards), takeovers: map[string]*Call{}, forwardedSaves: map[uint64]*Call{},
	}
}

// trackWriter makes room for a gateway's new writer. An evicted one releases its log, and the agent's next save takes the log over again.
// A writer with blocked saves stays, beyond maxCachedAgents: they would take the log over at once, evict another, and restart their wait.
func (m *Machine) trackWriter(now time.Duration, w *Writer) {
	if m.config.Gateway == 0 && !m.config.IsProxy {
		return
	}
	agent := w.Log.GetAgent()
	m.recentWriters.Add(agent, w)
	for range m.recentWriters.Len() - m.maxCachedAgents {
		if oldestAgent, oldest, _ := m.recentWriters.RemoveOldest(); len(oldest.blocked) > 0 {
			m.recentWriters.Add(oldestAgent, oldest)
		} else {
			oldest.Log.Release(now)
		}
	}
	m.owners.Remove(agent)
}

// route finds or becomes the log's writer. Every attempt names the same sequence, so repeating one, on whichever gateway, is safe.
func (c *Call) route(now time.Duration) {
	m := c.machine
	if !m.config.IsProxy {
		m.monitorPeers(now)
	}
	w, isLocal := m.recentWriters.Get(c.Agent)
	if isLocal && w.Log.IsWritable() && w.Log.GetEpoch() == c.Epoch && (c.Kind == Route || w.Log.GetGeneration() == c.generation) {
		c.submit(now, w)
		return
	}
	owner, _ := m.owners.Get(c.Agent)
	switch running := m.takeovers[c.Agent]; {
	case c.Kind == forwardedSave && running != nil:
		c.follow(running)
	case c.Kind == forwardedSave: // a save makes at most one hop
		c.finish(errNotOwner)
	case m.stopCause != nil:
		c.finish(apierror.New(apierror.Unavailable, "the gateway is stopping"))
	case owner.Epoch != c.Epoch:
		c.startOwnerLookup(now)
	case !m.config.IsProxy && owner.Gateway != 0 && owner.Gateway != m.config.Gateway && !m.getPeer(owner.Gateway).hasFailed(now):
		c.forwardSave(now, owner)
	default:
		c.takeOver(now, owner)
	}
}

// takeOver waits for the agent's takeover, and starts it if necessary. That fails if owner is stale. It outlives
// the save, because abandoning it could leave the log without a writer.
func (c *Call) takeOver(now time.Duration, owner protocol.LogOwner) {
	m := c.machine
	m.owners.Remove(c.Agent)
	if m.takeovers[c.Agent] == nil {
		m.takeovers[c.Agent] = &Call{
			Kind: takeover, Agent: c.Agent, Epoch: owner.Epoch, Timeout: takeoverTimeout, generation: owner.Generation,
		}
		m.Start(now, m.takeovers[c.Agent])
	}
	c.follow(m.takeovers[c.Agent])
	c.setTimer(now + takeoverWait)
}

// takeoverProgress is the condition of a takeover. One that is late tells the other gateways, because the
// former writer may be running and idle, and only it can close its segment while that shard is down.
type takeoverProgress struct{ writerProgress }

func (p takeoverProgress) handleTimeout(now time.Duration) {
	c := p.call
	if isAcquired := p.writer.Log.GetGeneration() > c.generation; isAcquired {
		hint := p.writer.newHint(0)
		for _, gateway := range c.machine.listOtherGateways() {
			c.machine.send(gateway, hint)
		}
	}
	c.setTimer(now + writer.MaxRetryInterval)
}

func (w *Writer) newHint(nonce uint64) *protocol.WriterHint {
	owner := protocol.LogOwner{Gateway: w.machine.config.Gateway, Epoch: w.Log.GetEpoch(), Generation: w.Log.GetGeneration()}
	return &protocol.WriterHint{Nonce: nonce, Agent: w.Log.GetAgent(), Owner: owner}
}

func (m *Machine) endTakeover(event *Event) {
	delete(m.takeovers, event.Call.Agent)
	if event.Err == nil {
		m.statistics.TakeoverCount++
	}
}

func (m *Machine) cacheOwner(agent string, owner protocol.LogOwner) {
	if cached, _ := m.owners.Peek(agent); cached.Generation <= owner.Generation {
		m.owners.Add(agent, owner)
	}
}

func (m *Machine) handleWriterHint(now time.Duration, hint *protocol.WriterHint) {
	m.cacheOwner(hint.Agent, hint.Owner)
	if w := m.writers[hint.Agent]; w != nil {
		w.Log.ObserveOwner(now, hint.Owner.Epoch, hint.Owner.Generation, true)
	}
	if l, found := findWait[*lookup](m, hint.Nonce); found && l.seeksOwner {
		if cached, _ := m.owners.Peek(l.Agent); cached.Epoch == l.Epoch {
			l.wake()
		}
	}
}

func (m *Machine) handleQueryChange(from protocol.Address, query *protocol.QueryChange) {
	if state, _ := m.findLocalChange(query.Agent, query.Sequence); state.Outcome.Status != 0 {
		state.Nonce = query.Nonce
		m.config.Sender.Send(from, state)
	}
	if w := m.writers[query.Agent]; w != nil && w.Log.IsWritable() {
		m.config.Sender.Send(from, w.newHint(query.Nonce))
	}
}

func (m *Machine) handleAnnouncement(announcement *protocol.AnnounceDurable) {
	if change.ValidateAgentName(announcement.Agent) == nil {
		previous, _ := m.announced.Peek(announcement.Agent)
		m.announced.Add(announcement.Agent, max(previous, announcement.Sequence))
	}
}

func (m *Machine) listOtherGateways() []cluster.NodeID {
	gateways := m.config.Views.Get().ListNodes(cluster.Gateway)
	return slices.DeleteFunc(gateways, func(node cluster.NodeID) bool { return node == m.config.Gateway })
}
