package ordering

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/round"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/aggregator/aggregation"
	"github.com/civet-labs/cutlog/internal/server/resolver/logtable"
)

const (
	defaultHeaderBudgetBytes = 128 << 20
	defaultWindowPositions   = 1 << 17
)

// Cursor is where a machine resumes.
type Cursor struct {
	// Position is the last position that the resolver has resolved.
	Position uint64
	// CutNumber is the cut that holds Position, or any earlier one, or 0.
	CutNumber uint64
	// Logs has the resolved changes: those through Position, and later those that the machine has handed out.
	Logs *logtable.Table
}

// Config holds the dependencies of a Machine.
type Config struct {
	Self   cluster.NodeID
	Sender protocol.Sender
	Views  *cluster.ViewHolder
	Random *rand.Rand
	Cursor Cursor
	// HeaderBudgetBytes bounds the headers in memory; 0 means 128 MiB. Responses to
	// fetches for cuts that are already committed may exceed it by a bounded amount.
	HeaderBudgetBytes int
	// WindowPositions bounds the cuts in memory; 0 means 131,072.
	WindowPositions uint64
	// HeadersPerFetch and TailsPerRequest bound one message; 0 means 2,048 and 8,192.
	HeadersPerFetch uint64
	TailsPerRequest int
	// Prepare, if set, starts work on a large header elsewhere, and returns a handle
	// for Change.Prepared. The header's cut is requested only after MarkPrepared,
	// so that other agents' changes do not queue behind that work. It must not block.
	Prepare func(segment protocol.SegmentID, sequence uint64, header []byte) any
}

// Change is one change with its position.
type Change struct {
	Position  uint64
	CutNumber uint64
	Log       protocol.LogID
	Segment   protocol.SegmentID
	Shard     cluster.ShardID
	Sequence  uint64
	// Agent is set at least if Sequence is 1.
	Agent string
	// Header is the encoded change.Header, as the writer sent it.
	Header []byte
	// RecordHash is the running hash of the segment at Sequence.
	RecordHash change.RunningHash
	// Prepared is the result of Config.Prepare, or nil.
	Prepared any
}

// Machine is the state machine. It is not safe for concurrent use.
type Machine struct {
	config     Config
	aggregator *aggregation.Aggregator
	segments   segmentTable
	cuts       cutQueue
	watcher    watcher
	requests   cutRequests
	fetcher    fetcher
	probes     map[protocol.Address]standbyProbe
	// lastReportAt has the aggregators that have sent any report.
	lastReportAt map[cluster.NodeID]time.Duration
	// aggregatedUntil has the shards of which an aggregator has recently reported a new tail.
	aggregatedUntil map[cluster.ShardID]time.Duration
	// primaryUntil has those of which the primary aggregator has recently sent a header.
	primaryUntil map[cluster.ShardID]time.Duration
	intervals    round.Cache
	nextSweep    time.Duration
	heldReports  []heldReport
	// pendingRetirement, unless nil, has overtaken one of its cuts. A repeated request replaces any other that does.
	pendingRetirement *protocol.RetiredSegments
}

// New returns a machine that resumes at config.Cursor.
func New(config Config) *Machine {
	config.HeaderBudgetBytes = cmp.Or(config.HeaderBudgetBytes, defaultHeaderBudgetBytes)
	config.WindowPositions = cmp.Or(config.WindowPositions, defaultWindowPositions)
	config.HeadersPerFetch = cmp.Or(config.HeadersPerFetch, defaultHeadersPerFetch)
	config.TailsPerRequest = cmp.Or(config.TailsPerRequest, defaultTailsPerRequest)
	return &Machine{
		config: config, aggregator: aggregation.New(), probes: map[protocol.Address]standbyProbe{},
		aggregatedUntil: map[cluster.ShardID]time.Duration{}, primaryUntil: map[cluster.ShardID]time.Duration{},
		lastReportAt: map[cluster.NodeID]time.Duration{},
		segments:     newSegmentTable(config.Prepare),
		cuts:         newCutQueue(config.Cursor),
		// Random nonces keep responses to an earlier process from matching.
		fetcher: fetcher{nonce: config.Random.Uint64()},
	}
}

// Step handles one message and sends what results from it.
func (m *Machine) Step(now time.Duration, from protocol.Address, message protocol.Message) {
	m.StepBatch(now, from, []protocol.Message{message})
}

// StepBatch handles messages from one sender, and sends at most one RequestCut for them all.
func (m *Machine) StepBatch(now time.Duration, from protocol.Address, messages []protocol.Message) {
	for _, message := range messages {
		switch message := message.(type) {
		case *protocol.ReportTails:
			m.aggregator.Add(from.GetNode(), m.filterBypass(now, message))
			m.watchLogServer(now, from, message)
		case *protocol.ReportDurable:
			m.lastReportAt[from.GetNode()] = now
			m.handleReport(now, from, message)
		case *protocol.Headers:
			m.handleHeaders(now, from.GetNode(), message)
		case *protocol.RetiredSegments:
			if message.LastNumber < m.cuts.nextNumber {
				m.segments.retireSegments(message.Segments)
			} else if m.pendingRetirement == nil {
				m.pendingRetirement = message
			}
		case *protocol.Cuts:
			m.requests.nextRequest = 0
			m.handleCuts(now, from.GetNode(), message)
			if retired := m.pendingRetirement; retired != nil && retired.LastNumber < m.cuts.nextNumber {
				m.pendingRetirement = nil
				m.segments.retireSegments(retired.Segments)
			}
		}
	}
	if report := m.aggregator.TakeReport(); report != nil {
		m.handleReport(now, 0, report)
	}
	m.sendRequestsIfDue(now)
	m.sendFetches(now)
	m.renewWatchesIfConsumed(now)
}

