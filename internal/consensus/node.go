package consensus

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/civet-labs/cutlog/internal/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// TickInterval is how often the owner calls Tick.
const TickInterval = 10 * time.Millisecond

// Config is the environment of a Node.
type Config struct {
	Self        cluster.NodeID
	Storage     Storage
	Application Application
	Sender      protocol.Sender
	Random      *rand.Rand
	// ListSequencers returns the sequencers in the process's newest view, spares
	// included. An empty node asks them for the membership.
	ListSequencers func() []cluster.NodeID
	// GetNodeName names a node in Status.Waiting. It is optional.
	GetNodeName func(cluster.NodeID) string
	// Logger is optional.
	Logger *slog.Logger
	// RetainedEntries is how many applied entries stay in the log for lagging
	// members; 0 selects the default. Simulations lower it to force snapshots.
	RetainedEntries uint64
}

// Node is one member of a Raft group.
type Node struct{}

// NewNode returns a node at the start gate.
func NewNode(config Config) *Node { return &Node{} }

// Step handles a message, and returns false if it is not a consensus message.
func (n *Node) Step(now time.Duration, from protocol.Address, message protocol.Message) bool {
	return false
}

// HandleDisconnect reports that a connection to peer broke. It speeds up failover.
func (n *Node) HandleDisconnect(now time.Duration, peer protocol.Address) {}

// Tick advances the timers.
func (n *Node) Tick(now time.Duration) {}

// Process performs all queued work. An error is permanent: the process must exit.
func (n *Node) Process(now time.Duration) error { return nil }

// Propose queues a non-empty command, which the caller must not modify afterwards.
// Accepted commands are applied in order unless the Leadership changes.
func (n *Node) Propose(command []byte, token any) error { return ErrNotLeader }

// ReadIndex calls done from Process: with nil once the application reflects every
// command committed before this call, or with ErrNotLeader. Calls are batched.
func (n *Node) ReadIndex(done func(error)) {}

// ChangeMembership proposes a change, and a command that is applied atomically with it.
func (n *Node) ChangeMembership(kind ChangeKind, member cluster.NodeID, command []byte, token any) error {
	return ErrNotLeader
}

// Resign hands leadership over and stops campaigning, for a graceful stop.
// Wait, with a timeout, until GetLeadership().Leader is not this node.
func (n *Node) Resign() {}

// OverrideGate makes the node pass the start gate with the voters that answer.
// Committed entries that only the others hold may be lost.
func (n *Node) OverrideGate() {}

// GetLeadership returns the last Leadership reported to the application.
func (n *Node) GetLeadership() Leadership { return Leadership{} }

// GetStatus describes the node.
func (n *Node) GetStatus() Status { return Status{} }

// Storage is a MemoryStorage or a *DiskStorage. Its Reader sees applied entries.
type Storage interface{ Reader }

// Row is a key and value of the application's store.
type Row struct{ Key, Value []byte }

// MemoryStorage is a Storage for simulations.
type MemoryStorage struct{ Reader }

// NewMemoryStorage returns an empty storage.
func NewMemoryStorage() *MemoryStorage { return nil }

// Bootstrap initializes an empty storage. Every voter needs the same arguments.
func (s *MemoryStorage) Bootstrap(voters []cluster.NodeID, rows []Row) {}

// HasPendingWork reports whether CompleteFlush has anything to do.
func (s *MemoryStorage) HasPendingWork() bool { return false }

// CompleteFlush completes every pending operation. Call Node.Process afterwards.
func (s *MemoryStorage) CompleteFlush() {}

// Crash keeps a random prefix of the unflushed writes. A new Node may then use s.
func (s *MemoryStorage) Crash(random *rand.Rand) {}

// Clone returns an independent copy of the durable state.
func (s *MemoryStorage) Clone() *MemoryStorage { return nil }

// DiskConfig locates a DiskStorage.
type DiskConfig struct {
	// FS is Environment.FS.
	FS vfs.FS
	// Directory belongs to the storage alone, such as DataDirectory/raft.
	Directory string
	// Logger and Metrics are optional.
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// DiskStorage is the production Storage. Get and Scan are safe for concurrent
// use, without the mutex of the Node's owner.
type DiskStorage struct{ Reader }

// Bootstrap initializes directory, which must hold no state, as one of the first
// voters of a new group. Every voter needs the same voters and rows.
func Bootstrap(directory string, voters []cluster.NodeID, rows []Row) error { return nil }

// OpenDiskStorage opens or creates the storage. It sets a damaged directory aside and starts empty.
func OpenDiskStorage(config DiskConfig) (*DiskStorage, error) { return nil, nil }

// Run performs the disk operations until ctx ends or one fails. After each it
// calls notify, which must take the owner's mutex and call Node.Process.
func (s *DiskStorage) Run(ctx context.Context, notify func()) error { return nil }

// Close releases the files, after Run has returned and the Node is no longer used.
func (s *DiskStorage) Close() error { return nil }
