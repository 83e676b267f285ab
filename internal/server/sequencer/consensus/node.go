package consensus

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/raftstore"
)

// TickInterval is how often the owner calls Tick.
const TickInterval = 10 * time.Millisecond

const (
	defaultRetainedEntries = 1 << 16
	maxMessageBytes        = 128 << 10
	maxInflightMessages    = 1024
	maxInflightBytes       = 4 << 20
	maxApplyBytes          = 1 << 20
)

// Config is the environment of a Node.
type Config struct {
	Self        cluster.NodeID
	Storage     raftstore.Storage
	Application Application
	Sender      protocol.Sender
	Random      *rand.Rand
	// ListSequencers returns the sequencers in the process's newest view, spares
	// included. An empty node asks them for the membership.
	ListSequencers func() []cluster.NodeID
	// GetBootstrapVersion returns cluster.View.BootstrapVersion of the applied state. It is optional.
	GetBootstrapVersion func() uint32
	// ListBootstrapIDs returns cluster.View.BootstrapIDs of the applied state. It is optional.
	ListBootstrapIDs func() []string
	// GetCommitPoint returns protocol.QueryGate.Applied. It is optional.
	GetCommitPoint func() protocol.CommitPoint
	// IncludesCommitPoint returns protocol.GateResponse.IncludesQueryPoint. It is optional.
	IncludesCommitPoint func(protocol.CommitPoint) bool
	// GetOrigin returns protocol.GateResponse.Origin. It is optional.
	GetOrigin func() protocol.DirectoryOrigin
	// GetNodeName names a node in Status.Waiting. It is optional.
	GetNodeName func(cluster.NodeID) string
	// Logger is optional.
	Logger *slog.Logger
	// RetainedEntries is how many applied entries stay in the log for lagging
	// members; 0 selects the default. Simulations lower it to force snapshots.
	RetainedEntries uint64

	// chunkBytes lets tests split small snapshots.
	chunkBytes int
}

// Node is one member of a Raft group.
type Node struct {
	config Config
	raw    *raft.RawNode
	err    error

	// role and leader are Raft's as of its last Ready.
	role   raft.StateType
	leader cluster.NodeID
	// leadership is what the application was last told.
	leadership Leadership
	applied    raftstore.AppliedState
	isRestored bool
	// divergedEntry is an applied entry whose index has another term in a leader's log. Only lost commits cause one.
	divergedEntry protocol.EntryID

	log              logWriter
	timers           electionTimers
	gate             gate
	proposals        proposalQueue
	reads            readQueue
	snapshotSender   snapshotSender
	snapshotReceiver snapshotReceiver
	outflows         map[cluster.NodeID]*outflow
	expectsProposal  bool
	// noticedCommit is the commit index of the last append without entries.
	noticedCommit uint64
}

// NewNode returns a node at the start gate.
func NewNode(config Config) *Node {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.RetainedEntries = cmp.Or(config.RetainedEntries, defaultRetainedEntries)
	config.chunkBytes = cmp.Or(config.chunkBytes, defaultChunkBytes)
	if config.ListBootstrapIDs == nil {
		config.ListBootstrapIDs = func() []string { return nil }
	}
	if config.GetCommitPoint == nil {
		config.GetCommitPoint = func() protocol.CommitPoint { return protocol.CommitPoint{} }
	}
	if config.GetNodeName == nil {
		config.GetNodeName = func(id cluster.NodeID) string { return fmt.Sprintf("sequencer %d", id) }
	}
	n := &Node{config: config, outflows: map[cluster.NodeID]*outflow{}}
	n.err = n.startRaft()
	n.timers = electionTimers{config: &n.config, applied: &n.applied}
	n.gate = gate{gateInputs: gateInputs{&n.config, &n.timers.clocks, &n.log, &n.applied}, host: n}
	n.snapshotSender = snapshotSender{config: &n.config, clocks: &n.timers.clocks, raw: n.raw}
	n.snapshotReceiver = snapshotReceiver{config: &n.config, handleComplete: n.offerSnapshot}
	return n
}

func (n *Node) startRaft() (err error) {
	if n.applied, err = raftstore.ReadAppliedState(n.config.Storage); err != nil {
		return err
	}
	if err := n.log.loadLog(&n.config, n.applied.Entry); err != nil {
		return err
	}
	n.raw, err = raft.NewRawNode(&raft.Config{
		ID:                        uint64(n.config.Self),
		ElectionTick:              checkQuorumTicks,
		HeartbeatTick:             heartbeatTicks,
		Storage:                   raftStorage{n.log.cache, n},
		Applied:                   n.applied.Entry.Index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxMessageBytes,
		MaxCommittedSizePerReady:  maxApplyBytes,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    &raft.DefaultLogger{Logger: slog.NewLogLogger(n.config.Logger.Handler(), slog.LevelDebug)},
	})
	return err
}

