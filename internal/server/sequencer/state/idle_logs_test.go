package state

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/checkpoint"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/raftstore"
)

// evictionFixture applies the same commands to a state that evicts, and to a reference that never does.
type evictionFixture struct {
	*testing.T
	random                *rand.Rand
	state, reference      *State
	store, referenceStore mapStore
	// lookups has one for each agent, from any earlier time.
	lookups map[string]*LogLookup
}

func newEvictionFixture(t *testing.T, seed uint64) *evictionFixture {
	f := &evictionFixture{T: t, random: rand.New(rand.NewPCG(seed, 0)), lookups: map[string]*LogLookup{}}
	f.state, f.store = newLoadedState(t)
	f.reference, f.referenceStore = newLoadedState(t)
	f.state.replayedCutLimit = 1 + 4*seed
	return f
}

func applyEncoded(t *testing.T, s *State, store mapStore, command Command) {
	var decoded Command
	require.NoError(t, codec.Decode(codec.Append(nil, &command), &decoded))
	_, err := s.Apply(store, &decoded)
	require.NoError(t, err)
}

func (f *evictionFixture) applyToBoth(command Command) {
	applyEncoded(f.T, f.reference, f.referenceStore, command)
	command.Lookup = f.lookups[command.Agent]
	applyEncoded(f.T, f.state, f.store, command)
}

func findStoredLog(t *testing.T, s *State, store raftstore.Reader, agent string) (*Log, *LogLookup) {
	lookup, err := LookUpLog(store, agent)
	require.NoError(t, err)
	log, isKnown := s.FindLog(agent, lookup)
	require.True(t, isKnown)
	return log, lookup
}

func (f *evictionFixture) runSteps(count int) {
	for range count {
		agent := fmt.Sprint("agent-", f.random.IntN(12))
		found, lookup := findStoredLog(f.T, f.state, f.store, agent)
		log := f.reference.Logs[agent]
		if require.Equal(f, log == nil, found == nil); log == nil {
			log = new(Log)
		} else {
			require.Equal(f, codec.Append(nil, log), codec.Append(nil, found))
		}
		if f.state.Logs[agent] == nil && f.random.IntN(2) == 0 {
			f.lookups[agent] = lookup
		}
		switch choice := f.random.IntN(8); {
		case choice < 2:
			applyEncoded(f.T, f.state, f.store, Command{Kind: CommandEvictLogs, Agents: append(f.state.SelectEvictions(2, 2), agent)})
		case len(log.Live) > 0 && choice < 5:
			f.applyToBoth(Command{Kind: CommandCut, Tails: []protocol.SegmentTail{{Segment: log.Live[0].ID, Tail: log.getCut() + 1}}})
		case len(log.Live) > 0:
			f.applyToBoth(Command{Kind: CommandClose, Segment: log.Last.ID, End: log.getCut() + f.random.Uint64N(2)})
		case log.Owner == 0 || choice < 5:
			f.applyToBoth(Command{Kind: CommandAcquire, Agent: agent, Writer: f.random.Uint64() | 1, Generation: log.Generation})
		default:
			f.applyToBoth(Command{
				Kind: CommandOpen, Agent: agent, Writer: log.Owner, Segment: f.state.LastSegment, Shard: 1,
				Replicas: [3]protocol.Replica{{Node: 1}, {Node: 2}, {Node: 3}},
			})
		}
	}
}

// restoreCopies drops the last cut, whose log may be evicted.
func (f *evictionFixture) restoreCopies() {
	restore := Command{Kind: CommandRestore, View: makeShardView(), Segment: f.state.LastSegment, DropsUncut: true}
	if cut, err := readCut(f.store, f.state.LastCut); err == nil {
		restore.ShortSegments = []protocol.SegmentTail{{Segment: cut.Entries[0].Segment, Tail: cut.Entries[0].First - 1}}
	}
	f.applyToBoth(restore)
}

func TestEvictionsChangeNoLog(t *testing.T) {
	for seed := range uint64(6) {
		f := newEvictionFixture(t, seed)
		for range 40 {
			switch f.runSteps(30); f.random.IntN(4) {
			case 0:
				f.restoreCopies()
			case 1:
				reloaded, err := Load(f.store, f.state.replayedCutLimit)
				require.NoError(t, err)
				require.Equal(t, encodeLogs(f.state), encodeLogs(reloaded))
				f.state = reloaded
			}
		}
		require.Equal(t, f.reference.LastPosition, f.state.LastPosition)
		require.Greater(t, f.state.EvictionCount, uint64(50))
	}
}

