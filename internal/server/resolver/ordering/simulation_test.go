package ordering

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/resolver/logtable"
)

// The fake cluster has sequencers 1 to 5, and shards 1 and 2 of log servers 11 to 16.
const (
	sequencerCount = 5
	logCount       = 6
	// segmentLength sequences make a segment, so backlogs span many segments.
	segmentLength      = 40
	headersPerResponse = 20

	primaryAggregator, standbyAggregator = 20, 21
)

type envelope struct {
	at      time.Duration
	peer    cluster.NodeID
	message protocol.Message
}

type fakeWatch struct{ next, through uint64 }

// simulation is a machine, with fakes of everything that it talks to.
type simulation struct {
	*testing.T
	random  *rand.Rand
	config  Config
	machine *Machine
	now     time.Duration
	// lossPercent and maxDelay apply to each message; isSilent nodes neither receive nor send.
	lossPercent int
	maxDelay    time.Duration
	fetchDelay  time.Duration
	isSilent    map[cluster.NodeID]bool
	// divergedServer returns other records than the published ones, whatever the anchor.
	divergedServer cluster.NodeID
	inbound        []envelope
	sent           []envelope

	leader cluster.NodeID
	term   uint64
	// requester is sent in Cuts. The machine becomes it by requesting a new tail, unless it is 0.
	requester     cluster.NodeID
	isCutLate     bool
	watches       [sequencerCount + 1]fakeWatch
	cuts          []protocol.Cut
	durable, cut  [logCount + 1]uint64
	expected      []Change
	taken         []Change
	isConsuming   bool
	isDiskHung    bool
	headerPadding int
}

func newSimulation(t *testing.T, seed uint64, config Config) *simulation {
	view := &cluster.View{
		Shards: []cluster.Shard{{ID: 1, Members: [3]cluster.NodeID{11, 12, 13}}, {ID: 2, Members: [3]cluster.NodeID{14, 15, 16}}},
	}
	for id := range cluster.NodeID(sequencerCount) {
		view.Nodes = append(view.Nodes, cluster.Node{ID: id + 1, Role: cluster.Sequencer})
	}
	sim := &simulation{
		T: t, random: rand.New(rand.NewPCG(seed, 0)), isSilent: map[cluster.NodeID]bool{}, leader: 1, term: 1, isConsuming: true,
	}
	config.Sender, config.Views, config.Random = sim, cluster.NewViewHolder(view), sim.random
	config.Cursor.Logs = new(logtable.Table)
	sim.config, sim.machine = config, New(config)
	return sim
}

func getSegment(log protocol.LogID, sequence uint64) protocol.SegmentID {
	return (sequence-1)/segmentLength*(logCount+1) + uint64(log)
}

func getFirst(segment protocol.SegmentID) uint64 { return segment/(logCount+1)*segmentLength + 1 }

func getLog(segment protocol.SegmentID) protocol.LogID { return uint32(segment % (logCount + 1)) }

func getShard(segment protocol.SegmentID) cluster.ShardID { return getLog(segment)%2 + 1 }

func getHash(segment protocol.SegmentID, sequence uint64) change.RunningHash {
	return change.RunningHash(sequence + 1 - getFirst(segment))
}

func (sim *simulation) makeHeader(log protocol.LogID, sequence uint64) []byte {
	return append(fmt.Appendf(nil, "%d/%d", log, sequence), bytes.Repeat([]byte{' '}, sim.headerPadding)...)
}

func (sim *simulation) isLost(peer cluster.NodeID) bool {
	return sim.isSilent[peer] || sim.random.IntN(100) < sim.lossPercent
}

func (sim *simulation) deliver(from cluster.NodeID, message protocol.Message) {
	sim.deliverAt(sim.now, from, message)
}

func (sim *simulation) deliverAt(earliest time.Duration, from cluster.NodeID, message protocol.Message) {
	if !sim.isLost(from) {
		sim.inbound = append(sim.inbound, envelope{earliest + time.Duration(sim.random.Int64N(int64(sim.maxDelay)+1)), from, message})
	}
}

