package ordering

import (
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/round"
	"github.com/civet-labs/cutlog/internal/platform/backoff"
	"github.com/civet-labs/cutlog/internal/protocol"
)

const (
	maxRangesPerFetch      = 512
	defaultHeadersPerFetch = 2048
	maxFetchesPerShard     = 3
	maxFetches             = 48
	// urgentRunCount is how many runs are fetched ahead once the header budget is used up.
	urgentRunCount = 256
)

// fetchState is a segment's part of the fetcher.
type fetchState struct {
	isQueued, isFetching bool
	// The headers through awaited are overdue at fetchAt.
	awaited uint64
	fetchAt time.Duration
	// failureCount counts consecutive fetches that brought nothing.
	failureCount int
	// failingSince is when the first of them was sent.
	failingSince time.Duration
}

type fetch struct {
	nonce           uint64
	shard           *shardFetcher
	node            cluster.NodeID
	sentAt, timeout time.Duration
	segments        []*segment
}

type shardFetcher struct {
	id cluster.ShardID
	// queue lists the segments that may lack headers, in the order of first need.
	queue         []*segment
	inFlightCount int
	nextMember    int
	// timeout doubles with responses that come after it, and halves
	// with early ones, so that hedging does not multiply the load on slow disks.
	timeout     time.Duration
	lastFetchAt time.Duration
	// suspectedUntil is indexed like View.ListShardServers.
	suspectedUntil [cluster.ReplicaCount + cluster.MaxShardDrainCount]time.Duration
}

// fetcher requests missing headers from the log servers. A segment is in at
// most one fetch at a time, which asks for the start of all that it lacks.
type fetcher struct {
	nonce    uint64
	inFlight []fetch
	shards   map[cluster.ShardID]*shardFetcher
	// waiting lists the shards with a non-empty queue.
	waiting []*shardFetcher
	// nextScan is the earliest time at which a scan of the queues can find work.
	nextScan time.Duration
	// budgetUsedUntil advances by round.MinInterval with each fetch, which allows 1,000 a second after a burst of maxFetches.
	budgetUsedUntil time.Duration
}

func (f *fetcher) hasCapacity(now time.Duration) bool {
	return len(f.inFlight) < maxFetches && f.budgetUsedUntil < now+maxFetches*round.MinInterval
}

func (f *fetcher) isBusy() bool { return len(f.inFlight) > 0 || len(f.waiting) > 0 }

func (f *fetcher) getShard(id cluster.ShardID) *shardFetcher {
	if f.shards == nil {
		f.shards = map[cluster.ShardID]*shardFetcher{}
	}
	if f.shards[id] == nil {
		f.shards[id] = &shardFetcher{id: id, timeout: round.HedgeDelay}
	}
	return f.shards[id]
}

func (f *fetcher) enqueue(state *segment, fetchAt time.Duration) {
	if !state.isQueued || state.held >= state.awaited {
		state.awaited, state.fetchAt = max(state.cut, state.durable), fetchAt
	}
	if state.isQueued || state.isFetching {
		return
	}
	shard := f.getShard(state.shard)
	if len(shard.queue) == 0 {
		f.waiting = append(f.waiting, shard)
	}
	shard.queue = append(shard.queue, state)
	state.isQueued = true
	f.nextScan = min(f.nextScan, fetchAt)
}

// sendFetches starts the fetches that are due, as far as the limits allow.
func (m *Machine) sendFetches(now time.Duration) {
	f := &m.fetcher
	if now < f.nextScan || len(f.waiting) == 0 {
		return
	}
	f.nextScan = now + min(m.getHeaderTimeout(), BusyTickInterval)
	if m.segments.headerBytes >= m.config.HeaderBudgetBytes {
		m.fetchUrgentRuns(now)
		return
	}
	for _, shard := range f.waiting {
		for shard.inFlightCount < maxFetchesPerShard && f.hasCapacity(now) {
			if !m.fetchFromQueue(now, shard) {
				break
			}
		}
	}
	f.waiting = slices.DeleteFunc(f.waiting, func(shard *shardFetcher) bool { return len(shard.queue) == 0 })
	if !f.hasCapacity(now) && len(f.waiting) > 1 {
		// The global limit must not always favour the same shards.
		first := m.config.Random.IntN(len(f.waiting))
		f.waiting = slices.Concat(f.waiting[first:], f.waiting[:first])
	}
}