// Step handles a message, and returns false if it is not a consensus message.
func (n *Node) Step(now time.Duration, from protocol.Address, message protocol.Message) bool {
	peer := from.GetNode()
	var handle func()
	switch message := message.(type) {
	case *protocol.RaftMessage:
		handle = func() { n.handleRaftMessage(peer, message) }
	case *protocol.QueryGate:
		handle = func() { n.gate.handleQuery(peer, message) }
	case *protocol.GateResponse:
		handle = func() { n.gate.handleResponse(peer, message) }
	case *protocol.SnapshotChunk:
		handle = func() { n.handleChunk(peer, message) }
	case *protocol.AcknowledgeChunk:
		handle = func() { n.snapshotSender.handleChunkAcknowledgement(peer, message) }
	default:
		return false
	}
	if n.err == nil && peer != 0 && peer != n.config.Self {
		n.timers.advanceClock(now)
		handle()
	}
	return true
}

func (n *Node) handleRaftMessage(peer cluster.NodeID, encoded *protocol.RaftMessage) {
	n.observeIncarnations(encoded.Incarnations)
	message := new(raftpb.Message)
	if proto.Unmarshal(encoded.Data, message) != nil || message.GetFrom() != uint64(peer) ||
		message.GetTo() != uint64(n.config.Self) || message.GetTerm() == 0 || !n.gate.admitMessage(message) {
		return
	}
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		n.observeLeaderContact(peer, message.GetTerm())
		n.checkDivergence(message)
		if message.GetType() == raftpb.MsgApp && len(message.GetEntries()) == 0 {
			n.noticedCommit = message.GetCommit()
		}
		if message.GetType() == raftpb.MsgApp && n.log.isBacklogged() {
			return
		}
	case raftpb.MsgAppResp:
		n.raiseTerm(message.GetTerm())
	case raftpb.MsgPreVote:
		// A majority then knows a term within 1 of any election's, so the first
		// round of the gate bounds every term in which a node may have voted.
		n.raiseTerm(message.GetTerm() - 1)
	case raftpb.MsgTimeoutNow:
		if n.timers.hasResigned {
			return
		}
	case raftpb.MsgHeartbeatResp:
		n.timers.observeFollowerContact(peer)
		n.getOutflow(peer).outstandingHeartbeats = 0
	case raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp:
	default:
		return // members send each other no other type
	}
	n.stepRaft(message)
}

// stepRaft ignores the only possible error, a response from a node that is not a member.
func (n *Node) stepRaft(message *raftpb.Message) { _ = n.raw.Step(message) }

func (c *Config) send(to cluster.NodeID, message protocol.Message) bool {
	return c.Sender.Send(protocol.AddressOf(to), message)
}

// deliverMessage sends a message that Raft has produced, possibly to this node.
func (n *Node) deliverMessage(message *raftpb.Message) {
	to := cluster.NodeID(message.GetTo())
	if to == n.config.Self {
		n.stepRaft(message)
		return
	}
	// Until its own flush ends, the leader cannot apply the entries, and a follower may.
	isDeferrable := n.expectsProposal && message.GetCommit() <= n.log.flushedLast.Index
	if flow := n.getOutflow(to); isDeferrable && flow.isCommitNotice(n.timers.now, message) || !flow.admitMessage(n.timers.now, message) {
		return
	}
	data, err := proto.Marshal(message)
	n.recordError(err)
	if !n.config.send(to, &protocol.RaftMessage{Data: data, Incarnations: n.gate.incarnations}) {
		n.raw.ReportUnreachable(message.GetTo())
	}
}

func (n *Node) getOutflow(member cluster.NodeID) *outflow {
	if n.outflows[member] == nil {
		n.outflows[member] = new(outflow)
	}
	return n.outflows[member]
}

func (n *Node) recordError(err error) {
	if n.err == nil {
		n.err = err
	}
}

// Tick advances the timers.
func (n *Node) Tick(now time.Duration) {
	if n.err != nil {
		return
	}
	n.timers.advanceClock(now)
	if n.role == raft.StateLeader {
		n.tickLeader()
		n.snapshotSender.tickSnapshots()
	} else if n.gate.hasPassed {
		n.tickElection()
	}
}

// Process performs all queued work. An error is permanent: the process must exit.
func (n *Node) Process(now time.Duration) error {
	if n.err != nil {
		return n.err
	}
	n.timers.advanceClock(now)
	if !n.isRestored {
		n.isRestored = true
		n.recordError(n.config.Application.Restore(n.config.Storage))
	}
	completions, err := n.config.Storage.TakeCompletions()
	n.recordError(err)
	for _, done := range completions {
		if n.err == nil {
			done()
		}
	}
	for n.err == nil {
		n.handleAllReadies()
		if n.err == nil {
			n.gate.advanceRound()
		}
		if n.err == nil {
			n.reads.completeReads(n.applied.Entry.Index)
		}
		n.proposals.submitProposals(n.raw, n.config.Self)
		if n.leadership.IsLeading {
			n.reads.submitReads(n.raw)
		}
		if !n.raw.HasReady() {
			break
		}
	}
	n.startCheckpoint()
	return n.err
}

