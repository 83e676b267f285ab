package rule_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/server/resolver/rule"
	"github.com/civet-labs/cutlog/internal/testutil/resolvertest"
)

func TestResolverAgreesWithNaiveModel(t *testing.T) {
	reasonCounts := map[change.Reason]int{}
	for seed := range uint64(40) {
		random, model, state := rand.New(rand.NewPCG(seed, 0)), resolvertest.NewModel(), rule.New(rule.Seed{})
		var parsed rule.Parsed
		for range 500 {
			next := model.GenerateChange(random)
			expected := &model.History[next.Position-1]
			parsed.Parse(next.Header, next.Sequence)
			result := state.Resolve(next.Log, next.Agent, next.Sequence, &parsed)
			require.Equal(t, expected.Status, result.Status, "seed %d, position %d", seed, next.Position)
			require.Equal(t, model.GetHead(next.Position), result.Head)
			require.Equal(t, len(model.Trees[next.Position]), state.GetFileCount())
			require.Len(t, result.Conflicts, len(expected.Conflicts))
			for index, conflict := range result.Conflicts {
				actual := conflict.Expand(&parsed.Header, state.Logs.Get(conflict.Log).Agent)
				if conflict.Deferred { // the index's tests check these winners
					actual.Position, actual.Agent = expected.Conflicts[index].Position, expected.Conflicts[index].Agent
				}
				require.Equal(t, expected.Conflicts[index], actual, "seed %d, position %d", seed, next.Position)
				reasonCounts[conflict.Reason]++
			}
		}
	}
	require.Len(t, reasonCounts, 4, "the generator must produce every conflict reason")
}

func makePut(path string, base uint64, mode change.Mode) change.Operation {
	return change.Operation{Kind: change.Put, Path: path, BaseVersion: base, Mode: mode}
}

func makeDelete(path string, base uint64) change.Operation {
	return change.Operation{Kind: change.Delete, Path: path, BaseVersion: base}
}

func parseOperations(operations ...change.Operation) *rule.Parsed {
	parsed := new(rule.Parsed)
	parsed.Parse(codec.Append(nil, &change.Header{Operations: operations}), 1)
	return parsed
}

func resolveOperations(state *rule.Resolver, operations ...change.Operation) *rule.Result {
	return state.Resolve(1, "agent", state.Logs.Get(1).Sequence+1, parseOperations(operations...))
}

func TestCollisionsAreJudgedOnTheResultingTree(t *testing.T) {
	state := rule.New(rule.Seed{})
	require.Equal(t, change.StatusApplied, resolveOperations(state, makePut("a", 0, 0)).Status)
	require.Equal(
		t,
		[]rule.Conflict{{Reason: change.PathCollision, Position: 1, Log: 1}},
		resolveOperations(state, makePut("a/b", 0, 0)).Conflicts,
	)
	require.Equal(t, change.StatusApplied, resolveOperations(state, makePut("a/b", 0, 0), makeDelete("a", 1)).Status)
	require.Equal(
		t,
		[]rule.Conflict{{Reason: change.PathCollision, Deferred: true}},
		resolveOperations(state, makePut("a", 0, 0)).Conflicts,
	)
	require.Equal(t, change.StatusApplied, resolveOperations(state, makePut("a", 0, 0), makeDelete("a/b", 3)).Status)
	require.Len(t, resolveOperations(state, makePut("x", 0, 0), makePut("x/y", 0, 0)).Conflicts, 2)
}

func TestEditKeepsTheExecutableMode(t *testing.T) {
	state := rule.New(rule.Seed{})
	resolveOperations(state, makePut("run.sh", 0, change.ModeExecutable))
	result := resolveOperations(state, makePut("run.sh", 1, change.ModeKeep))
	require.Equal(t, []change.Mode{change.ModeExecutable}, result.Modes)
	require.Equal(t, change.HashEntry("run.sh", change.ModeExecutable, change.Hash{}), result.TreeDigest)
}

func TestDeepestPathCollidesAtEveryLevel(t *testing.T) {
	state, path := rule.New(rule.Seed{}), strings.Repeat("d/", 2047)+"f"
	require.Equal(t, change.StatusApplied, resolveOperations(state, makePut(path, 0, 0)).Status)
	for length := 1; length < len(path); length += 2 {
		require.Equal(t, change.StatusConflict, resolveOperations(state, makePut(path[:length], 0, 0)).Status, "length %d", length)
	}
}

