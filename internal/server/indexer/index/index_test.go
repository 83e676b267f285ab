package index

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/resolver/ordering"
	"github.com/civet-labs/cutlog/internal/server/resolver/rule"
	"github.com/civet-labs/cutlog/internal/testutil/resolvertest"
)

// fixture compares an index with the naive model.
type fixture struct {
	*testing.T
	random  *rand.Rand
	model   *resolvertest.Model
	changes []ordering.Change
	options Options
	index   *Index
	state   *rule.Resolver
	stop    func()
}

func newFixture(t *testing.T, seed, epochLength uint64) *fixture {
	f := &fixture{
		T: t, random: rand.New(rand.NewPCG(seed, 0)), model: resolvertest.NewModel(),
		options: Options{FS: vfs.NewCrashableMem(), Directory: "index", Logger: slog.New(slog.DiscardHandler), EpochLength: epochLength},
	}
	f.start()
	return f
}

// start opens the index, checks the restored state, and replays what it lacks.
func (f *fixture) start() {
	var restored Restored
	f.index, restored, f.stop = startIndex(f, f.options)
	f.state = restored.Resolver
	require.Equal(f, f.model.GetHead(restored.Cursor.Position), f.state.GetHead())
	require.LessOrEqual(f, restored.Cursor.CutNumber, restored.Cursor.Position)
	f.appendMissing()
}

func (f *fixture) appendMissing() {
	var parsed rule.Parsed
	for _, next := range f.changes[f.state.GetHead().Position:] {
		parsed.Parse(next.Header, next.Sequence)
		f.index.Append(&next, f.state.Resolve(next.Log, next.Agent, next.Sequence, &parsed))
	}
	f.index.Publish()
	require.Equal(f, f.model.GetHead(uint64(len(f.changes))), f.index.GetHead())
}

func (f *fixture) generateChanges(count int) {
	for range count {
		f.changes = append(f.changes, f.model.GenerateChange(f.random))
	}
	f.appendMissing()
}

func (f *fixture) choosePosition() uint64 { return f.random.Uint64N(uint64(len(f.changes)) + 1) }

func (f *fixture) choosePrefix() string {
	if f.random.IntN(3) == 0 {
		return ""
	}
	return resolvertest.GeneratePath(f.random)
}

func findEntry(tree resolvertest.Tree, path string) *change.Entry {
	if entry, found := tree[path]; found {
		return &entry
	}
	return nil
}

func (f *fixture) listExpectedEntries(position uint64, prefix string) (expected []change.Entry) {
	tree := f.model.Trees[position]
	for _, path := range slices.Sorted(maps.Keys(tree)) {
		if change.HasPrefix(path, prefix) {
			expected = append(expected, tree[path])
		}
	}
	return expected
}

func (f *fixture) checkTree(position uint64, prefix string) {
	head, err := f.index.GetState(f.Context(), position)
	require.NoError(f, err)
	require.Equal(f, f.model.GetHead(position), head)

	tree := f.model.Trees[position]
	require.Equal(f, f.listExpectedEntries(position, prefix), collectEntries(f, f.index, protocol.ListRequest{Position: position, Prefix: prefix}))

	paths := []string{resolvertest.GeneratePath(f.random), resolvertest.GeneratePath(f.random)}
	entries, err := f.index.GetEntries(f.Context(), position, paths)
	require.NoError(f, err)
	require.Equal(f, []*change.Entry{findEntry(tree, paths[0]), findEntry(tree, paths[1])}, entries)
}

func (f *fixture) checkDiff(from, to uint64, prefix string) {
	union := maps.Clone(f.model.Trees[from])
	maps.Copy(union, f.model.Trees[to])
	var expected []change.Difference
	for _, path := range slices.Sorted(maps.Keys(union)) {
		if change.HasPrefix(path, prefix) && f.model.Trees[from][path] != f.model.Trees[to][path] {
			expected = append(expected, change.Difference{Path: path, Old: findEntry(f.model.Trees[from], path), New: findEntry(f.model.Trees[to], path)})
		}
	}
	for _, scanTree := range []bool{false, true} {
		require.Equal(f, expected, collectDifferences(f, f.index, protocol.DiffRequest{From: from, To: to, Prefix: prefix, ScanTree: scanTree}))
	}
}

// encodeChanges makes nil and empty slices compare equal, and comparisons quick.
func encodeChanges(changes []change.Published) []byte {
	return codec.Append(nil, &protocol.HistoryPage{Changes: changes})
}

