package ordering

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/resolver/logtable"
)

// backlogSequencer sends the cuts that a watch allows, from a backlog of equal ones.
type backlogSequencer struct {
	next, through, sentCount uint64
}

func (s *backlogSequencer) Send(_ protocol.Address, message protocol.Message) bool {
	if watch, isWatch := message.(*protocol.WatchCuts); isWatch {
		if s.through = watch.Through; watch.Rewind || watch.Next > s.next {
			s.next = watch.Next
		}
	}
	return true
}

// The cuts are those of 300,000 changes a second. The test drops received positions in place of the pipeline.
func TestBacklogOfLargeCutsIsSentAboutOnce(t *testing.T) {
	const cutCount, cutSize, takenPerStep = 20_000, 2400, 4000
	sequencer := new(backlogSequencer)
	machine := New(Config{
		Sender: sequencer, Random: rand.New(rand.NewPCG(1, 1)), Cursor: Cursor{Logs: new(logtable.Table)},
		Views: cluster.NewViewHolder(&cluster.View{Nodes: []cluster.Node{{ID: 1, Role: cluster.Sequencer}}}),
	})
	for now := time.Duration(0); machine.cuts.takenPosition < cutCount*cutSize; now += 10 * time.Millisecond {
		require.Less(t, now, 10*time.Minute)
		machine.Tick(now)
		message := &protocol.Cuts{Leader: 1, Term: 1, LastNumber: cutCount, LastPosition: cutCount * cutSize}
		for ; sequencer.next <= min(sequencer.through, cutCount); sequencer.next++ {
			first := (sequencer.next-1)*cutSize + 1
			entry := protocol.CutEntry{Log: 1, Segment: 1, Shard: 1, First: first, Count: cutSize}
			message.Cuts = append(message.Cuts, protocol.Cut{Number: sequencer.next, FirstPosition: first, Entries: []protocol.CutEntry{entry}})
			sequencer.sentCount++
		}
		machine.Step(now, 1, message)
		machine.cuts.takenPosition = min(machine.cuts.takenPosition+takenPerStep, machine.cuts.receivedPosition)
	}
	t.Logf("%d cuts were sent", sequencer.sentCount)
	require.Less(t, sequencer.sentCount, uint64(cutCount*5/4))
}