// Send implements protocol.Sender.
func (sim *simulation) Send(to protocol.Address, message protocol.Message) bool {
	node := to.GetNode()
	if sim.sent = append(sim.sent, envelope{sim.now, node, message}); sim.isLost(node) {
		return true
	}
	switch message := message.(type) {
	case *protocol.WatchCuts:
		watch := &sim.watches[node]
		if watch.through = message.Through; message.Rewind || message.Next > watch.next {
			watch.next = message.Next
		}
		sim.sendCuts(node)
	case *protocol.RequestCut:
		if node == sim.leader && !sim.isCutLate {
			if sim.requester != 0 {
				sim.requester = sim.config.Self
			}
			sim.commitCut(message.Tails)
		}
	case *protocol.FetchHeaders:
		sim.respondToFetch(node, message)
	}
	return true
}

func (sim *simulation) respondToFetch(node cluster.NodeID, request *protocol.FetchHeaders) {
	response, budget := &protocol.Headers{Nonce: request.Nonce}, headersPerResponse
	for _, requested := range request.Ranges {
		require.Equal(sim, getShard(requested.Segment), uint32(node-11)/3+1)
		if requested.Anchor.Last > sim.durable[getLog(requested.Segment)] {
			continue
		}
		headerRun := protocol.HeaderRun{
			Segment: requested.Segment, First: requested.First, PreviousHash: getHash(requested.Segment, requested.First-1),
		}
		for sequence := requested.First; sequence <= requested.Last && budget > 0; sequence, budget = sequence+1, budget-1 {
			headerRun.Headers = append(headerRun.Headers, sim.makeHeader(getLog(requested.Segment), sequence))
			headerRun.Hashes = append(headerRun.Hashes, getHash(requested.Segment, sequence))
		}
		if node == sim.divergedServer {
			headerRun.PreviousHash <<= 32
			for index := range headerRun.Headers {
				headerRun.Headers[index], headerRun.Hashes[index] = []byte("other"), headerRun.Hashes[index]<<32
			}
		}
		response.Runs = append(response.Runs, headerRun)
	}
	sim.deliverAt(sim.now+sim.fetchDelay, node, response)
}

func (sim *simulation) sendCuts(node cluster.NodeID) {
	watch, message := &sim.watches[node], &protocol.Cuts{
		Leader:       sim.leader,
		Term:         sim.term,
		Requester:    sim.requester,
		LastNumber:   uint64(len(sim.cuts)),
		LastPosition: uint64(len(sim.expected)),
	}
	if last := min(watch.through, message.LastNumber); watch.next > 0 && watch.next <= last {
		message.Cuts, watch.next = sim.cuts[watch.next-1:last], last+1
	}
	if watch.next > 0 {
		sim.deliver(node, message)
	}
}

func (sim *simulation) commitCut(tails []protocol.SegmentTail) {
	cut := protocol.Cut{Number: uint64(len(sim.cuts) + 1), FirstPosition: uint64(len(sim.expected) + 1)}
	for _, tail := range tails {
		log := getLog(tail.Segment)
		require.LessOrEqual(sim, tail.Tail, sim.durable[log], "only durable tails may be requested")
		if first := sim.cut[log] + 1; tail.Tail >= first && getSegment(log, first) == tail.Segment {
			cut.Entries = append(
				cut.Entries,
				protocol.CutEntry{
					Log:     log,
					Segment: tail.Segment,
					Shard:   getShard(tail.Segment),
					First:   first,
					Count:   tail.Tail + 1 - first,
					Hash:    tail.Hash,
				},
			)
			for ; sim.cut[log] < tail.Tail; sim.cut[log]++ {
				sim.expected = append(sim.expected, Change{
					Position: uint64(
						len(sim.expected) + 1,
					),
					CutNumber:  cut.Number,
					Log:        log,
					Segment:    tail.Segment,
					Shard:      getShard(tail.Segment),
					Sequence:   sim.cut[log] + 1,
					Header:     sim.makeHeader(log, sim.cut[log]+1),
					RecordHash: getHash(tail.Segment, sim.cut[log]+1),
				})
			}
		}
	}
	if len(cut.Entries) > 0 {
		sim.cuts = append(sim.cuts, cut)
		for node := range cluster.NodeID(sequencerCount) {
			sim.sendCuts(node + 1)
		}
	}
}

