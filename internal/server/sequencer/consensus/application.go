package consensus

import (
	"errors"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/raftstore"
)

// Errors of Propose, ReadIndex and ChangeMembership.
var (
	ErrNotLeader         = errors.New("this sequencer is not the leader")
	ErrOverloaded        = errors.New("too many Raft proposals are uncommitted")
	ErrChangeInProgress  = errors.New("another change of the sequencer membership is in progress")
	ErrInvalidMembership = errors.New("invalid change of the sequencer membership")
	ErrLearnerBehind     = errors.New("the new sequencer has not caught up yet")
)

// Entry is a committed command.
type Entry struct {
	Index   uint64
	Command []byte
	// Attachment is the argument of Propose on the node that proposed the command and
	// has led since. It is nil everywhere else.
	Attachment any
}

// Leadership is what a node knows about the leader.
type Leadership struct {
	// Leader is 0 if none is known.
	Leader cluster.NodeID
	Term   uint64
	// IsLeading is set once this node is the leader and has applied every entry
	// of earlier terms. When it is cleared or Term changes, the outcome of
	// unapplied proposals is unknown.
	IsLeading bool
}

// Application is the replicated state machine. An error from it stops the node.
type Application interface {
	// Restore replaces all in-memory state with that in store, which is empty on
	// a new or wiped node. The first Process calls it, as does each snapshot.
	Restore(store raftstore.Reader) error
	// Apply executes a committed command. It must be deterministic.
	Apply(entry Entry, store raftstore.Transaction) error
	// ObserveLeadership reports each change of Leadership.
	ObserveLeadership(leadership Leadership)
}

// ChangeKind is the type of a membership change.
type ChangeKind uint8

// A node joins as a learner and is promoted once it has caught up.
const (
	AddLearner ChangeKind = iota + 1
	PromoteLearner
	RemoveMember
)

// Membership lists the voters and the learners.
type Membership = protocol.Membership

// Status describes a node.
type Status struct {
	Leadership
	Applied    uint64
	Membership Membership
	// IsCurrent is set once the node has passed the start gate and reached its floor.
	IsCurrent bool
	// Waiting says in plain terms what the node waits for, and for whom. It is
	// empty on a current member that knows a leader, and on a spare.
	Waiting string
}
