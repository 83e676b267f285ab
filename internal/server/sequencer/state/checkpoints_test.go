package state

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/checkpoint"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
)

func prepareAndCommit(s *State, store mapStore, result checkpoint.Checkpoint) {
	result.SetPredecessor(s.Committed.Checkpoint)
	s.prepareCheckpoint(store, result, checkpoint.RestorePoints{})
	s.commitCheckpoint(store, result)
}

func TestPreparedCheckpointIsNeverAbandoned(t *testing.T) {
	s, store := newLoadedState(t)
	prepared := checkpoint.Checkpoint{Number: 1, MarkerNumber: 1}
	s.beginAttempt(store)
	s.commitCheckpoint(store, prepared)
	s.prepareCheckpoint(store, prepared, checkpoint.RestorePoints{})
	s.beginAttempt(store)
	require.NotNil(t, s.setView(store, &cluster.View{ArchiveURL: "s3://other"}))
	require.Zero(t, s.Committed)

	reloaded, err := Load(store, MaxReplayedCuts)
	require.NoError(t, err)
	reloaded.commitCheckpoint(store, prepared)
	require.Equal(t, prepared, reloaded.Committed.Checkpoint)
}

func TestOnlyLastAttemptCommits(t *testing.T) {
	s, store := newLoadedState(t)
	s.beginAttempt(store)
	s.beginAttempt(store)
	prepareAndCommit(s, store, checkpoint.Checkpoint{Number: 1})
	require.Nil(t, s.setView(store, &cluster.View{ArchiveURL: "s3://test"}))
	prepareAndCommit(s, store, checkpoint.Checkpoint{Number: 2})
	require.Zero(t, s.Committed)

	s.beginAttempt(store)
	prepareAndCommit(s, store, checkpoint.Checkpoint{Number: 3})
	require.NotNil(t, s.setView(store, &cluster.View{ArchiveURL: "s3://other"}))
}

func TestRandomCheckpointsAndTrimsSurviveRestarts(t *testing.T) {
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 0))
		s, store := newLoadedState(t)
		var archived Archived
		var expectedCuts map[string]uint64
		for range 1500 {
			s.replayedCutLimit = 1 + 4*seed
			agent := fmt.Sprint("agent-", random.IntN(int(s.lastLog)%16+1))
			switch log, choice := s.Logs[agent], random.IntN(40); {
			case log == nil:
				openNextSegment(s, store, agent, 0)
			case choice == 0:
				s.beginAttempt(store)
				archived, expectedCuts = Archived{Counters: s.Counters}, map[string]uint64{}
				for name, log := range s.Logs {
					expectedCuts[name] = log.getCut()
				}
			case choice == 1 && s.Begun.Number != 0:
				require.NoError(t, archived.ReadLogs(store))
				for _, log := range archived.logs {
					require.Equal(t, expectedCuts[log.agent], log.cut, "seed %d", seed)
				}
				prepareAndCommit(s, store, s.Begun.Checkpoint)
				trimEverything(s, store)
			case choice == 2:
				reloaded, err := Load(store, MaxReplayedCuts)
				require.NoError(t, err)
				require.Equal(t, encodeLogs(s), encodeLogs(reloaded), "seed %d", seed)
				require.Equal(t, s.CheckpointState, reloaded.CheckpointState, "seed %d", seed)
				s = reloaded
			case choice < 8:
				openNextSegment(s, store, agent, log.Last.Cut+random.Uint64N(3))
			default:
				s.applyCut(store, []protocol.SegmentTail{{Segment: log.Live[0].ID, Tail: log.getCut() + 2}})
			}
		}
		require.NotZero(t, s.TrimmedCut)
		require.LessOrEqual(t, s.TrimmedCut, s.Committed.Cut)
		require.Less(t, len(store), 500, "seed %d", seed)
	}
}

// trimEverything applies commands that also name the rows which must stay.
func trimEverything(s *State, store mapStore) {
	for cut := s.LastCut; cut > s.TrimmedCut; cut-- {
		s.trimRows(store, &Command{Cut: cut})
	}
	for id := range s.LastSegment {
		s.trimRows(store, &Command{SegmentKeys: []SegmentKey{{1, id + 1}}})
	}
}

func FuzzDecodeArchivedState(f *testing.F) {
	f.Add(codec.Append(nil, &Archived{
		Counters: Counters{LastCut: 1, LastPosition: 3, lastLog: 1}, logs: []archivedLog{{1, "a", 1, 1, 3}}, Tags: []protocol.Tag{{Name: "v1"}},
	}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var archived Archived
		if codec.Decode(data, &archived) != nil {
			return
		}
		store, logs := mapStore{}, new(LogRestorer)
		for _, row := range append(archived.MakeRows(makeShardView(), checkpoint.Checkpoint{Number: 1}), logs.MakeResidentRows(&archived)...) {
			store.Set(row.Key, row.Value)
		}
		loaded, err := Load(store, MaxReplayedCuts)
		require.NoError(t, err)
		require.Equal(t, archived.Counters, loaded.Counters)
	})
}

// BenchmarkBeginAttempt measures the only step of a checkpoint that delays cuts, with 100 shards.
func BenchmarkBeginAttempt(b *testing.B) {
	for _, segmentCount := range []int{4000, 100_000} {
		b.Run(fmt.Sprint(segmentCount), func(b *testing.B) {
			s, store := newLoadedState(b)
			for index := range segmentCount {
				openNextSegment(s, store, fmt.Sprint("agent-", index), 0)
			}
			clear(s.OpenCounts)
			for index, live := range s.LiveSegments {
				live.Shard = cluster.ShardID(index%100 + 1)
				s.OpenCounts[live.Shard]++
			}
			live := s.LiveSegments
			rand.New(rand.NewPCG(1, 1)).Shuffle(segmentCount, func(x, y int) { live[x], live[y] = live[y], live[x] })
			for b.Loop() {
				s.beginAttempt(store)
			}
		})
	}
}
