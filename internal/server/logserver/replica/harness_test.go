package replica

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/testutil/logstoretest"
)

// The log servers are the nodes 1 to 4; 4 is a spare.
const (
	sequencerAddress protocol.Address = 5
	indexerAddress   protocol.Address = 6
	writerAddress                     = protocol.FirstClientAddress
	tickLength                        = 10 * time.Millisecond
)

var grantKey = []byte("test key")

type envelope struct {
	from, to protocol.Address
	message  protocol.Message
}

type testServer struct {
	*Replica
	shard   *testShard
	id      cluster.NodeID
	storage *logstoretest.MemoryStorage
	down    bool
}

// Send passes message through its wire encoding.
func (s *testServer) Send(to protocol.Address, message protocol.Message) bool {
	decoded, err := protocol.DecodeMessage(protocol.AppendMessage(nil, message))
	require.NoError(s.shard.t, err)
	s.shard.inFlight = append(s.shard.inFlight, envelope{protocol.AddressOf(s.id), to, decoded})
	return true
}

func (s *testServer) restart() {
	s.storage.Crash(s.shard.random)
	s.Replica = NewReplica(Config{
		Self: s.id, Boot: s.shard.random.Uint64() | 1, Views: s.shard.views, GrantKey: grantKey, Sender: s, Storage: s.storage,
		Limits: s.shard.limits,
	})
}

func (s *testServer) flush() { s.storage.Flush(s.shard.now, s.Replica) }

func (s *testServer) sendRecord(segment *protocol.SegmentState, record protocol.Record) {
	s.Step(s.shard.now, writerAddress,
		&protocol.Append{Segment: segment.ID, Grant: protocol.SignGrant(grantKey, &segment.Segment), Record: record})
}

func (s *testServer) sendRecords(segment *protocol.SegmentState, first, last uint64) {
	for sequence := first; sequence <= last; sequence++ {
		s.sendRecord(segment, makeRecord(sequence, 10))
	}
}

func (s *testServer) seal(segment *protocol.SegmentState, fillThrough uint64) {
	fill := protocol.Prefix{Last: fillThrough, Hash: computeHash(segment, fillThrough)}
	s.Step(s.shard.now, sequencerAddress, &protocol.Seal{Segment: segment.Segment, Attempt: 7, Fill: fill, FillBoot: s.Boot})
}

func (s *testServer) requireRecords(segment *protocol.SegmentState, last uint64) {
	s.shard.t.Helper()
	held, _ := s.storage.ListSequences(segment.ID)
	require.Equal(s.shard.t, last, held.GetLast(), "server %d", s.id)
	for sequence := segment.First; sequence <= last; sequence++ {
		record, err := s.storage.ReadRecord(segment.ID, sequence)
		require.NoError(s.shard.t, err, "server %d, sequence %d", s.id, sequence)
		record.Link = protocol.Link{}
		require.Equal(s.shard.t, makeRecord(sequence, len(record.Body)), record)
	}
}

// testShard runs log servers against a model of the sequencers' segment table.
type testShard struct {
	t             testing.TB
	random        *rand.Rand
	now           time.Duration
	views         *cluster.ViewHolder
	servers       []*testServer
	segments      []*protocol.SegmentState
	sequencerDown bool
	lossPercent   int
	// limits applies to the servers that restart afterwards.
	limits Limits
	// outbox has the messages to the writer, the indexer and the sequencer, except queries.
	inFlight, outbox []envelope
}

func newTestShard(t testing.TB, seed uint64) (shard *testShard, a, b, c *testServer) {
	view := &cluster.View{Version: 1, Shards: []cluster.Shard{{ID: 1, Members: [3]cluster.NodeID{1, 2, 3}}}}
	for index, role := range append(slices.Repeat([]cluster.Role{cluster.LogServer}, 4), cluster.Sequencer, cluster.Indexer) {
		view.Nodes = append(view.Nodes, cluster.Node{ID: cluster.NodeID(index + 1), Role: role, Spare: index == 3})
	}
	shard = &testShard{t: t, random: rand.New(rand.NewPCG(seed, 0)), views: cluster.NewViewHolder(view)}
	for id := range cluster.NodeID(4) {
		server := &testServer{shard: shard, id: id + 1, storage: logstoretest.NewMemoryStorage()}
		server.restart()
		shard.servers = append(shard.servers, server)
	}
	return shard, shard.servers[0], shard.servers[1], shard.servers[2]
}

func makeRecord(sequence uint64, bodyLength int) protocol.Record {
	put := change.Operation{Kind: change.Put, Path: fmt.Sprint("file", sequence), Size: uint64(bodyLength), StoredSize: uint32(bodyLength)}
	record := protocol.Record{
		Sequence: sequence, Header: codec.Append(nil, &change.Header{Operations: []change.Operation{put}}),
		Body: slices.Repeat([]byte{byte(sequence)}, bodyLength),
	}
	record.Checksum = record.ComputeChecksum()
	return record
}

