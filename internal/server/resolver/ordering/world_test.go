package ordering

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// The fake cluster has sequencers 1 to 5, and shards 1 and 2 of log servers 11 to 16.
const (
	sequencerCount = 5
	logCount       = 6
	// segmentLength sequences make a segment, so backlogs span many segments.
	segmentLength    = 40
	headersPerAnswer = 20
)

type envelope struct {
	at      time.Duration
	peer    cluster.NodeID
	message protocol.Message
}

type fakeWatch struct{ next, through uint64 }

// world is a machine, with fakes of everything that it talks to.
type world struct {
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
	inbound     []envelope
	sent        []envelope

	leader        cluster.NodeID
	term          uint64
	watches       [sequencerCount + 1]fakeWatch
	cuts          []protocol.Cut
	durable, cut  [logCount + 1]uint64
	expected      []Change
	taken         []Change
	isConsuming   bool
	headerPadding int
}

func newWorld(t *testing.T, seed uint64, config Config) *world {
	view := &cluster.View{
		Shards: []cluster.Shard{{ID: 1, Members: [3]cluster.NodeID{11, 12, 13}}, {ID: 2, Members: [3]cluster.NodeID{14, 15, 16}}},
	}
	for id := range cluster.NodeID(sequencerCount) {
		view.Nodes = append(view.Nodes, cluster.Node{ID: id + 1, Role: cluster.Sequencer})
	}
	w := &world{T: t, random: rand.New(rand.NewPCG(seed, 0)), isSilent: map[cluster.NodeID]bool{}, leader: 1, term: 1, isConsuming: true}
	config.Sender, config.Views, config.Random = w, cluster.NewViewHolder(view), w.random
	w.config, w.machine = config, New(config)
	return w
}

func getSegment(log protocol.LogID, sequence uint64) protocol.SegmentID {
	return (sequence-1)/segmentLength*(logCount+1) + uint64(log)
}

func getFirst(segment protocol.SegmentID) uint64 { return segment/(logCount+1)*segmentLength + 1 }

func getLog(segment protocol.SegmentID) protocol.LogID { return uint32(segment % (logCount + 1)) }

func getShard(segment protocol.SegmentID) cluster.ShardID { return getLog(segment)%2 + 1 }

func (w *world) makeHeader(log protocol.LogID, sequence uint64) []byte {
	return append(fmt.Appendf(nil, "%d/%d", log, sequence), bytes.Repeat([]byte{' '}, w.headerPadding)...)
}

func (w *world) isLost(peer cluster.NodeID) bool {
	return w.isSilent[peer] || w.random.IntN(100) < w.lossPercent
}

func (w *world) deliver(from cluster.NodeID, message protocol.Message) {
	w.deliverAt(w.now, from, message)
}

func (w *world) deliverAt(earliest time.Duration, from cluster.NodeID, message protocol.Message) {
	if !w.isLost(from) {
		w.inbound = append(w.inbound, envelope{earliest + time.Duration(w.random.Int64N(int64(w.maxDelay)+1)), from, message})
	}
}

// Send implements protocol.Sender.
func (w *world) Send(to protocol.Address, message protocol.Message) bool {
	node := to.GetNode()
	if w.sent = append(w.sent, envelope{w.now, node, message}); w.isLost(node) {
		return true
	}
	switch message := message.(type) {
	case *protocol.WatchCuts:
		watch := &w.watches[node]
		if watch.through = message.Through; message.Rewind || message.Next > watch.next {
			watch.next = message.Next
		}
		w.sendCuts(node)
	case *protocol.RequestCut:
		if node == w.leader {
			w.commitCut(message.Tails)
		}
	case *protocol.FetchHeaders:
		w.answerFetch(node, message)
	}
	return true
}

func (w *world) answerFetch(node cluster.NodeID, request *protocol.FetchHeaders) {
	answer, budget := &protocol.Headers{Nonce: request.Nonce}, headersPerAnswer
	for _, requested := range request.Ranges {
		require.Equal(w, getShard(requested.Segment), uint32(node-11)/3+1)
		headerRun := protocol.HeaderRun{Segment: requested.Segment, First: requested.First}
		for sequence := requested.First; sequence <= requested.Last && budget > 0; sequence, budget = sequence+1, budget-1 {
			headerRun.Headers = append(headerRun.Headers, w.makeHeader(getLog(requested.Segment), sequence))
		}
		answer.Runs = append(answer.Runs, headerRun)
	}
	w.deliverAt(w.now+w.fetchDelay, node, answer)
}

