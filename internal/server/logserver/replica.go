// Package logserver is the log server role: a replica of its shard's segments.
//
// Replica is the protocol, free of I/O; Start attaches it to a logstore.Store
// and the network. docs/internals/logserver.md describes the mechanism.
package logserver

import (
	"math"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/logserver/logstore"
)

// roundLength is the period of all retransmission and background work.
const roundLength = 100 * time.Millisecond

// RecordReader reads flushed records. A read that finds damage fails, and the
// storage then calls Replica.HandleDamage.
type RecordReader interface {
	// ListSequences returns the held sequences of a segment, damaged ones included.
	ListSequences(segment protocol.SegmentID) (logstore.SequenceSet, error)
	ReadRecord(segment protocol.SegmentID, sequence uint64) (protocol.Record, error)
	ReadHeader(segment protocol.SegmentID, sequence uint64) ([]byte, error)
}

// ReadJob runs outside the Replica and must not touch it. The completion that it
// returns runs as a step of the Replica.
type ReadJob func(reader RecordReader) (complete func(now time.Duration))

// Storage is a Replica's disk. No method blocks or calls back.
type Storage interface {
	// Append queues entry, as logstore.Store.Append does. Replica.HandleBatch gets the result.
	Append(entry logstore.Entry)
	// StartRead queues job, or returns false if too many are queued.
	StartRead(job ReadJob) bool
}

// Config is what a Replica needs.
type Config struct {
	Self     cluster.NodeID
	Boot     protocol.BootID
	Views    *cluster.ViewHolder
	GrantKey []byte
	Sender   protocol.Sender
	Storage  Storage
	Limits   Limits
}

// Replica is the state machine of one boot of a log server. It is not safe for concurrent use.
type Replica struct {
	Config

	view *cluster.View
	// shard is 0 for a spare.
	shard cluster.ShardID
	// lastSegment is the highest segment ID that this server stores. Only a drain limits it.
	lastSegment protocol.SegmentID
	removed     bool
	stopping    bool
	diskFull    bool

	// segments has every segment that is not retired; each is either in segmentList or in idle.
	segments    map[protocol.SegmentID]*segment
	segmentList []*segment
	idle        idleSegments
	unloaded    []*segment
	// rebuildCount counts the rebuilds of the record index, each of which invalidates the loads in flight.
	rebuildCount int

	roundNumber uint64
	nextRoundAt time.Duration
	roundCounts roundCounts
	stalls      stalls
	// skippableRounds is how many rounds would find no work, unless a step comes first.
	skippableRounds uint64

	admission
	batcher batcher
	acknowledger
	reporter
	catalog
	filler
	peers    []peer
	allPeers peerSet
}

// NewReplica returns a Replica that knows no segment yet.
func NewReplica(config Config) *Replica {
	config.Limits.applyDefaults()
	r := &Replica{Config: config, segments: map[protocol.SegmentID]*segment{}}
	r.cursors, r.previousCursors = map[cluster.ShardID]protocol.SegmentID{}, map[cluster.ShardID]protocol.SegmentID{}
	r.signer = protocol.NewTailSigner(config.GrantKey, protocol.Replica{Node: config.Self, Boot: config.Boot})
	r.acknowledgements = map[protocol.Address]*protocol.Acknowledge{}
	r.fills = map[protocol.SegmentID]*fill{}
	r.applyView()
	return r
}

// Step handles one message.
func (r *Replica) Step(now time.Duration, from protocol.Address, message protocol.Message) {
	r.handleMessage(now, from, message, validateMessage(message))
	r.finishStep(now)
}

// handleMessage takes the result of validateMessage, which is too slow to run under a mutex.
func (r *Replica) handleMessage(now time.Duration, from protocol.Address, message protocol.Message, validationError error) {
	switch message := message.(type) {
	case *protocol.Append:
		r.handleAppend(now, from, message, validationError)
	case *protocol.RenewSegment:
		r.handleRenewal(now, from, message)
	case *protocol.Seal:
		r.handleSeal(from, message)
	case *protocol.RequestProof:
		r.handleRequestProof(from, message)
	case *protocol.SegmentStates:
		r.handleSegmentStates(from, message)
	case *protocol.PeerTails:
		r.handlePeerTails(from, message)
	case *protocol.PulledRecords:
		if validationError == nil {
			r.handlePulledRecords(now, from, message)
		}
	case *protocol.PullRecords:
		r.answerFromStorage(from, func(reader RecordReader) protocol.Message {
			return readRecords(reader, message, r.Limits.ResponseBytes)
		})
	case *protocol.QueryTail:
		r.handleQueryTail(from, message)
	case *protocol.QueryRecord:
		r.answerFromStorage(from, func(reader RecordReader) protocol.Message { return readChangeState(reader, message) })
	case *protocol.FetchHeaders:
		r.answerFromStorage(from, func(reader RecordReader) protocol.Message {
			return readHeaders(reader, message, r.Limits.ResponseBytes)
		})
	}
}