// Tick retransmits, hedges and evicts idle segments.
func (m *Machine) Tick(now time.Duration) {
	m.aggregator.Tick(now)
	m.tickWatches(now)
	m.repeatRequests(now)
	m.sendRequestsIfDue(now)
	m.refetchMismatchedRun(now)
	m.tickFetches(now)
	if now >= m.nextSweep {
		m.nextSweep = now + sweepInterval
		m.segments.evictIdleSegments(now)
		m.segments.evictIdleLogs(m.cuts.resolvedPosition)
		m.segments.detachHeaders()
	}
}

// MarkPrepared says that the work that Config.Prepare started has ended.
func (m *Machine) MarkPrepared(now time.Duration, segment protocol.SegmentID, sequence uint64) {
	if state := m.segments.byID[segment]; state != nil {
		state.unprepared = slices.DeleteFunc(state.unprepared, func(other uint64) bool { return other == sequence })
		m.observeProgress(now, state)
		m.sendUnsentRequests(now)
	}
}

// IsBusy reports whether something may have to be retransmitted soon.
func (m *Machine) IsBusy() bool {
	return len(m.requests.uncut) > 0 || m.fetcher.isBusy()
}

// Status describes a machine's progress.
type Status struct {
	// Position is the last position handed out; LatestPosition the highest that a sequencer has reported.
	Position, LatestPosition uint64
	// HasCaughtUp means that Position has reached one that a sequencer reported as its last.
	HasCaughtUp bool
	// IsBehind and IsFarBehind mean that a lag limit is exceeded.
	IsBehind, IsFarBehind bool
	// BlockedShard, if not 0, is the shard whose header the next position has needed for BlockedFor.
	BlockedShard cluster.ShardID
	BlockedFor   time.Duration
	// OldestUncutAge is how long the oldest tail has waited for its cut.
	OldestUncutAge time.Duration
	HeaderBytes    int
}

// GetStatus returns the machine's progress.
func (m *Machine) GetStatus(now time.Duration) Status {
	status := Status{
		Position: m.cuts.takenPosition, LatestPosition: max(m.watcher.latestPosition, m.cuts.receivedPosition),
		HeaderBytes: m.segments.headerBytes, OldestUncutAge: m.requests.oldestAge,
		HasCaughtUp: m.watcher.hasReport && m.cuts.takenPosition >= m.watcher.firstReportedPosition,
		IsBehind:    m.isBehind(now), IsFarBehind: m.isFarBehind(now),
	}
	if m.cuts.isBlocked() {
		status.BlockedShard, status.BlockedFor = m.cuts.runs[0].segment.shard, now-m.cuts.lastProgress
	}
	return status
}

// getUncutBudget leaves a quarter of the header budget to the headers of committed cuts.
func (m *Machine) getUncutBudget() int { return m.config.HeaderBudgetBytes / 4 * 3 }

// handleReport takes the report of an aggregator or, if from is 0, of m.aggregator.
func (m *Machine) handleReport(now time.Duration, from protocol.Address, message *protocol.ReportDurable) {
	if m.isFarBehind(now) {
		return
	}
	// Reports that bypassed the aggregators must not hide the silence of a primary that has a standby.
	isPrimary := from != 0 ||
		len(message.Segments) > 0 && m.getIntervals().FindStandbyAggregator(m.config.Views.Get(), message.Segments[0].Shard) == 0
	m.addReports(now, from, message.Segments, isPrimary)
	if len(message.StandbySegments) > 0 {
		m.addReports(now, from, message.StandbySegments, false)
		m.probePrimary(now, from, message.StandbySegments)
	}
}

func (m *Machine) addReports(now time.Duration, from protocol.Address, reports []protocol.SegmentReport, isPrimary bool) {
	for index := range reports {
		if rest := reports[index:]; index%prefetchLength == 0 {
			m.segments.prefetchSegments(len(rest), func(offset int) protocol.SegmentID { return rest[offset].Segment })
		}
		report := &reports[index]
		state := m.findReported(from, report, isPrimary)
		if state == nil || state.isRetired {
			continue
		}
		if isPrimary {
			if state.primaryDurable = max(state.primaryDurable, report.Durable); len(report.Headers) > 0 {
				m.primaryUntil[state.shard] = now + shardSilenceTimeout
			}
		}
		if report.Durable > state.durable {
			state.durable, state.durableHash = report.Durable, report.Hash
			if from != 0 {
				m.aggregatedUntil[state.shard] = now + bypassTimeout
			}
		}
		// A log server that reaches no sequencer repeats tails that are cut. They must not retain headers past the segment's end.
		if report.Durable > state.cut || len(report.Headers) > 0 {
			state.lastUsed = now
		}
		for offset, header := range report.Headers {
			// Part of the budget is reserved for headers that can be cut now, or
			// later ones could fill it while their predecessors cannot be fetched.
			sequence, budget := report.HeadersFirst+uint64(offset), m.getUncutBudget()
			if sequence != state.held+1 || !m.segments.isCuttable(state) {
				budget = m.config.HeaderBudgetBytes / 2
			}
			if m.segments.headerBytes < budget {
				m.segments.addHeader(state, sequence, header, report.Hashes[offset])
			}
		}
		m.observeProgress(now, state)
	}
}

// observeProgress schedules what a segment needs after its headers or tails have moved.
func (m *Machine) observeProgress(now time.Duration, state *segment) {
	m.requests.add(now, state)
	if state.lacksHeaders() {
		m.fetcher.enqueue(state, now+m.getHeaderTimeout())
	}
}