func (n *Node) handleAllReadies() {
	for n.err == nil && n.raw.HasReady() {
		n.handleReady(n.raw.Ready())
	}
}

func (n *Node) handleReady(ready raft.Ready) {
	if ready.SoftState != nil {
		n.role, n.leader = ready.RaftState, cluster.NodeID(ready.Lead)
		n.timers.wasCandidate = n.timers.wasCandidate || n.role == raft.StateCandidate
	}
	if ready.HardState != nil {
		n.log.state.Term, n.log.state.Vote, n.log.state.Commit = ready.GetTerm(), ready.GetVote(), ready.GetCommit()
	}
	n.updateLeadership()
	n.reads.confirmBatch(ready.ReadStates)
	for _, message := range ready.Messages {
		switch message.GetType() {
		case raftpb.MsgStorageAppend:
			n.writeLog(message, ready.MustSync)
		case raftpb.MsgStorageApply:
			n.applyEntries(message)
		case raftpb.MsgSnap:
			if n.role == raft.StateLeader && message.GetTerm() == n.log.state.Term {
				n.snapshotSender.startTransfer(message, n.applied)
			}
		default:
			n.deliverMessage(message)
		}
	}
	n.updateLeadership()
}

func (n *Node) updateLeadership() {
	term := n.log.state.Term
	current := Leadership{Leader: n.leader, Term: term, IsLeading: n.role == raft.StateLeader && n.applied.Entry.Term == term}
	if current == n.leadership || n.err != nil {
		return
	}
	previous := n.leadership
	n.leadership = current
	if current.Term != previous.Term || current.Leader != previous.Leader {
		n.config.Logger.Info("Raft leadership changed", "leader", current.Leader, "term", term)
		n.proposals = proposalQueue{}
		n.reads.failAll()
		n.cancelTransfers()
	}
	n.config.Application.ObserveLeadership(current)
}

// applyEntries applies one batch of committed entries in one transaction.
func (n *Node) applyEntries(message *raftpb.Message) {
	n.recordError(n.config.Storage.GetStore().Update(func(transaction raftstore.Transaction) error {
		for _, entry := range message.GetEntries() {
			if err := n.applyEntry(entry, transaction); err != nil {
				return fmt.Errorf("apply Raft entry %d: %w", entry.GetIndex(), err)
			}
		}
		transaction.Set(raftstore.AppliedStateKey, codec.Append(nil, &n.applied))
		return nil
	}))
	for _, response := range message.GetResponses() {
		n.stepRaft(response)
	}
}

func (n *Node) applyEntry(entry *raftpb.Entry, transaction raftstore.Transaction) (err error) {
	n.applied.Entry = raftstore.GetEntryID(entry)
	n.log.recordApplied(entry)
	command := entry.GetData()
	if len(command) == 0 {
		return nil // the first entry of a term
	}
	if entry.GetType() == raftpb.EntryConfChange {
		if command, err = n.applyMembershipChange(entry); err != nil {
			return err
		}
	}
	var attachment any
	if n.leadership.IsLeading {
		attachment = n.proposals.removeApplied()
	}
	if len(command) == 0 {
		return nil
	}
	return n.config.Application.Apply(Entry{Index: entry.GetIndex(), Command: command, Attachment: attachment}, transaction)
}

// SetExpectsProposal lets the leader leave a new commit index to its next append or heartbeat, which saves two messages for each follower.
func (n *Node) SetExpectsProposal(expectsProposal bool) { n.expectsProposal = expectsProposal }

// IsTrailing reports whether this is a follower of a busy leader that applied the same entries first:
// it learned of their commit with a later entry, and not from a message of its own.
func (n *Node) IsTrailing() bool {
	last, _ := n.log.cache.LastIndex() // raft.MemoryStorage cannot fail here
	return n.role != raft.StateLeader && n.noticedCommit < n.applied.Entry.Index && n.applied.Entry.Index < last
}

// GetLeadership returns the last Leadership reported to the application.
func (n *Node) GetLeadership() Leadership { return n.leadership }

// GetStatus describes the node.
func (n *Node) GetStatus() Status {
	return Status{
		Leadership: n.leadership,
		Applied:    n.applied.Entry.Index,
		Membership: n.applied.Membership,
		IsCurrent:  n.gate.isCurrent,
		Waiting:    n.describeWaiting(),
	}
}