func (w *world) sendCuts(node cluster.NodeID) {
	watch, message := &w.watches[node], &protocol.Cuts{
		Leader:       w.leader,
		Term:         w.term,
		LastNumber:   uint64(len(w.cuts)),
		LastPosition: uint64(len(w.expected)),
	}
	if last := min(watch.through, message.LastNumber); watch.next > 0 && watch.next <= last {
		message.Cuts, watch.next = w.cuts[watch.next-1:last], last+1
	}
	if watch.next > 0 {
		w.deliver(node, message)
	}
}

func (w *world) commitCut(tails []protocol.SegmentTail) {
	cut := protocol.Cut{Number: uint64(len(w.cuts) + 1), FirstPosition: uint64(len(w.expected) + 1)}
	for _, tail := range tails {
		log := getLog(tail.Segment)
		require.LessOrEqual(w, tail.Tail, w.durable[log], "only durable tails may be requested")
		if first := w.cut[log] + 1; tail.Tail >= first && getSegment(log, first) == tail.Segment {
			cut.Entries = append(
				cut.Entries,
				protocol.CutEntry{
					Log:     log,
					Segment: tail.Segment,
					Shard:   getShard(tail.Segment),
					First:   first,
					Count:   tail.Tail + 1 - first,
				},
			)
			for ; w.cut[log] < tail.Tail; w.cut[log]++ {
				w.expected = append(w.expected, Change{
					Position: uint64(
						len(w.expected) + 1,
					),
					CutNumber: cut.Number,
					Log:       log,
					Segment:   tail.Segment,
					Shard:     getShard(tail.Segment),
					Sequence:  w.cut[log] + 1,
					Header:    w.makeHeader(log, w.cut[log]+1),
				})
			}
		}
	}
	if len(cut.Entries) > 0 {
		w.cuts = append(w.cuts, cut)
		for node := range cluster.NodeID(sequencerCount) {
			w.sendCuts(node + 1)
		}
	}
}

// report sends the durable tail of a sequence's segment, with the given headers from that sequence on.
func (w *world) report(log protocol.LogID, sequence uint64, headers ...[]byte) {
	segment := getSegment(log, sequence)
	w.deliver(20, &protocol.ReportDurable{Segments: []protocol.SegmentReport{{
		Segment: segment, Log: log, Shard: getShard(segment), First: getFirst(segment),
		Durable: min(w.durable[log], getFirst(segment)+segmentLength-1), HeadersFirst: sequence, Headers: headers,
	}}})
}

func (w *world) save(log protocol.LogID) {
	w.durable[log]++
	w.report(log, w.durable[log], w.makeHeader(log, w.durable[log]))
}

// advanceTime runs for one millisecond.
func (w *world) advanceTime() {
	if w.now += time.Millisecond; w.now%(100*time.Millisecond) == 0 {
		for log := range w.durable {
			for sequence := w.cut[log] + 1; sequence <= w.durable[log]; sequence = getFirst(getSegment(uint32(log), sequence)) + segmentLength {
				w.report(uint32(log), sequence)
			}
		}
	}
	pending := w.inbound
	w.inbound = nil
	for _, next := range pending {
		if next.at > w.now {
			w.inbound = append(w.inbound, next)
		} else {
			w.machine.Step(w.now, protocol.AddressOf(next.peer), next.message)
		}
	}
	if w.now%IdleTickInterval == 0 || w.machine.IsBusy() && w.now%BusyTickInterval == 0 {
		w.machine.Tick(w.now)
	}
	if w.isConsuming {
		w.taken = w.machine.TakeChanges(w.now, w.taken, 1+w.random.IntN(2000))
	}
}

func (w *world) advanceBy(duration time.Duration) {
	for end := w.now + duration; w.now < end; {
		w.advanceTime()
	}
}

// requireDrained runs until every durable change is handed out, within timeout of simulated time.
func (w *world) requireDrained(timeout time.Duration) {
	for end := w.now + timeout; w.cut != w.durable || len(w.taken) < len(w.expected); w.advanceTime() {
		require.Less(w, w.now, end, "cut %v, durable %v, status %+v", w.cut, w.durable, w.machine.GetStatus(w.now))
	}
	require.NoError(w, w.machine.GetError())
	require.Equal(w, w.expected, w.taken)
}

// restart replaces the machine with one that has resolved only the first position changes.
func (w *world) restart(position int) {
	w.taken = w.taken[:position]
	w.config.Cursor = Cursor{Position: uint64(position), Sequences: make([]uint64, logCount+1)}
	for _, taken := range w.taken {
		w.config.Cursor.CutNumber, w.config.Cursor.Sequences[taken.Log] = taken.CutNumber, taken.Sequence
	}
	w.machine = New(w.config)
}

func countSent[T protocol.Message](w *world) int {
	return len(slices.DeleteFunc(slices.Clone(w.sent), func(sent envelope) bool { _, matches := sent.message.(T); return !matches }))
}