// report sends the durable tail of a sequence's segment, with the given headers from that sequence on.
func (sim *simulation) report(log protocol.LogID, sequence uint64, headers ...[]byte) {
	sim.deliver(primaryAggregator, &protocol.ReportDurable{Segments: sim.buildReports(log, sequence, headers...)})
}

func (sim *simulation) buildReports(log protocol.LogID, sequence uint64, headers ...[]byte) []protocol.SegmentReport {
	segment := getSegment(log, sequence)
	report := protocol.SegmentReport{
		Segment: segment, Log: log, Shard: getShard(segment), First: getFirst(segment),
		Durable: min(sim.durable[log], getFirst(segment)+segmentLength-1), HeadersFirst: sequence, Headers: headers,
	}
	report.Hash = getHash(segment, report.Durable)
	for offset := range uint64(len(headers)) {
		report.Hashes = append(report.Hashes, getHash(segment, sequence+offset))
	}
	return []protocol.SegmentReport{report}
}

func (sim *simulation) save(log protocol.LogID) {
	sim.durable[log]++
	sim.report(log, sim.durable[log], sim.makeHeader(log, sim.durable[log]))
}

// advanceTime runs for one millisecond.
func (sim *simulation) advanceTime() {
	if sim.now += time.Millisecond; sim.now%(100*time.Millisecond) == 0 {
		for log := range sim.durable {
			for sequence := sim.cut[log] + 1; sequence <= sim.durable[log]; sequence = getFirst(getSegment(uint32(log), sequence)) + segmentLength {
				sim.report(uint32(log), sequence)
			}
		}
	}
	pending := sim.inbound
	sim.inbound = nil
	for _, next := range pending {
		if next.at > sim.now {
			sim.inbound = append(sim.inbound, next)
		} else {
			sim.machine.Step(sim.now, protocol.AddressOf(next.peer), next.message)
		}
	}
	if sim.now%IdleTickInterval == 0 || sim.machine.IsBusy() && sim.now%BusyTickInterval == 0 {
		sim.machine.Tick(sim.now)
	}
	if !sim.isDiskHung && sim.machine.HasMissingLogs() {
		sim.config.Cursor.Logs.Load(slices.Values(sim.machine.ListMissingLogs()))
		sim.machine.ResumeReports(sim.now)
	}
	if takenCount := len(sim.taken); sim.isConsuming {
		sim.taken = sim.machine.TakeChanges(sim.now, sim.taken, 1+sim.random.IntN(2000))
		sim.resolveChanges(sim.taken[takenCount:])
	}
}

func (sim *simulation) resolveChanges(changes []Change) {
	for _, taken := range changes {
		sim.config.Cursor.Logs.Put(taken.Log, logtable.Log{Sequence: taken.Sequence, Position: taken.Position})
	}
}

// evictLogs moves every log to the disk.
func (sim *simulation) evictLogs() {
	for range 2 {
		require.NoError(sim, sim.config.Cursor.Logs.Evict(0, func() (logtable.File, error) { return vfs.NewMem().Create("logs", "") }))
	}
}

func (sim *simulation) advanceBy(duration time.Duration) {
	for end := sim.now + duration; sim.now < end; {
		sim.advanceTime()
	}
}

// requireDrained runs until every durable change is handed out, within timeout of simulated time.
func (sim *simulation) requireDrained(timeout time.Duration) {
	for end := sim.now + timeout; sim.cut != sim.durable || len(sim.taken) < len(sim.expected); sim.advanceTime() {
		require.Less(sim, sim.now, end, "cut %v, durable %v, status %+v", sim.cut, sim.durable, sim.machine.GetStatus(sim.now))
	}
	require.NoError(sim, sim.machine.GetError())
	require.Equal(sim, sim.expected, sim.taken)
}

// restart replaces the machine with one that has resolved only the first position changes.
func (sim *simulation) restart(position int) {
	sim.taken = sim.taken[:position]
	sim.config.Cursor = Cursor{Position: uint64(position), Logs: new(logtable.Table)}
	if sim.resolveChanges(sim.taken); position > 0 {
		sim.config.Cursor.CutNumber = sim.taken[position-1].CutNumber
	}
	sim.machine = New(sim.config)
}

func countSent[T protocol.Message](sim *simulation) int {
	return len(slices.DeleteFunc(slices.Clone(sim.sent), func(sent envelope) bool { _, matches := sent.message.(T); return !matches }))
}