// listHashes returns the running hashes of the records that sendRecords sends, through last.
func listHashes(segment *protocol.SegmentState, last uint64) (hashes []change.RunningHash) {
	var link protocol.Link
	for sequence := segment.First; sequence <= last; sequence++ {
		record := makeRecord(sequence, 10)
		link = deriveHashKey(grantKey).addRecord(&record).computeLink(segment.ID, link.Hash)
		hashes = append(hashes, link.Hash)
	}
	return hashes
}

func computeHash(segment *protocol.SegmentState, last uint64) change.RunningHash {
	if last < segment.First {
		return 0
	}
	return listHashes(segment, last)[last-segment.First]
}

func (h *testShard) openSegment() *protocol.SegmentState {
	id := uint64(len(h.segments) + 1)
	state := &protocol.SegmentState{Segment: protocol.Segment{Agent: fmt.Sprint("agent", id), ID: id, Log: uint32(id), Shard: 1, First: 1}}
	for index, member := range h.views.Get().Shards[0].Members {
		state.Replicas[index] = protocol.Replica{Node: member, Boot: h.servers[member-1].Boot}
	}
	h.segments = append(h.segments, state)
	return state
}

func closeAndCut(segment *protocol.SegmentState, end uint64) {
	hash := computeHash(segment, end)
	segment.Closed, segment.End, segment.Cut, segment.EndHash, segment.CutHash = true, end, end, hash, hash
}

func (h *testShard) respondToQuery(query *protocol.QuerySegments) *protocol.SegmentStates {
	response := &protocol.SegmentStates{After: query.After, LastPage: true, ConfirmedNonce: query.Nonce}
	for _, id := range query.IDs {
		response.Known = append(response.Known, *h.segments[id-1])
	}
	for _, segment := range h.segments[min(query.After, uint64(len(h.segments))):] {
		if response.LastPage = len(response.Page) < int(query.Limit); !response.LastPage {
			break
		}
		response.Page = append(response.Page, *segment)
	}
	return response
}

func (h *testShard) deliverMessages() {
	envelopes := h.inFlight
	h.inFlight = nil
	for _, next := range envelopes {
		query, isQuery := next.message.(*protocol.QuerySegments)
		switch {
		case h.random.IntN(100) < h.lossPercent || isQuery && h.sequencerDown:
		case isQuery:
			h.inFlight = append(h.inFlight, envelope{next.to, next.from, h.respondToQuery(query)})
		case next.to >= sequencerAddress:
			h.outbox = append(h.outbox, next)
		case !h.servers[next.to-1].down:
			h.servers[next.to-1].Step(h.now, next.from, next.message)
		}
	}
}

func (h *testShard) runFor(duration time.Duration) {
	for end := h.now + duration; h.now < end; h.now += tickLength {
		for _, server := range h.servers {
			if !server.down {
				if h.now >= server.GetDeadline() {
					server.Tick(h.now)
				}
				server.storage.CompleteReads(h.now, server.Replica)
				server.flush()
			}
		}
		h.deliverMessages()
	}
}

// takeMessages delivers what is in flight, and removes the messages of one type from the outbox.
func takeMessages[T any](h *testShard) (messages []T) {
	h.deliverMessages()
	h.outbox = slices.DeleteFunc(h.outbox, func(next envelope) bool {
		message, matches := any(next.message).(*T)
		if matches {
			messages = append(messages, *message)
		}
		return matches
	})
	return messages
}

func (h *testShard) requireRefusals(reasons ...protocol.RefusalReason) {
	h.t.Helper()
	var actual []protocol.RefusalReason
	for _, refusal := range takeMessages[protocol.RefuseAppend](h) {
		actual = append(actual, refusal.Reason)
	}
	require.Equal(h.t, reasons, actual)
}

// requireAcknowledgement expects one Acknowledge with tails, or none if tails is empty.
func (h *testShard) requireAcknowledgement(tails ...protocol.SegmentTail) {
	h.t.Helper()
	if actual := takeMessages[protocol.Acknowledge](h); len(tails) == 0 {
		require.Empty(h.t, actual)
	} else {
		require.Len(h.t, actual, 1)
		require.Equal(h.t, tails, listTails(actual[0]))
	}
}

// listTails returns the last sequence that message acknowledges of each segment.
func listTails(message protocol.Acknowledge) (tails []protocol.SegmentTail) {
	for _, signed := range message.Tails {
		tails = slices.DeleteFunc(tails, func(earlier protocol.SegmentTail) bool { return earlier.Segment == signed.Segment })
		tails = append(tails, protocol.SegmentTail{Segment: signed.Segment, Tail: signed.Tail})
	}
	return tails
}

func makeTail(segment *protocol.SegmentState, tail uint64) protocol.SegmentTail {
	return protocol.SegmentTail{Segment: segment.ID, Tail: tail}
}
