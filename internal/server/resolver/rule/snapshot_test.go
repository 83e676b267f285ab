package rule_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/server/resolver/logtable"
	"github.com/civet-labs/cutlog/internal/server/resolver/ordering"
	"github.com/civet-labs/cutlog/internal/server/resolver/rule"
	"github.com/civet-labs/cutlog/internal/testutil/resolvertest"
)

func readParts(parts [][]byte) (*rule.Resolver, error) {
	return rule.ReadSnapshot(func() (part []byte, _ error) {
		if len(parts) == 0 {
			return nil, io.EOF
		}
		part, parts = parts[0], parts[1:]
		return part, nil
	})
}

func writeParts(t testing.TB, state *rule.Resolver, afterPart func()) (parts [][]byte) {
	_, _, err := state.WriteSnapshot(new(sync.Mutex), func(part []byte) error {
		parts = append(parts, bytes.Clone(part))
		afterPart()
		return nil
	})
	require.NoError(t, err)
	return parts
}

func resolveChange(state *rule.Resolver, next ordering.Change) *rule.Result {
	parsed := rule.Parsed{Seed: state.GetSeed()}
	parsed.Parse(next.Header, next.Sequence)
	return state.Resolve(next.Log, next.Agent, next.Sequence, &parsed)
}

func TestSnapshotIsExactAlthoughChangesAreResolvedMeanwhile(t *testing.T) {
	for seed := range uint64(5) {
		random, model, state := rand.New(rand.NewPCG(seed, 0)), resolvertest.NewModel(), rule.New(rule.Seed{seed, 1})
		var changes []ordering.Change
		restored, err := readParts(writeParts(t, state, func() {
			changes = append(changes, model.GenerateChange(random))
			resolveChange(state, changes[len(changes)-1])
		}))
		require.NoError(t, err)
		position := restored.GetHead().Position
		require.Equal(t, uint64(512), position)
		for _, next := range changes[position:] {
			require.Equal(t, model.GetHead(next.Position), resolveChange(restored, next).Head)
			require.Equal(t, len(model.Trees[next.Position]), restored.GetFileCount())
		}
	}
}

func TestSnapshotWithAMissingFileIsRefused(t *testing.T) {
	state := rule.New(rule.Seed{})
	resolveOperations(state, makePut("file", 0, 0))
	parts := writeParts(t, state, func() {})
	clear(parts[:len(parts)-1])
	_, err := readParts(parts)
	require.ErrorContains(t, err, "tree digest")
}

func TestSnapshotOfFormatVersion2KeepsItsLogs(t *testing.T) {
	parts := writeParts(t, rule.New(rule.Seed{}), func() {})
	summary := &parts[len(parts)-1]
	// The four empty lists become those of version 2: the logs 0 and 1, no directory, and no deep file.
	*summary = append((*summary)[:len(*summary)-4], 2, 0, 0, 0, 0, 1, 'a', 7, 9, 1, 0, 0)
	state, err := readParts(parts)
	require.NoError(t, err)
	require.Equal(t, logtable.Log{Agent: "a", Sequence: 7, Position: 9, Applied: true}, state.Logs.Get(1))
}

func FuzzReadSnapshot(f *testing.F) {
	parts := writeParts(f, rule.New(rule.Seed{}), func() {})
	f.Add(make([]byte, rule.SnapshotBytesPerFile), parts[len(parts)-1])
	f.Add(bytes.Repeat([]byte{1}, rule.SnapshotBytesPerFile), []byte{})
	f.Fuzz(func(t *testing.T, files, summary []byte) {
		parts[0], parts[len(parts)-1] = files, summary
		if restored, err := readParts(parts); err == nil {
			require.LessOrEqual(t, restored.GetFileCount(), len(files)/rule.SnapshotBytesPerFile)
		}
	})
}

func BenchmarkSnapshotOfTwoMillionFiles(b *testing.B) {
	state := rule.New(rule.Seed{})
	for file := range 2_000_000 {
		resolveOperations(
			state,
			makePut(fmt.Sprintf("project%d/package%d/internal/source_file_%d.go", file/50_000, file/50, file%50), 0, 0),
		)
	}
	b.Run("write", func(b *testing.B) {
		for b.Loop() {
			_, _, err := state.WriteSnapshot(new(sync.Mutex), func([]byte) error { return nil })
			require.NoError(b, err)
		}
	})
	parts := writeParts(b, state, func() {})
	b.Run("read", func(b *testing.B) {
		for b.Loop() {
			_, err := readParts(parts)
			require.NoError(b, err)
		}
	})
}