// finishStep starts the work that the preceding steps made possible, in batches.
func (r *Replica) finishStep(now time.Duration) {
	r.skippableRounds = 0
	r.sendAcknowledgements()
	r.sendReports(now)
	r.startLoad()
	r.startPulls(now)
	r.releaseBatch(now)
}

// Tick does the work that is due. The runner calls it no later than GetDeadline.
func (r *Replica) Tick(now time.Duration) {
	r.applyView()
	if now < r.nextRoundAt {
		r.finishStep(now)
		return
	}
	// No round that is a multiple of idleRounds is skipped.
	r.roundNumber += min(uint64((now-r.nextRoundAt)/roundLength), r.countRoundsBeforeIdleWork())
	r.nextRoundAt = now + roundLength
	r.runRound(now)
	r.roundNumber++
	r.finishStep(now)
	if r.isIdle() {
		r.skippableRounds = r.countRoundsBeforeIdleWork()
	}
}

func (r *Replica) countRoundsBeforeIdleWork() uint64 {
	return (idleRounds - r.roundNumber%idleRounds) % idleRounds
}

// isIdle reports whether the round that has just run left nothing to retransmit or to wait for.
func (r *Replica) isIdle() bool {
	return r.roundCounts.unsettledCount == 0 && len(r.fills) == 0 && (r.checkedAll || r.shard == 0) &&
		!slices.ContainsFunc(r.peers, func(p peer) bool { return p.silent })
}

// GetDeadline returns when Tick next has work.
func (r *Replica) GetDeadline() time.Duration {
	deadline := r.nextRoundAt + time.Duration(r.skippableRounds)*roundLength
	if len(r.unreported) > 0 {
		deadline = min(r.nextRoundAt, r.nextReportAt)
	}
	if len(r.batcher.held) > 0 {
		deadline = min(deadline, r.batcher.releaseAt)
	}
	return deadline
}

func (r *Replica) runRound(now time.Duration) {
	r.segmentList = slices.DeleteFunc(r.segmentList, func(s *segment) bool { return r.retireSegment(s) || r.deactivateSegment(s) })
	r.roundCounts = roundCounts{}
	var queried []protocol.SegmentID
	var repeated []*segment
	for _, s := range r.segmentList {
		r.roundCounts.addSegment(s, r.isListed(s.Shard, s.ID), r.allPeers)
		r.checkSegment(now, s)
		if r.isQueryDue(now, s) {
			queried = append(queried, s.ID)
		}
		if r.isRepeatDue(now, s) {
			repeated = append(repeated, s)
		}
	}
	if r.roundNumber%idleRounds == 0 {
		queried = r.idle.appendNextIDs(queried, r.Limits.IdleQueries)
		r.reportAbandoned(now, queried)
	}
	r.batcher.sampleLoad(now, len(r.view.Shards))
	r.checkedAll = r.checkedAll || r.pagedAll && r.roundCounts.unloadedCount == 0
	r.sendTails(now, repeated, true)
	r.sendQueries(r.restartFills(now, queried))
	r.announceTails()
	r.countStalls()
}

// applyView follows a change of the membership, such as this spare joining a shard.
func (r *Replica) applyView() {
	view := r.Views.Get()
	if view == r.view {
		return
	}
	r.view, r.skippableRounds = view, 0
	self, _ := view.FindNode(r.Self)
	r.removed, r.lastSegment = self.Removed, math.MaxUint64
	if drain, isDraining := view.FindDrain(r.Self); isDraining {
		r.lastSegment = drain.LastSegment
	}
	shard, _ := view.FindShardOf(r.Self)
	if shard.ID != r.shard {
		r.shard, r.pagedAll, r.checkedAll = shard.ID, false, false
	}
	r.sequencers = view.ListVoters()
	r.setAggregators(view)
	r.setPeers(slices.DeleteFunc(view.ListShardServers(r.shard), func(id cluster.NodeID) bool { return id == r.Self }))
}

// HandleDisconnect notes that messages to or from peer may have been lost.
func (r *Replica) HandleDisconnect(now time.Duration, from protocol.Address) {
	if peer := r.findPeer(from); peer != nil && peer.pull != nil {
		r.abortPull(peer)
		r.finishStep(now)
	}
}

// SetDiskFull says whether the storage refuses appends.
func (r *Replica) SetDiskFull(full bool) { r.diskFull = full }

// BeginStop makes the Replica refuse new records. Those that it has accepted are
// still acknowledged, unless their segment gets a refusal first.
func (r *Replica) BeginStop() { r.stopping = true }

// IsDrained reports whether every accepted record has been flushed and reported.
func (r *Replica) IsDrained() bool {
	return r.unflushedBytes == [sizeClassCount]int{} && len(r.unreported) == 0
}
