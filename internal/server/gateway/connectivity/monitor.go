package connectivity

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/server/node"
)

const (
	reportPath    = "/internal/connectivity"
	probeInterval = 200 * time.Millisecond
	probeTimeout  = 500 * time.Millisecond
	// maxProbedGroups bounds the shards or indexers that one probe tries after a failure.
	maxProbedGroups = 8
)

// Monitor probes the dependencies of one gateway. It is safe for concurrent use.
type Monitor struct {
	environment *node.Environment
	relay       *transport.Relay
	routes      [requestKindCount]atomic.Pointer[route]
	// drainingRoutes were replaced, but may still relay requests. Only updateRoutes uses them.
	drainingRoutes []*route
	slotRelays     atomic.Pointer[slotRelays]

	mutex       sync.Mutex
	streaks     [dependencyCount]probeStreak
	missedSlots cluster.SlotSet
}

// NewMonitor returns a Monitor whose dependencies are all unsettled until Run has probed them.
func NewMonitor(environment *node.Environment) *Monitor {
	m := &Monitor{environment: environment}
	for kind := range m.routes {
		m.routes[kind].Store(newRoute(0))
	}
	return m
}

// RegisterRoutes serves the report to the other gateways, and intercepts the requests that may be relayed.
func (m *Monitor) RegisterRoutes() {
	m.relay = m.environment.Dialer.NewRelay(m.environment.Logger)
	m.environment.Intercept = m.routeRequest
	m.environment.Handle("GET "+reportPath, auth.Node, func(writer http.ResponseWriter, _ *http.Request) error {
		return node.WriteJSON(writer, m.getReport())
	})
	m.environment.Handle("GET "+missedSlotsPath, auth.Node, func(writer http.ResponseWriter, _ *http.Request) error {
		return node.WriteJSON(writer, m.getMissedSlots())
	})
}

// Run probes until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	sequencers := control.NewClient(m.environment.Dialer)
	probes := [dependencyCount]func(context.Context) bool{
		logServers: m.newGroupProbe(cluster.Quorum, func(view *cluster.View) (groups [][]cluster.NodeID) {
			for _, shard := range view.Shards {
				groups = append(groups, shard.Members[:])
			}
			return groups
		}),
		indexers: m.newGroupProbe(1, func(view *cluster.View) [][]cluster.NodeID {
			return slices.Collect(slices.Chunk(view.ListActiveNodes(cluster.Indexer), 1))
		}),
		sequencerLeader: func(ctx context.Context) bool { return sequencers.FetchCommittedView(ctx) == nil },
		everyGroup:      m.newEveryGroupProbe(),
	}
	var group sync.WaitGroup
	defer group.Wait()
	for dependency, probe := range probes {
		runProbes := node.RunPeriodically
		if dependency == sequencerLeader {
			runProbes = m.environment.RunAtControlStride
		}
		group.Go(func() { runProbes(ctx, probeInterval, func() { m.runProbe(ctx, dependency, probe) }) })
	}
	group.Go(func() { node.RunPeriodically(ctx, probeInterval, func() { m.updateSlotRelays(ctx) }) })
	node.RunPeriodically(ctx, probeInterval, func() { m.updateRoutes(ctx) })
}

func (m *Monitor) runProbe(ctx context.Context, dependency int, probe func(context.Context) bool) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	// Cancelling at once would close the connection of a request that the result did not wait for.
	time.AfterFunc(probeTimeout, cancel)
	hasSucceeded := probe(ctx)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.streaks[dependency].addResult(time.Now(), hasSucceeded)
}

// newGroupProbe returns a probe that succeeds if quorum nodes of any group respond. It keeps to one group while that succeeds.
func (m *Monitor) newGroupProbe(quorum int, listGroups func(*cluster.View) [][]cluster.NodeID) func(context.Context) bool {
	var lastReached []cluster.NodeID
	return func(ctx context.Context) bool {
		groups := [][]cluster.NodeID{lastReached}
		if lastReached == nil {
			groups = listGroups(m.environment.Views.Get())
			rand.Shuffle(len(groups), func(i, j int) { groups[i], groups[j] = groups[j], groups[i] })
		}
		lastReached = m.findReachableGroup(ctx, groups[:min(len(groups), maxProbedGroups)], quorum)
		return lastReached != nil
	}
}

