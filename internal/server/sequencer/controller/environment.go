// Package controller has what the controllers of a sequencer share: the state, the nodes' health, and the proposal of commands.
package controller

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/archive"
	"github.com/civet-labs/cutlog/internal/server/sequencer/consensus"
	"github.com/civet-labs/cutlog/internal/server/sequencer/liveness"
	"github.com/civet-labs/cutlog/internal/server/sequencer/raftstore"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

// RaftLog is the part of consensus.Node that every controller may use.
type RaftLog interface {
	Propose(command []byte, attachment any) error
	ReadIndex(done func(error))
	GetLeadership() consensus.Leadership
}

// Environment is shared by the controllers of one sequencer. They read it, and change state only by proposing commands.
type Environment struct {
	// These fields are those of sequencing.Config, with their defaults applied.
	Self             cluster.NodeID
	Storage          raftstore.Reader
	Sender           protocol.Sender
	Random           *rand.Rand
	Views            *cluster.ViewHolder
	GrantKey         []byte
	ReplaceAfter     time.Duration
	Limits           Limits
	HostDirectory    string
	GetWallTime      func() time.Time
	ReadInBackground func(read func() error, finish func()) bool
	Logger           *slog.Logger

	Raft  RaftLog
	Now   time.Duration
	State *state.State
	Peers *liveness.Tracker
	// IsShortOfSpace means that this sequencer's disk needs covered rows to be deleted.
	IsShortOfSpace bool
	CheckpointLag  CheckpointLag

	Leadership consensus.Leadership
	// ServingTerm is nil unless this sequencer leads, and has finished its takeover.
	ServingTerm *Term
	Totals      Totals
}

// Term is the environment of the controllers that exist for one term as leader.
type Term struct {
	*Environment
	Since time.Duration
}

// HasEnded must be checked by a callback that can outlive the term.
func (t *Term) HasEnded() bool { return t.ServingTerm != t }

// Totals counts events since the start of the process.
type Totals struct {
	LeaderChanges, Recoveries, Replacements, CheckpointFailures, ScrubbedBytes uint64
}

// Propose calls done, which may be nil, when proposed is applied in this term. It fails if Raft refuses the proposal.
func (e *Environment) Propose(proposed *state.Command, done func(error)) error {
	return e.Raft.Propose(codec.Append(nil, proposed), done)
}

// GetNodeName also names a node that the view lacks.
func (e *Environment) GetNodeName(id cluster.NodeID) string {
	if node, found := e.Views.Get().FindNode(id); found {
		return node.Name
	}
	return fmt.Sprintf("node %d", id)
}

// FormatNodeNames lists at most maxListedNameCount names.
func (e *Environment) FormatNodeNames(ids []cluster.NodeID) string {
	var names []string
	for _, id := range ids[:min(len(ids), maxListedNameCount)] {
		names = append(names, e.GetNodeName(id))
	}
	if len(ids) > maxListedNameCount {
		names = append(names, "and others")
	}
	return strings.Join(names, ", ")
}

// IsRestorePending reports whether the process has a restored history's ID, and the applied state is still that of the copies.
func (e *Environment) IsRestorePending() bool {
	stored, historyID := e.State.View, e.Views.Get().HistoryID
	return stored.HistoryID != historyID && stored.Version > 0 && cluster.IsRestoredHistoryID(historyID)
}

// IsStateServable is false while the applied state may give positions another meaning than the other nodes' history has.
func (e *Environment) IsStateServable() bool { return e.State.Loss == "" && !e.IsRestorePending() }

// DescribeArchiveRestore returns the remedy for lost commits in a cluster with an archive.
func (e *Environment) DescribeArchiveRestore() string {
	return "start them on their current disks, or restore from the archive with " +
		archive.DescribeRestore(e.State.View.ArchiveURL, e.HostDirectory)
}

// maxListedNameCount bounds the node names in one message.
const maxListedNameCount = 6

// MergeSorted returns the distinct elements of both slices, in ascending order.
func MergeSorted(first, second []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(first, second))))
}

// GetMajority returns the size of a quorum among voterCount voters.
func GetMajority(voterCount int) int { return voterCount/2 + 1 }

// GetUnixMilliseconds returns the wall time.
func (e *Environment) GetUnixMilliseconds() uint64 {
	return uint64(max(e.GetWallTime().UnixMilli(), 0))
}
