package rule_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/server/resolver/rule"
	"github.com/civet-labs/cutlog/internal/testutil/resolvertest"
)

func TestDeepPathsAllocateInProportionToTheirBytes(t *testing.T) {
	const changeCount, fileCount = 10, 100
	state, suffix := rule.New(rule.Seed{}), strings.Repeat("/d", 2000)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for number := range changeCount {
		var operations []change.Operation
		for file := range fileCount {
			operations = append(operations, makePut(fmt.Sprint(number*fileCount+file, suffix), 0, 0))
		}
		require.Equal(t, change.StatusApplied, resolveOperations(state, operations...).Status)
	}
	runtime.ReadMemStats(&after)
	bytesPerFile := int(after.TotalAlloc-before.TotalAlloc) / (changeCount * fileCount)
	t.Logf("%d bytes were allocated for each file, including its header", bytesPerFile)
	require.Less(t, bytesPerFile, 16*len(suffix))
}

func restoreState(t *testing.T, state *rule.Resolver) *rule.Resolver {
	restored, err := readParts(writeParts(t, state, func() {}))
	require.NoError(t, err)
	return restored
}

// The generated paths have up to three components, so the depths put them on both sides of the last counted directory.
func TestOutcomesDoNotDependOnTheDepthOfTheTree(t *testing.T) {
	collisionCount := 0
	for seed := range uint64(60) {
		prefix := strings.Repeat("d/", []int{13, 14, 15, 16, 17, 200}[seed%6])
		random, model := rand.New(rand.NewPCG(seed, 0)), resolvertest.NewModel()
		shallow, deep := rule.New(rule.Seed{}), rule.New(rule.Seed{})
		for range 500 {
			next := model.GenerateChange(random)
			expected := resolveChange(shallow, next)
			var header change.Header
			if change.ParseHeader(next.Header, next.Sequence, &header) == nil {
				for index := range header.Operations {
					header.Operations[index].Path = prefix + header.Operations[index].Path
				}
				next.Header = codec.Append(nil, &header)
			}
			actual := resolveChange(deep, next)
			require.Equal(t, expected.Status, actual.Status, "seed %d, position %d", seed, next.Position)
			require.ElementsMatch(t, expected.Conflicts, actual.Conflicts, "seed %d, position %d", seed, next.Position)
			if len(actual.Conflicts) > 0 && actual.Conflicts[0].Reason == change.PathCollision {
				collisionCount++
			}
			if next.Position%100 == 0 {
				shallow, deep = restoreState(t, shallow), restoreState(t, deep)
			}
		}
	}
	require.Greater(t, collisionCount, 1000)
}

// The snapshot of an earlier release ends before the list of deep files. Accepting it would miss their collisions.
func TestSnapshotWithoutTheListOfDeepFilesIsRefused(t *testing.T) {
	parts := writeParts(t, rule.New(rule.Seed{}), func() {})
	summary := &parts[len(parts)-1]
	*summary = (*summary)[:len(*summary)-2] // the empty lists of deep files and of logs
	_, err := readParts(parts)
	require.ErrorIs(t, err, codec.ErrMalformed)
}