func TestArchiveHasEveryLogAlthoughTheyMoveWhileItIsRead(t *testing.T) {
	for seed := range uint64(6) {
		f, files, archivedCount := newEvictionFixture(t, seed), []ArchivedEvictions{}, uint64(0)
		for round := range 15 {
			if f.runSteps(f.random.IntN(60)); round%5 == 4 {
				f.applyToBoth(Command{Kind: CommandRestore, View: makeShardView(), Segment: f.state.LastSegment})
			}
			archived, expected := Archived{Counters: f.state.Counters, EvictionCounters: f.state.EvictionCounters}, map[string]archivedLog{}
			for agent, log := range f.reference.Logs {
				expected[agent] = makeArchivedLog(log)
			}
			for f.runSteps(f.random.IntN(20)); archivedCount < archived.EvictionCount; f.runSteps(f.random.IntN(10)) {
				file, through, err := ReadEvictions(f.store, archivedCount+1, archived.EvictionCount, 2)
				require.NoError(t, err)
				files, archivedCount = append(files, file), through
			}
			require.NoError(t, archived.ReadLogs(f.store))

			var restorer LogRestorer
			rows, store := append(archived.MakeRows(makeShardView(), checkpoint.Checkpoint{}), restorer.MakeResidentRows(&archived)...), mapStore{}
			for _, file := range slices.Backward(files) {
				rows = append(rows, restorer.MakeEvictedRows(file)...)
			}
			require.NoError(t, restorer.CheckLogs(&archived))
			for _, row := range rows {
				store.Set(row.Key, row.Value)
			}
			restored, err := Load(store, MaxReplayedCuts)
			require.NoError(t, err)
			for agent, log := range expected {
				found, _ := findStoredLog(t, restored, store, agent)
				require.Equal(t, []uint64{uint64(log.id), log.cut}, []uint64{uint64(found.ID), found.getCut()})
				require.GreaterOrEqual(t, found.Epoch, log.epoch)
				require.GreaterOrEqual(t, found.Generation, log.generation)
			}
		}
	}
}

func newStoreWithEvictedLog(t *testing.T) (*State, mapStore) {
	s, store := newLoadedState(t)
	applyEncoded(t, s, store, Command{Kind: CommandAcquire, Agent: "a", Writer: 1})
	applyEncoded(t, s, store, Command{Kind: CommandEvictLogs, Agents: []string{"a"}})
	require.Empty(t, s.Logs)
	return s, store
}

// writeOnlyStore fails the test at any read.
type writeOnlyStore struct {
	mapStore
	t *testing.T
}

func (s writeOnlyStore) Get(key []byte) ([]byte, bool, error) {
	s.t.Errorf("Apply read the row %q", key)
	return s.mapStore.Get(key)
}

func TestCommandWithAValidLookupReadsNoRow(t *testing.T) {
	s, store := newStoreWithEvictedLog(t)
	for agent, generation := range map[string]uint64{"a": 1, "new": 0} {
		_, lookup := findStoredLog(t, s, store, agent)
		acquire := &Command{Kind: CommandAcquire, Agent: agent, Writer: 2, Generation: generation, Lookup: lookup}
		_, err := s.Apply(writeOnlyStore{store, t}, acquire)
		require.NoError(t, err)
		require.Equal(t, generation+1, s.Logs[agent].Epoch)
	}
	require.ElementsMatch(t, []string{"a", "new"}, slices.Collect(maps.Keys(s.Logs)))
}

func TestMissingRowOfAnEvictedLogStopsTheSequencer(t *testing.T) {
	s, store := newStoreWithEvictedLog(t)
	store.Delete(makeKey(prefixEvictedLog, 1))
	_, err := s.Apply(store, &Command{Kind: CommandAcquire, Agent: "a", Writer: 2})
	require.ErrorContains(t, err, "lacks the evicted log of agent a")
}

func TestEvictedLogIsNotRetainedBehindAStaleOne(t *testing.T) {
	s, store := newLoadedState(t)
	for _, agent := range []string{"open", "closed"} {
		openNextSegment(s, store, agent, 0)
		s.applyCut(store, []protocol.SegmentTail{{Segment: s.LastSegment, Tail: 1}})
	}
	s.closeSegment(store, s.LastSegment, protocol.Prefix{Last: 1})
	evicted := weak.Make(s.Logs["closed"])
	s.evictLogs(store, []string{"closed"})
	runtime.GC()
	require.Nil(t, evicted.Value())
	require.Len(t, s.Logs, 1)
}