func (f *fixture) checkHistory(query protocol.HistoryQuery) {
	var expected, actual []change.Published
	for _, published := range f.model.History {
		hasOperation := func(matches func(string) bool) bool {
			return slices.ContainsFunc(published.Operations, func(operation change.Operation) bool { return matches(operation.Path) })
		}
		if published.Position >= query.From && published.Position <= query.To && (query.Agent == "" || query.Agent == published.Agent) &&
			(query.Path == "" || hasOperation(func(path string) bool { return path == query.Path })) &&
			(query.Prefix == "" || hasOperation(func(path string) bool { return change.HasPrefix(path, query.Prefix) })) {
			expected = append(expected, published)
		}
	}
	if query.NewestFirst {
		slices.Reverse(expected)
	}
	for remaining := query; max(remaining.From, 1) <= remaining.To; {
		page, err := f.index.ListHistory(f.Context(), remaining)
		require.NoError(f, err)
		require.True(f, query.Limit == 0 || uint64(len(page.Changes)) <= query.Limit)
		if actual = append(actual, page.Changes...); query.NewestFirst {
			remaining.To = page.Next
		} else {
			remaining.From = page.Next
		}
	}
	if !bytes.Equal(encodeChanges(expected), encodeChanges(actual)) {
		require.Equal(f, expected, actual, "%+v", query)
	}
}

func (f *fixture) checkChange(position uint64) {
	expected := f.model.History[position-1]
	published, err := f.index.FindChange(f.Context(), expected.Agent, expected.Sequence)
	require.NoError(f, err)
	require.Equal(f, expected, *published)
	outcomes, _, err := f.index.ListOutcomes(f.Context(), []protocol.LogCursor{{Log: 99, Next: 1}, {Log: f.changes[position-1].Log, Next: expected.Sequence}})
	require.NoError(f, err)
	require.Equal(f, expected.Outcome, outcomes[0].Outcome)
	last := outcomes[len(outcomes)-1]
	require.Equal(f, change.Receipt{Agent: expected.Agent, Sequence: last.Sequence, Outcome: last.Outcome}, f.model.History[last.Outcome.Position-1].Receipt)
}

func (f *fixture) checkRandomQueries(count int) {
	for range count {
		f.checkChange(max(f.choosePosition(), 1))
		f.checkTree(f.choosePosition(), f.choosePrefix())
		f.checkDiff(f.choosePosition(), f.choosePosition(), f.choosePrefix())
		query := protocol.HistoryQuery{From: f.choosePosition() / 2, To: f.choosePosition(), NewestFirst: f.random.IntN(2) == 0, Limit: f.random.Uint64N(2) * f.random.Uint64N(90)}
		if f.random.IntN(2) == 0 {
			query.Agent = resolvertest.FormatAgent(f.random.Uint32N(resolvertest.AgentCount + 1))
		}
		if query.Prefix = f.choosePrefix(); f.random.IntN(3) == 0 {
			query.Path, query.Prefix = query.Prefix, ""
		}
		f.checkHistory(query)
	}
}

func TestQueriesAgreeWithModelAcrossRestartsAndPowerLoss(t *testing.T) {
	for seed, epochLength := range []uint64{1, 7, 100, 500, 1200, defaultEpochLength} {
		t.Run(fmt.Sprint("epoch length ", epochLength), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, uint64(seed), epochLength)
			for round := range 6 {
				f.generateChanges(1 + f.random.IntN(min(20*int(epochLength), 1000)))
				f.checkChange(uint64(len(f.changes)))
				f.checkRandomQueries(8)
				if round%2 == 0 {
					f.options.FS = f.options.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100 * f.random.IntN(2), RNG: f.random})
				}
				f.stop()
				f.start()
			}
			f.checkHistory(protocol.HistoryQuery{To: uint64(len(f.changes))})
		})
	}
}

func (f *fixture) appendPuts(first, count int) {
	var header change.Header
	tree := f.model.Trees[len(f.changes)]
	for file := first; file < first+count; file++ {
		path := fmt.Sprintf("directory%d/file%05d", file%3, file)
		header.Operations = append(header.Operations, change.Operation{Kind: change.Put, Path: path, BaseVersion: tree[path].Version})
	}
	data := codec.Append(nil, &header)
	published := f.model.Apply("importer", 1, 1, data)
	f.changes = append(f.changes, ordering.Change{Log: 1, Shard: 1, Segment: 1, Agent: "importer", Sequence: published.Sequence, Header: data})
	f.appendMissing()
}