// fetchBuilder collects the ranges of one fetch.
type fetchBuilder struct {
	ranges                   []protocol.SegmentRange
	segments                 []*segment
	headerCount, headerLimit uint64
}

func (b *fetchBuilder) isFull() bool {
	return len(b.ranges) >= maxRangesPerFetch || b.headerCount >= b.headerLimit
}

// add anchors the cut records at the cut. The durable tail may lie past the segment's end, where no replica need hold it.
func (b *fetchBuilder) add(state *segment, last uint64) {
	last = min(last, state.held+b.headerLimit-b.headerCount)
	first := state.held + 1
	for _, anchor := range [...]protocol.Prefix{{Last: state.cut, Hash: state.cutHash}, {Last: state.durable, Hash: state.durableHash}} {
		if rangeLast := min(last, anchor.Last); first <= rangeLast {
			b.ranges = append(b.ranges, protocol.SegmentRange{Segment: state.id, First: first, Last: rangeLast, Anchor: anchor})
			first = rangeLast + 1
		}
	}
	b.segments, b.headerCount = append(b.segments, state), b.headerCount+last-state.held
	state.isFetching = true
}

// fetchFromQueue sends one fetch for the first due segments of a shard, and reports whether there were any.
func (m *Machine) fetchFromQueue(now time.Duration, shard *shardFetcher) bool {
	builder := fetchBuilder{headerLimit: m.config.HeadersPerFetch}
	fetchesUncut := !m.isFarBehind(now) && m.segments.headerBytes < m.getUncutBudget()
	delay := m.computeFetchDelay(now, shard.id)
	shard.queue = slices.DeleteFunc(shard.queue, func(state *segment) bool {
		if builder.isFull() {
			return false
		}
		last := state.cut
		if fetchesUncut && m.segments.isCuttable(state) {
			last = max(last, state.durable)
		}
		// A segment that only lacks uncut headers which are not to be fetched leaves the
		// queue, or each scan would visit them all. A cut or a repeated tail returns it.
		if state.lacksHeaders() && !state.isFetching && (fetchesUncut || last > state.held) {
			isOnTheWay := state.primaryDurable <= state.held && now < state.fetchAt+delay
			if now < state.fetchAt || isOnTheWay || last <= state.held {
				return false
			}
			builder.add(state, last)
		}
		state.isQueued = false
		return true
	})
	m.sendFetch(now, shard, &builder)
	return len(builder.ranges) > 0
}

// fetchUrgentRuns fetches, beyond the budget, only what the next positions need.
// At twice the budget that is the next run alone, so memory stays bounded.
func (m *Machine) fetchUrgentRuns(now time.Duration) {
	if !m.cuts.isBlocked() {
		return
	}
	runs := m.cuts.runs[:min(len(m.cuts.runs), urgentRunCount)]
	if m.segments.headerBytes >= 2*m.config.HeaderBudgetBytes {
		runs = runs[:1]
	}
	for index := range runs {
		shard := m.fetcher.getShard(runs[index].segment.shard)
		if shard.inFlightCount > 0 || !m.fetcher.hasCapacity(now) {
			continue
		}
		builder := fetchBuilder{headerLimit: m.config.HeadersPerFetch}
		for _, next := range runs[index:] {
			if state := next.segment; state.shard == shard.id && state.held < next.last && !state.isFetching && now >= state.fetchAt &&
				!builder.isFull() {
				builder.add(state, next.last)
			}
		}
		m.sendFetch(now, shard, &builder)
	}
}

func (m *Machine) sendFetch(now time.Duration, shard *shardFetcher, builder *fetchBuilder) {
	if len(builder.ranges) == 0 {
		return
	}
	f := &m.fetcher
	// A shard that the view lacks yields node 0, and the fetch times out.
	var node cluster.NodeID
	if servers := m.config.Views.Get().ListShardServers(shard.id); len(servers) > 0 {
		node = servers[shard.chooseServer(now, len(servers))]
	}
	if now-shard.lastFetchAt > round.Retention {
		shard.timeout = round.HedgeDelay
	}
	shard.lastFetchAt, f.budgetUsedUntil = now, max(f.budgetUsedUntil, now)+round.MinInterval
	// A full fetch gets three times as long as a small one.
	timeout := shard.timeout + 2*shard.timeout*time.Duration(builder.headerCount)/defaultHeadersPerFetch
	if first := builder.segments[0]; first.failureCount > 0 {
		timeout = max(timeout, backoff.ComputeDelay(now-first.failingSince, 0, round.Lease/2, nil))
	}
	f.nonce++
	f.inFlight = append(f.inFlight, fetch{f.nonce, shard, node, now, timeout, builder.segments})
	shard.inFlightCount++
	if node != 0 {
		m.config.Sender.Send(protocol.AddressOf(node), &protocol.FetchHeaders{Nonce: f.nonce, Ranges: builder.ranges})
	}
}

