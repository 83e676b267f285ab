package takeover

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/consensus"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
	"github.com/civet-labs/cutlog/internal/server/sequencer/liveness"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

// threeVoters is a Raft group of the nodes 1 to 3.
type threeVoters struct{ RaftMember }

func (threeVoters) GetStatus() (status consensus.Status) {
	status.Membership.Voters = []cluster.NodeID{1, 2, 3}
	return status
}

func (threeVoters) IsMajorityInPlace() bool { return false }

// newInspectorWithSilentVoter runs on voter 1, whose directory is in place. Voter 2 runs on a copy, and voter 3 has
// stopped. The log servers 4 to 6 have logServerOrigin.
func newInspectorWithSilentVoter(logServerOrigin protocol.DirectoryOrigin) *inspector {
	env := &controller.Environment{Self: 1, State: state.New()}
	env.Peers = liveness.NewTracker(env.Self, func() time.Duration { return env.Now }, func() bool { return true })
	view := &cluster.View{HistoryID: "history", Version: 1, Shards: []cluster.Shard{{ID: 1, Members: [3]cluster.NodeID{4, 5, 6}}}}
	for id := cluster.NodeID(1); id <= 6; id++ {
		view.Nodes = append(view.Nodes, cluster.Node{ID: id, Name: fmt.Sprint("node-", id)})
	}
	env.State.View, env.Views = view, cluster.NewViewHolder(view)
	recordOrigin := func(id cluster.NodeID, origin protocol.DirectoryOrigin) {
		report := protocol.WitnessReport{HistoryID: view.HistoryID, Origin: origin, IsConfirmed: origin == protocol.OriginInPlace}
		env.Peers.RecordHeartbeat(id, &protocol.Heartbeat{Boot: 1, ViewVersion: view.Version, Witness: report})
	}
	recordOrigin(3, protocol.OriginInPlace)
	env.Now += 2 * liveness.DownTimeout
	recordOrigin(1, protocol.OriginInPlace)
	recordOrigin(2, protocol.OriginCopy)
	for _, id := range view.Shards[0].Members {
		recordOrigin(id, logServerOrigin)
	}
	return &inspector{Environment: env, raft: threeVoters{}}
}

func TestSilentVoterMayRunOnACopy(t *testing.T) {
	_, waitReason := newInspectorWithSilentVoter(protocol.OriginInPlace).detectRestore()
	require.Contains(t, waitReason, "so it waits for node-3")
}

func TestSilentVoterNeverCompletesTheMajorityOfARestore(t *testing.T) {
	tested := newInspectorWithSilentVoter(protocol.OriginCopy)
	for _, tested.isOverridden = range []bool{false, true} {
		isRestored, waitReason := tested.detectRestore()
		require.False(t, isRestored)
		require.Equal(t, tested.isOverridden, waitReason == "")
	}
}