func TestLargeResultsArePagedByBytes(t *testing.T) {
	f := newFixture(t, 0, 2)
	for round := range 3 {
		f.appendPuts(round*6000, 12_000)
	}
	list, err := f.index.ListEntries(t.Context(), protocol.ListRequest{Position: 3})
	require.NoError(t, err)
	require.NotEmpty(t, list.After)
	history, err := f.index.ListHistory(t.Context(), protocol.HistoryQuery{To: 3})
	require.NoError(t, err)
	require.Len(t, history.Changes, 1)
	require.Len(t, history.Changes[0].Operations, 12_000, "a change is delivered as one unit")
	f.checkTree(3, "")
	f.checkDiff(3, 1, "")
	f.checkDiff(0, 2, "directory1")
	f.checkHistory(protocol.HistoryQuery{To: 3, NewestFirst: true})
}

func TestOutcomesAreReadableWhileTheWriterIsStalled(t *testing.T) {
	f := newFixture(t, 0, 0)
	f.stop()
	f.options.QueueBytes = 1000
	stalled, err := Open(f.options) // without Run, nothing reaches Pebble
	require.NoError(t, err)
	defer stalled.Close()
	restored, err := stalled.Restore(t.Context())
	require.NoError(t, err)
	f.index, f.state = stalled, restored.Resolver
	require.NoError(t, stalled.WaitForCapacity(t.Context()))
	f.appendPuts(0, 50)
	f.appendPuts(0, 50)
	f.checkChange(1)
	f.checkHistory(protocol.HistoryQuery{To: 2})
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, stalled.WaitForCapacity(cancelled), context.Canceled, "the queue is full")
	_, err = stalled.GetEntries(cancelled, 2, []string{"directory0/file00000"})
	require.ErrorIs(t, err, context.Canceled, "a read must wait for its rows, not answer from older ones")
}

func TestPositionBeyondTheIndexIsRefused(t *testing.T) {
	f := newFixture(t, 0, 0)
	f.generateChanges(3)
	_, err := f.index.ListEntries(t.Context(), protocol.ListRequest{Position: 4})
	require.ErrorIs(t, err, apierror.Unavailable)
	_, err = f.index.FindChange(t.Context(), "agent-1", 9)
	require.ErrorIs(t, err, apierror.NotFound)
}

func TestCheckpointRoundTrip(t *testing.T) {
	f := newFixture(t, 0, 100)
	f.generateChanges(450)
	f.checkTree(450, "")
	require.NoError(t, f.index.CreateCheckpoint(t.Context(), "outgoing"))
	var archive bytes.Buffer
	require.NoError(t, SendCheckpoint(f.options.FS, "outgoing", &archive))
	require.Error(t, ReceiveCheckpoint(vfs.NewMem(), "index", bytes.NewReader(archive.Bytes()[:archive.Len()-3*512])), "the end marker is missing")
	f.options.FS = vfs.NewMem()
	require.NoError(t, ReceiveCheckpoint(f.options.FS, "index", &archive))
	_, restored, stop := startIndex(t, f.options)
	require.Equal(t, uint64(450), restored.Cursor.Position)
	stop()
	f.start()
	f.checkRandomQueries(5)
}

func TestRestoreDetectsAMissingFile(t *testing.T) {
	f := newFixture(t, 0, 0)
	f.appendPuts(0, 5)
	f.checkTree(1, "")
	require.NoError(t, f.index.database.Delete(appendPathVersion(appendEpochPrefix(nil, 0, versionKind), "directory0/file00000", 1), pebble.Sync))
	f.stop()
	damaged, err := Open(f.options)
	require.NoError(t, err)
	defer damaged.Close()
	_, err = damaged.Restore(t.Context())
	require.ErrorIs(t, err, ErrDamaged)
}

func TestUnknownFormatIsRefused(t *testing.T) {
	f := newFixture(t, 0, 0)
	require.NoError(t, f.index.database.Set([]byte{globalSpace, formatKind}, codec.Append(nil, &numberRow{MaxFormatVersion + 1, 8}), pebble.Sync))
	f.stop()
	_, err := Open(f.options)
	require.ErrorIs(t, err, ErrUnknownFormat)
}

func FuzzBlockDecoder(f *testing.F) {
	f.Add(appendRecord(codec.Append(nil, &blockHeader{}), &record{status: change.StatusApplied, header: codec.Append(nil, &change.Header{})}, new([]byte)))
	f.Fuzz(func(t *testing.T, data []byte) {
		var decoder blockDecoder
		for decoder.start(data); decoder.next(); {
			decoder.extendHash("agent")
		}
		require.True(t, decoder.err != nil || len(decoder.remainder) == 0)
	})
}