// chooseServer rotates among the members that are not suspected, or else
// returns the server, draining or not, that was suspected longest ago.
func (s *shardFetcher) chooseServer(now time.Duration, serverCount int) int {
	for range cluster.ReplicaCount {
		if s.nextMember = (s.nextMember + 1) % cluster.ReplicaCount; s.suspectedUntil[s.nextMember] <= now {
			return s.nextMember
		}
	}
	return slices.Index(s.suspectedUntil[:], slices.Min(s.suspectedUntil[:serverCount]))
}

// addFetchedHeaders extends the held headers only along their chain of hashes, so the hash at the end of a run verifies all of them.
func (m *Machine) addFetchedHeaders(state *segment, fetched *protocol.HeaderRun) {
	previousHash := fetched.PreviousHash
	for offset, header := range fetched.Headers {
		sequence := fetched.First + uint64(offset)
		if sequence == state.held+1 && !previousHash.Matches(state.getHash(state.held)) {
			m.segments.dropHeaders(state)
			return
		}
		previousHash = fetched.Hashes[offset]
		m.segments.addHeader(state, sequence, header, previousHash)
	}
}

// handleHeaders also accepts the response to a fetch that has timed out.
func (m *Machine) handleHeaders(now time.Duration, from cluster.NodeID, message *protocol.Headers) {
	for index := range message.Runs {
		headerRun := &message.Runs[index]
		state := m.segments.byID[headerRun.Segment]
		if state == nil || headerRun.First > state.held+1 || len(headerRun.Headers) == 0 {
			continue
		}
		m.addFetchedHeaders(state, headerRun)
		state.failureCount = 0
		m.observeProgress(now, state)
	}
	f := &m.fetcher
	index := slices.IndexFunc(f.inFlight, func(sent fetch) bool { return sent.nonce == message.Nonce && sent.node == from })
	if index < 0 {
		if shard, found := m.config.Views.Get().FindShardOf(from); found {
			late := f.getShard(shard.ID)
			late.timeout = min(2*late.timeout, round.Lease/2)
		}
		return
	}
	sent := f.inFlight[index]
	if now-sent.sentAt < sent.timeout/4 {
		sent.shard.timeout = max(sent.shard.timeout/2, round.HedgeDelay)
	}
	m.finishFetch(now, sent, message.GetPayloadSize() > 0)
	f.inFlight = slices.Delete(f.inFlight, index, index+1)
}

// finishFetch queues again what a fetch did not bring. A response may be cut
// short by its byte limit, so only an empty or missing one counts as a failure.
func (m *Machine) finishFetch(now time.Duration, sent fetch, hasSucceeded bool) {
	sent.shard.inFlightCount--
	servers := m.config.Views.Get().ListShardServers(sent.shard.id)
	if index := slices.Index(servers, sent.node); !hasSucceeded && index >= 0 {
		sent.shard.suspectedUntil[index] = now + round.Lease
	}
	for _, state := range sent.segments {
		state.isFetching, state.fetchAt = false, now
		if !state.lacksHeaders() {
			state.failureCount = 0
			continue
		}
		if !hasSucceeded {
			if state.failureCount++; state.failureCount == 1 {
				state.failingSince = sent.sentAt
			} else if state.failureCount%cluster.ReplicaCount == 0 { // every member has been tried
				state.fetchAt += backoff.ComputeDelay(now-state.failingSince, BusyTickInterval, round.RenewInterval, nil)
			}
		}
		m.fetcher.enqueue(state, state.fetchAt)
	}
	m.fetcher.nextScan = now
}

func (m *Machine) tickFetches(now time.Duration) {
	m.fetcher.inFlight = slices.DeleteFunc(m.fetcher.inFlight, func(sent fetch) bool {
		hasExpired := now-sent.sentAt >= sent.timeout
		if hasExpired {
			m.finishFetch(now, sent, false)
		}
		return hasExpired
	})
	m.sendFetches(now)
}