// newEveryGroupProbe returns a probe of one batch of the groups of indexers, or of all groups after a failure. It sets missedSlots.
// All batches take less than settleTime, so every gateway notices a group that is down before any counts it as unreachable.
func (m *Monitor) newEveryGroupProbe() func(context.Context) bool {
	const batchCount = 3
	batchIndex := 0
	return func(ctx context.Context) bool {
		groups, probesAll := m.environment.Views.Get().Groups, !m.getMissedSlots().IsEmpty()
		isMissed := make([]bool, len(groups))
		var probes sync.WaitGroup
		for index := range groups {
			if group := &groups[index]; !group.Slots.IsEmpty() && (probesAll || index%batchCount == batchIndex) {
				probes.Go(func() { isMissed[index] = m.findReachableGroup(ctx, [][]cluster.NodeID{group.Members}, 1) == nil })
			}
		}
		probes.Wait()
		batchIndex = (batchIndex + 1) % batchCount
		var missed cluster.SlotSet
		for index := range groups {
			if isMissed[index] {
				missed = missed.Union(groups[index].Slots)
			}
		}
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.missedSlots = missed
		return missed.IsEmpty()
	}
}

func (m *Monitor) findReachableGroup(ctx context.Context, groups [][]cluster.NodeID, quorum int) []cluster.NodeID {
	request := transport.Request{Method: http.MethodHead, Path: "/healthz"}
	groupIndexes := make(chan int, len(groups)*cluster.ReplicaCount)
	var requests sync.WaitGroup
	for groupIndex, members := range groups {
		for _, member := range members {
			requests.Go(func() {
				if response, err := m.environment.Dialer.Do(ctx, member, request); err == nil {
					response.Body.Close()
					groupIndexes <- groupIndex
				}
			})
		}
	}
	go func() {
		requests.Wait()
		close(groupIndexes)
	}()
	responseCounts := make([]int, len(groups))
	for groupIndex := range groupIndexes {
		if responseCounts[groupIndex]++; responseCounts[groupIndex] == quorum {
			return groups[groupIndex]
		}
	}
	return nil
}

func (m *Monitor) getReport() (current report) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for dependency := range current {
		current[dependency] = m.streaks[dependency].getReachability()
	}
	return current
}

func fetchFromPeer[T any](ctx context.Context, m *Monitor, gateway cluster.NodeID, path string) (fetched T, err error) {
	response, err := m.environment.Dialer.Do(ctx, gateway, transport.Request{Method: http.MethodGet, Path: path})
	if err != nil {
		return fetched, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil {
		err = json.Unmarshal(body, &fetched)
	}
	return fetched, err
}

// EncodeReport implements coordinator.Connectivity.
func (m *Monitor) EncodeReport() (encoded []byte) {
	for _, state := range m.getReport() {
		encoded = append(encoded, byte(state))
	}
	return encoded
}

// IsBetterThan implements coordinator.Connectivity. A takeover needs the leader, so without that the owner must keep its logs.
func (m *Monitor) IsBetterThan(encoded []byte) bool {
	var peerReport report
	for dependency := range min(len(encoded), dependencyCount) {
		peerReport[dependency] = reachability(encoded[dependency])
	}
	own := m.getReport()
	return own[sequencerLeader] == reachable && own.isBetterThan(peerReport, saveRequest)
}

// GetHealth names the unreachable dependencies. Without log servers a gateway can neither save nor read content, so it is not ready.
func (m *Monitor) GetHealth() cluster.Health {
	current := m.getReport()
	var targetID cluster.NodeID
	for kind := range m.routes {
		targetID = cmp.Or(targetID, m.routes[kind].Load().gateway)
	}
	if targetID == 0 || current[indexers] == unreachable {
		current[everyGroup] = unsettled // the status reports a group that is down for all gateways
	}
	var names []string
	for dependency, state := range current {
		if state == unreachable {
			names = append(names, dependencyNames[dependency])
		}
	}
	if len(names) == 0 {
		return cluster.Health{Ready: true}
	}
	health := cluster.Health{Ready: current[logServers] != unreachable, Detail: "it cannot reach " + strings.Join(names, " or ")}
	if target, found := m.environment.Views.Get().FindNode(targetID); found {
		health.Detail += "; it relays its requests to " + target.Name
	}
	return health
}