func TestManyFilesSurviveGrowthAndDeletion(t *testing.T) {
	const fileCount = 60_000
	state := rule.New(rule.Seed{})
	resolveAll := func(step int, makeOperation func(path string) change.Operation) {
		var operations []change.Operation
		for file := 0; file < fileCount; file += step {
			operations = append(operations, makeOperation(fmt.Sprintf("d%d/f%d", file%100, file)))
		}
		require.Equal(t, change.StatusApplied, resolveOperations(state, operations...).Status)
	}
	resolveAll(1, func(path string) change.Operation { return makePut(path, 0, 0) })
	resolveAll(3, func(path string) change.Operation { return makeDelete(path, 1) })
	require.Equal(t, fileCount*2/3, state.GetFileCount())
	resolveAll(3, func(path string) change.Operation { return makePut(path, 0, 0) })
	file := -1
	resolveAll(1, func(path string) change.Operation {
		if file++; file%3 == 0 {
			return makeDelete(path, 3)
		}
		return makeDelete(path, 1)
	})
	require.Zero(t, state.GetHead().TreeDigest)
}

func FuzzResolveIsTotal(f *testing.F) {
	f.Add(codec.Append(nil, &change.Header{Operations: []change.Operation{makePut("a/b", 0, 0), makeDelete("a", 1)}}))
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, data []byte) {
		state, model := rule.New(rule.Seed{}), resolvertest.NewModel()
		for index, header := range [][]byte{codec.Append(nil, &parseOperations(makePut("a", 0, 0)).Header), data, data} {
			var parsed rule.Parsed
			parsed.Parse(header, uint64(index+1))
			result := state.Resolve(1, "agent", uint64(index+1), &parsed)
			require.Equal(t, model.GetHead(model.Apply("agent", 1, 1, header).Position), result.Head)
		}
	})
}

// BenchmarkLargestChange times the part of a 100,000-file import that other agents' outcomes wait for.
func BenchmarkLargestChange(b *testing.B) {
	state, operations := rule.New(rule.Seed{}), make([]change.Operation, change.MaxOperations)
	for round := range b.N {
		b.StopTimer()
		for index := range operations {
			operations[index] = makePut(fmt.Sprintf("project%d/package%d/internal/source_file_%d.go", round, index/50, index%50), 0, 0)
		}
		parsed := parseOperations(operations...)
		b.StartTimer()
		require.Equal(b, change.StatusApplied, state.Resolve(1, "agent", uint64(round+1), parsed).Status)
	}
}

// BenchmarkUniformEdits times parsing and resolving single edits among 2 million files, in groups as the indexer does.
func BenchmarkUniformEdits(b *testing.B) {
	const fileCount, groupSize = 2_000_000, 16
	state, headers := rule.New(rule.Seed{}), make([][]byte, fileCount)
	for file := range headers {
		path := fmt.Sprintf("project%d/package%d/internal/source_file_%d.go", file/50_000, file/50, file%50)
		resolveOperations(state, makePut(path, 0, 0))
		headers[file] = codec.Append(nil, &change.Header{Operations: []change.Operation{makePut(path, uint64(file+1), 0)}})
	}
	var group [groupSize]rule.Parsed
	b.ResetTimer()
	for first := 0; first < b.N; first += groupSize {
		for offset := range group {
			group[offset].Parse(headers[(first+offset)%fileCount], 1)
		}
		for offset := range group {
			state.Prefetch(&group[offset])
		}
		for offset := range group {
			state.Resolve(1, "", 2, &group[offset])
		}
	}
}

