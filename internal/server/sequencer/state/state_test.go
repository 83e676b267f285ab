package state

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/checkpoint"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// mapStore implements consensus.Transaction.
type mapStore map[string][]byte

func (s mapStore) Set(key, value []byte) { s[string(key)] = slices.Clone(value) }

func (s mapStore) DeleteRange(start, end []byte) {
	maps.DeleteFunc(s, func(key string, _ []byte) bool { return string(start) <= key && key < string(end) })
}

func (s mapStore) Delete(key []byte) { delete(s, string(key)) }

func (s mapStore) Get(key []byte) ([]byte, bool, error) {
	value, found := s[string(key)]
	return value, found, nil
}

func (s mapStore) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	for _, key := range slices.Sorted(maps.Keys(s)) {
		if key >= string(start) && key < string(end) && !visit([]byte(key), s[key]) {
			break
		}
	}
	return nil
}

func newLoadedState(t testing.TB) (*State, mapStore) {
	store := mapStore{}
	for _, row := range MakeInitialRows(makeShardView()) {
		store.Set(row.Key, row.Value)
	}
	loaded, err := Load(store, MaxReplayedCuts)
	require.NoError(t, err)
	return loaded, store
}

// openNextSegment creates the agent if necessary, and closes its last segment at end.
func openNextSegment(s *State, store mapStore, agent string, end uint64) {
	s.acquireLog(store, &Command{Agent: agent, Writer: 1})
	open := &Command{
		Agent: agent, Writer: 1, End: end, Shard: 1, Replicas: [3]protocol.Replica{{Node: 1}, {Node: 2}, {Node: 3}},
	}
	if last := s.Logs[agent].Last; last != nil {
		open.Segment = last.ID
	}
	s.openSegment(store, open)
}

func encodeLogs(s *State) map[string][]byte {
	encoded := map[string][]byte{}
	for agent, log := range s.Logs {
		encoded[agent] = codec.Append(nil, log)
	}
	return encoded
}

func TestRandomCommandsKeepOrderDenseAndSurviveRestarts(t *testing.T) {
	const agentCount, stepCount = 6, 3000
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 0))
		// Large runs reach maxReplayedPositions, so that stale rows are rewritten.
		maxRunLength := uint64(3) << (2 * seed)
		s, store := newLoadedState(t)
		position, cutSequences := uint64(0), map[protocol.LogID]uint64{}
		for step := range stepCount {
			var tails []protocol.SegmentTail
			for _, live := range s.LiveSegments {
				if random.IntN(3) == 0 {
					tails = append(tails, protocol.SegmentTail{Segment: live.ID, Tail: live.Cut + random.Uint64N(maxRunLength)})
				}
			}
			if cut := s.applyCut(store, tails); cut != nil {
				require.Equal(t, position+1, cut.FirstPosition)
				for _, entry := range cut.Entries {
					require.Equal(t, cutSequences[entry.Log]+1, entry.First, "seed %d", seed)
					cutSequences[entry.Log] += entry.Count
					position += entry.Count
				}
			}
			if agent := fmt.Sprint("agent-", random.IntN(agentCount)); random.IntN(10) == 0 {
				end := random.Uint64N(maxRunLength)
				if log := s.Logs[agent]; log != nil {
					end += log.Last.Cut
				}
				openNextSegment(s, store, agent, end)
			}
			if step%250 == 0 {
				reloaded, err := Load(store, MaxReplayedCuts)
				require.NoError(t, err)
				require.Equal(t, encodeLogs(s), encodeLogs(reloaded), "seed %d, step %d", seed, step)
				require.Equal(t, s.Counters, reloaded.Counters)
				require.Equal(t, s.OpenCounts, reloaded.OpenCounts)
				require.Equal(t, s.OpenCountsByReplicaSet, reloaded.OpenCountsByReplicaSet)
				require.Equal(t, slices.Sorted(maps.Keys(s.ClosedSegments)), slices.Sorted(maps.Keys(reloaded.ClosedSegments)))
				s = reloaded
			}
		}
		require.Less(t, len(s.Segments), 4*agentCount, "fully cut segments leave memory")
	}
}

