package consensus

import (
	"container/heap"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/raftstore"
	"github.com/civet-labs/cutlog/internal/testutil/raftstoretest"
)

const maxEventCount = 1_000_000

// group simulates a Raft group in virtual time. A violated invariant panics.
type group struct {
	random  *rand.Rand
	now     time.Duration
	events  eventQueue
	serial  int
	members []*member // the ID of members[i] is i+1

	retainedEntries uint64
	lossRate        float64
	duplicationRate float64
	// delayRate is the share of messages that take up to 2 s.
	delayRate float64
	blocked   map[[2]cluster.NodeID]bool

	// history holds the hash chain of the commands that any member has applied.
	history         []uint32
	leaders         map[uint64]cluster.NodeID
	membership      Membership
	pastMemberships []Membership
	commandCount    uint64
	restoreCount    int
	readCount       int
	recordCount     int
}

type event struct {
	time   time.Duration
	serial int
	run    func()
}

type eventQueue []event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q eventQueue) Less(i, j int) bool {
	return q[i].time < q[j].time || q[i].time == q[j].time && q[i].serial < q[j].serial
}
func (q *eventQueue) Push(added any) { *q = append(*q, added.(event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// member is a node with its disk and its application.
type member struct {
	group     *group
	id        cluster.NodeID
	storage   *raftstoretest.MemoryStorage
	node      *Node // nil while stopped
	flushTime time.Duration
	// resumeTime is the end of a pause.
	resumeTime time.Duration
	isFlushing bool
	// hasLostData is set from a wipe or rollback until the node is current again.
	hasLostData bool
	origin      protocol.DirectoryOrigin
	// rival is another machine with this node's ID. Only the one in group.members receives messages.
	rival *member
	// isDead keeps the node from starting.
	isDead   bool
	oldDisks []*raftstoretest.MemoryStorage

	appliedCount int
	chain        uint32
}

func newGroup(seed uint64, voterCount int) *group {
	g := &group{
		random:  rand.New(rand.NewPCG(seed, 1)),
		blocked: map[[2]cluster.NodeID]bool{},
		leaders: map[uint64]cluster.NodeID{},
	}
	for range voterCount {
		g.membership.Voters = append(g.membership.Voters, g.addMember().id)
	}
	for _, m := range g.members {
		m.storage.Bootstrap(g.membership.Voters, nil)
	}
	return g
}

func (g *group) addMember() *member {
	m := &member{group: g, id: cluster.NodeID(len(g.members) + 1), storage: raftstoretest.NewMemoryStorage(), flushTime: time.Millisecond}
	g.members = append(g.members, m)
	return m
}

func (g *group) getMember(id cluster.NodeID) *member { return g.members[id-1] }

func (g *group) listIDs() (ids []cluster.NodeID) {
	for _, m := range g.members {
		ids = append(ids, m.id)
	}
	return ids
}

func (g *group) startAll() {
	for _, m := range g.members {
		m.start()
	}
}

func (g *group) schedule(delay time.Duration, run func()) {
	if g.serial++; g.serial > maxEventCount {
		panic("no convergence: the nodes exchange messages without end")
	}
	heap.Push(&g.events, event{g.now + delay, g.serial, run})
}

func (g *group) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(g.random.Int64N(int64(limit)))
}

// runUntil runs until condition holds, and reports whether it did within timeout.
func (g *group) runUntil(timeout time.Duration, condition func() bool) bool {
	for deadline := g.now + timeout; !condition(); {
		if len(g.events) == 0 || g.events[0].time > deadline {
			g.now = deadline
			return false
		}
		next := heap.Pop(&g.events).(event)
		g.now = next.time
		next.run()
	}
	return true
}

func (g *group) runFor(duration time.Duration) { g.runUntil(duration, func() bool { return false }) }

func (g *group) isolate(id cluster.NodeID) {
	for _, other := range g.members {
		g.blocked[[2]cluster.NodeID{id, other.id}], g.blocked[[2]cluster.NodeID{other.id, id}] = true, true
	}
}

// findLeader returns the running leader with the highest term, or nil.
func (g *group) findLeader() (leader *member) {
	for _, m := range g.members {
		if m.isRunning() && m.node.leadership.IsLeading && (leader == nil || m.node.leadership.Term > leader.node.leadership.Term) {
			leader = m
		}
	}
	return leader
}

// startLoad makes every member that believes it leads propose and read, once per interval.
func (g *group) startLoad(interval time.Duration) {
	for _, m := range g.members {
		if m.isRunning() && m.node.leadership.IsLeading {
			m.propose()
			m.read()
			m.process()
		}
	}
	g.schedule(interval, func() { g.startLoad(interval) })
}

// waitForConvergence reports whether every member becomes current and applies a new command.
func (g *group) waitForConvergence(timeout time.Duration) bool {
	expectedCount := len(g.history) + 1
	return g.runUntil(timeout, func() bool {
		return !slices.ContainsFunc(g.members, func(m *member) bool {
			return g.membership.Contains(m.id) && (m.node == nil || !m.node.gate.isCurrent || m.appliedCount < expectedCount)
		})
	})
}

func (m *member) isRunning() bool { return m.node != nil && m.group.now >= m.resumeTime }

func (m *member) start() {
	if m.node != nil || m.isDead {
		return
	}
	g := m.group
	m.node, m.resumeTime, m.isFlushing = NewNode(Config{
		Self: m.id, Storage: m.storage, Application: m, Sender: m, Random: g.random, ListSequencers: g.listIDs,
		RetainedEntries: g.retainedEntries, chunkBytes: 512,
		GetOrigin: func() protocol.DirectoryOrigin { return m.origin },
	}), 0, false
	var tick func()
	tick = func() {
		m.node.Tick(g.now)
		m.scheduleInput(TickInterval, tick)
	}
	m.scheduleInput(g.drawDuration(TickInterval), tick)
}

// scheduleInput runs input and Process after delay and any pause, unless the node has stopped.
func (m *member) scheduleInput(delay time.Duration, input func()) {
	node := m.node
	m.group.schedule(delay, func() {
		switch {
		case m.node != node || node == nil:
		case !m.isRunning():
			m.scheduleInput(m.resumeTime-m.group.now, input)
		default:
			input()
			m.process()
		}
	})
}

func (m *member) process() {
	g := m.group
	if err := m.node.Process(g.now); err != nil {
		panic(err)
	}
	if first, _ := m.node.log.cache.FirstIndex(); first+uint64(len(m.node.log.appliedSizes)) != m.node.applied.Entry.Index+1 {
		panic(fmt.Sprintf("node %d has %d sizes for entries %d to %d",
			m.id, len(m.node.log.appliedSizes), first, m.node.applied.Entry.Index))
	}
	m.hasLostData = m.hasLostData && !m.node.gate.isCurrent
	if m.node.applied.Membership.Index > g.membership.Index {
		g.pastMemberships, g.membership = append(g.pastMemberships, g.membership), m.node.applied.Membership
	}
	if m.storage.HasPendingWork() && !m.isFlushing {
		m.isFlushing = true
		recordCount := m.storage.CountPendingRecords()
		m.scheduleInput(m.flushTime, func() {
			// Records that arrived during this flush wait for the next.
			m.storage.CompleteRecords(recordCount)
			m.isFlushing = false
			g.recordCount += recordCount
		})
	}
}

// crash cuts the power.
func (m *member) crash() {
	m.node = nil
	m.storage.Crash(m.group.random)
}

// kill also breaks the connections.
func (m *member) kill() {
	m.crash()
	for _, other := range m.group.members {
		other.scheduleInput(time.Millisecond, func() { other.node.HandleDisconnect(m.group.now, protocol.AddressOf(m.id)) })
	}
}

func (m *member) replaceDisk(storage *raftstoretest.MemoryStorage) {
	m.node, m.storage, m.hasLostData = nil, storage, true
}

// Send implements protocol.Sender. A delayed message can reach a later process.
func (m *member) Send(to protocol.Address, message protocol.Message) bool {
	g, target := m.group, m.group.getMember(to.GetNode())
	if g.blocked[[2]cluster.NodeID{m.id, target.id}] || g.random.Float64() < g.lossRate {
		return true
	}
	decoded, err := protocol.DecodeMessage(protocol.AppendMessage(nil, message))
	if err != nil {
		panic(err)
	}
	for isDue := true; isDue; isDue = g.random.Float64() < g.duplicationRate {
		delay := 500 * time.Microsecond
		if g.random.Float64() < g.delayRate {
			delay += g.drawDuration(2 * time.Second >> g.random.IntN(10))
		}
		g.schedule(delay, func() {
			target.scheduleInput(0, func() { target.node.Step(g.now, protocol.AddressOf(m.id), decoded) })
		})
	}
	return true
}

func (m *member) buildCommand() []byte {
	m.group.commandCount++
	return binary.BigEndian.AppendUint64(nil, m.group.commandCount)
}

func (m *member) propose() {
	command := m.buildCommand()
	if err := m.node.Propose(command, string(command)); err != nil {
		panic(err)
	}
}

func (m *member) read() {
	expectedCount := len(m.group.history)
	m.node.ReadIndex(func(err error) {
		if err == nil {
			m.group.readCount++
			if m.appliedCount < expectedCount {
				panic(fmt.Sprintf("node %d reads %d commands after %d were applied", m.id, m.appliedCount, expectedCount))
			}
		}
	})
}

func encodeRowKey(number int) []byte {
	return binary.BigEndian.AppendUint32([]byte("r"), uint32(number))
}

func (m *member) checkChain() {
	g := m.group
	if m.appliedCount == len(g.history) {
		g.history = append(g.history, m.chain)
	}
	if g.history[m.appliedCount] != m.chain {
		panic(fmt.Sprintf("node %d has a different command number %d", m.id, m.appliedCount))
	}
	m.appliedCount++
}

// Restore implements Application, and checks the whole stored history.
func (m *member) Restore(store raftstore.Reader) error {
	if m.node.snapshotReceiver.installCount == 0 && m.node.log.checkpointIndex > 1 && m.node.gate.hasPassed {
		m.group.restoreCount++
	}
	m.appliedCount, m.chain = 0, 0
	return store.Scan(nil, nil, func(_, value []byte) bool {
		m.chain = binary.BigEndian.Uint32(value)
		m.checkChain()
		return true
	})
}

// Apply implements Application.
func (m *member) Apply(entry Entry, store raftstore.Transaction) error {
	if isOwn := m.node.leadership.IsLeading; isOwn && entry.Attachment != string(entry.Command) || !isOwn && entry.Attachment != nil {
		return fmt.Errorf("command %x has attachment %x", entry.Command, entry.Attachment)
	}
	m.chain = crc32.Update(m.chain, crc32.IEEETable, binary.BigEndian.AppendUint64(slices.Clone(entry.Command), entry.Index))
	store.Set(encodeRowKey(m.appliedCount), binary.BigEndian.AppendUint32(nil, m.chain))
	m.checkChain()
	return nil
}

// ObserveLeadership implements Application.
func (m *member) ObserveLeadership(leadership Leadership) {
	if leadership.Leader == 0 {
		return
	}
	if other, found := m.group.leaders[leadership.Term]; found && other != leadership.Leader {
		panic(fmt.Sprintf("nodes %d and %d both lead term %d", other, leadership.Leader, leadership.Term))
	}
	m.group.leaders[leadership.Term] = leadership.Leader
}