func TestLargeChangeGivesTheStateOfItsOperationsOneByOne(t *testing.T) {
	const fileCount = 10_000
	together, apart := rule.New(rule.Seed{}), rule.New(rule.Seed{})
	var creations, edits []change.Operation
	for file := range fileCount {
		path := fmt.Sprintf("d%d/f%d", file%100, file)
		creations = append(creations, makePut(path, 0, change.ModeFile+change.Mode(file%2)))
		edits = append(edits, []change.Operation{makePut(path, 1, change.ModeKeep), makeDelete(path, 1), makePut(path+"new", 0, 0)}[file%3])
		edits[file].SHA256[0] = 1
	}
	resolveOperations(together, creations...)
	resolveOperations(apart, creations...)
	var expectedModes []change.Mode
	for _, edit := range edits {
		expectedModes = append(expectedModes, resolveOperations(apart, edit).Modes...)
	}
	result := resolveOperations(together, edits...)
	require.Equal(t, expectedModes, result.Modes)
	require.Equal(t, apart.GetHead().TreeDigest, result.TreeDigest)
	require.Equal(t, apart.GetFileCount(), together.GetFileCount())
}

func TestLargeChangeListsItsConflictsInOrderAndNeverNamesAnOldDeletion(t *testing.T) {
	const fileCount = 10_000
	state := rule.New(rule.Seed{})
	var creations, deletions []change.Operation
	for file := range fileCount {
		creations, deletions = append(
			creations,
			makePut(fmt.Sprint("f", file), 0, 0),
		), append(
			deletions,
			makeDelete(fmt.Sprint("f", file), 3),
		)
	}
	lastPath := creations[fileCount-1].Path
	resolveOperations(state, makePut(lastPath, 0, 0))
	resolveOperations(state, makeDelete(lastPath, 1))
	resolveOperations(state, creations...)
	require.Equal(t, change.StatusApplied, resolveOperations(state, deletions...).Status)
	require.Zero(t, state.GetFileCount())

	result := resolveOperations(state, deletions...)
	require.Empty(t, result.Modes)
	require.Len(t, result.Conflicts, fileCount)
	for index, conflict := range result.Conflicts {
		require.Equal(t, rule.Conflict{Operation: uint32(index), Reason: change.VersionMismatch, Deferred: true}, conflict)
	}
}

// BenchmarkLargestEdit is BenchmarkLargestChange for existing files, among three times as many.
func BenchmarkLargestEdit(b *testing.B) {
	state, operations := rule.New(rule.Seed{}), make([]change.Operation, change.MaxOperations)
	for project := range 3 {
		for index := range operations {
			operations[index] = makePut(fmt.Sprintf("project%d/package%d/internal/source_file_%d.go", project, index/50, index%50), 0, 0)
		}
		resolveOperations(state, operations...)
	}
	b.ResetTimer()
	for range b.N {
		b.StopTimer()
		for index := range operations {
			operations[index].BaseVersion = state.GetHead().Position
		}
		parsed := parseOperations(operations...)
		b.StartTimer()
		require.Equal(b, change.StatusApplied, state.Resolve(1, "agent", state.Logs.Get(1).Sequence+1, parsed).Status)
	}
}

func TestLargeChangeAgreesWithNaiveModel(t *testing.T) {
	const fileCount = 4200
	state, model := rule.New(rule.Seed{}), resolvertest.NewModel()
	resolveAll := func(expectedConflictCount int, makeOperation func(file int, path string) change.Operation) {
		var header change.Header
		for file := range fileCount {
			header.Operations = append(header.Operations, makeOperation(file, fmt.Sprintf("d%d/f%d", file%10, file)))
		}
		data, parsed := codec.Append(nil, &header), new(rule.Parsed)
		expected := model.Apply("agent", 1, 1, data)
		parsed.Parse(data, expected.Sequence)
		result := state.Resolve(1, "agent", expected.Sequence, parsed)
		require.Equal(t, model.GetHead(expected.Position), result.Head)
		require.Len(t, result.Conflicts, expectedConflictCount)
		for index, conflict := range result.Conflicts {
			require.Equal(t, expected.Conflicts[index], conflict.Expand(&header, state.Logs.Get(conflict.Log).Agent))
		}
	}
	resolveAll(0, func(_ int, path string) change.Operation { return makePut(path, 0, 0) })
	resolveAll(fileCount/2, func(file int, path string) change.Operation {
		return []change.Operation{makePut(path, 1, 0), makePut(path, 0, 0), makeDelete(path, 1), makePut(path+"/below", 0, 0)}[file%4]
	})
	resolveAll(0, func(file int, path string) change.Operation {
		return change.Operation{Kind: change.Put + change.Kind(file%3), Path: path, BaseSequence: 1}
	})
}