func TestRestartReplaysBoundedNumberOfCuts(t *testing.T) {
	s, store := newLoadedState(t)
	openNextSegment(s, store, "idle", 0)
	openNextSegment(s, store, "busy", 0)
	s.applyCut(store, []protocol.SegmentTail{{Segment: 1, Tail: 1}})
	for tail := range uint64(3 * MaxReplayedCuts) {
		s.applyCut(store, []protocol.SegmentTail{{Segment: 2, Tail: tail + 1}})
		require.LessOrEqual(t, s.LastCut-s.StoredCut, uint64(MaxReplayedCuts))
	}
	reloaded, err := Load(store, MaxReplayedCuts)
	require.NoError(t, err)
	require.Equal(t, encodeLogs(s), encodeLogs(reloaded))
}

func TestNoLogAlwaysWinsTies(t *testing.T) {
	const agentCount, cutCount = 4, 4000
	s, store := newLoadedState(t)
	for index := range agentCount {
		openNextSegment(s, store, fmt.Sprint("agent-", index), 0)
	}
	winCounts := map[protocol.LogID]int{}
	for tail := range uint64(cutCount) {
		var tails []protocol.SegmentTail
		for id := range uint64(agentCount) {
			tails = append(tails, protocol.SegmentTail{Segment: id + 1, Tail: tail + 1})
		}
		winCounts[s.applyCut(store, tails).Entries[0].Log]++
	}
	for log := range protocol.LogID(agentCount) {
		require.InEpsilon(t, cutCount/agentCount, winCounts[log+1], 0.1)
	}
}

func TestUnknownFormatIsRefused(t *testing.T) {
	_, err := Load(mapStore{string(prefixFormat): {formatVersion + 1}}, MaxReplayedCuts)
	require.ErrorContains(t, err, "format version 5")
}

func TestOldResultsAreForgotten(t *testing.T) {
	s, store := newLoadedState(t)
	for id := range uint64(2 * retainedResultCount) {
		require.NoError(t, s.applyRequest(store, &Command{Kind: CommandPutTag, RequestID: id + 1, TagName: "v1"}))
	}
	reloaded, err := Load(store, MaxReplayedCuts)
	require.NoError(t, err)
	require.Len(t, s.results.byID, retainedResultCount)
	require.Equal(t, s.results, reloaded.results)
}

func FuzzDecodeCommand(f *testing.F) {
	for kind := CommandNothing; kind <= CommandTrim; kind++ {
		f.Add(codec.Append(nil, &Command{
			Kind: kind, Agent: "a", Tails: []protocol.SegmentTail{{Segment: 1, Tail: 2}}, View: makeShardView(),
			Checkpoint: &checkpoint.Checkpoint{Number: 1}, SegmentKeys: []SegmentKey{{1, 2}},
		}))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var decoded, again Command
		if codec.Decode(data, &decoded) == nil {
			require.NoError(t, codec.Decode(codec.Append(nil, &decoded), &again))
			require.Equal(t, decoded, again)
		}
	})
}

// BenchmarkApplyCut applies cuts of 250 logs, chosen at random from 4,000.
func BenchmarkApplyCut(b *testing.B) {
	const agentCount, entryCount = 4000, 250
	s, store := newLoadedState(b)
	for index := range agentCount {
		openNextSegment(s, store, fmt.Sprint("agent-", index), 0)
	}
	random, tails := rand.New(rand.NewPCG(1, 1)), make([]protocol.SegmentTail, entryCount)
	for b.Loop() {
		for index := range tails {
			live := s.LiveSegments[random.IntN(agentCount)]
			tails[index] = protocol.SegmentTail{Segment: live.ID, Tail: live.Cut + 1}
		}
		delete(store, string(makeKey(prefixCut, s.LastCut)))
		s.applyCut(store, tails)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(s.LastPosition), "ns/change")
	b.ReportMetric(float64(len(store[string(makeKey(prefixCut, s.LastCut))]))/entryCount, "bytes/change")
}

// makeShardView has only a shard of the log servers 1 to 3.
func makeShardView() *cluster.View {
	return &cluster.View{ClusterID: "test", Shards: []cluster.Shard{{ID: 1, Members: [cluster.ReplicaCount]cluster.NodeID{1, 2, 3}}}}
}
