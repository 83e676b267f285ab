package searcher

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/content"
	"github.com/civet-labs/cutlog/internal/model/search"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/indexer/searchindex"
	"github.com/civet-labs/cutlog/internal/testutil/mutationtest"
	"github.com/civet-labs/cutlog/internal/testutil/searchtest"
)

var (
	testSlots = cluster.NewSlotRange(protocol.SearchRangeSize, 2*protocol.SearchRangeSize)
	// testPaths lie in testSlots. Their directories sort next to each other.
	testPaths = func() (paths []string) {
		for index := 0; len(paths) < 24; index++ {
			if path := fmt.Sprint([]string{"a/", "a.", "a0/", "a/b/", "\xff"}[index%5], index); testSlots.Contains(cluster.GetPathSlot(path)) {
				paths = append(paths, path)
			}
		}
		return paths
	}()
)

// modelStore has the whole tree at each position.
type modelStore struct {
	mutex     sync.Mutex
	trees     []map[string]protocol.StoredFile
	retention cluster.Retention
	// beforeListing, if not nil, runs once, between a load's choice of its position and its listing.
	beforeListing func()
}

func (m *modelStore) getTree(position uint64) map[string]protocol.StoredFile {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.trees[position]
}

func (m *modelStore) GetHead(cluster.Slot) change.Head {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return change.Head{Position: uint64(len(m.trees) - 1)}
}

func (m *modelStore) GetRetention() *cluster.Retention {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return new(m.retention)
}

func (*modelStore) HasPointBacklog() bool { return false }

func (*modelStore) IsFirstMember(cluster.SlotSet) bool { return true }

func (m *modelStore) ListPages(ctx context.Context, request protocol.ReadTree) iter.Seq2[*protocol.TreePage, error] {
	if run := m.beforeListing; run != nil {
		m.beforeListing = nil
		run()
	}
	return scheduledTree{m, newScheduler(m.HasPointBacklog)}.ListPages(ctx, request)
}

func (m *modelStore) ListFiles(ctx context.Context, request *protocol.ReadTree) (*protocol.TreePage, error) {
	return m.ListLocalFiles(ctx, request)
}

func (m *modelStore) ListLocalFiles(_ context.Context, request *protocol.ReadTree) (*protocol.TreePage, error) {
	page, tree := new(protocol.TreePage), m.getTree(request.Position)
	for _, path := range slices.Sorted(maps.Keys(tree)) {
		if path > request.After && change.HasPrefix(path, request.Prefix) && request.Slots.Contains(cluster.GetPathSlot(path)) {
			if page.Files = append(page.Files, tree[path]); len(page.Files) == 5 {
				page.After = path
				break
			}
		}
	}
	return page, nil
}

func (m *modelStore) ReadFiles(_ context.Context, request *protocol.ReadFiles) (*protocol.Files, error) {
	response := new(protocol.Files)
	for _, query := range request.Files[:min(len(request.Files), 3)] {
		response.Files = append(response.Files, m.getTree(request.At.Position)[query.Path])
	}
	return response, nil
}

func (m *modelStore) ReadLocalFiles(ctx context.Context, request *protocol.ReadFiles) (*protocol.Files, error) {
	if request.At.Position%3 == 0 {
		return nil, ErrNotLocal
	}
	return m.ReadFiles(ctx, request)
}

func decodeFile(file protocol.StoredFile) []byte {
	data, _ := content.DecodeParts(&file.Entry, nil, file.Parts) // the search reports a file that does not decode
	return data
}

// drawDelta joins new text and any runs of base.
func drawDelta(random *rand.Rand, base []byte) (data []byte, delta content.Part) {
	var instructions []byte
	for range 1 + random.IntN(3) {
		literal, offset := searchtest.DrawText(random, random.IntN(3)), random.IntN(len(base)+1)
		run := base[offset : offset+random.IntN(len(base)-offset+1)]
		instructions = append(binary.AppendUvarint(instructions, uint64(len(literal))), literal...)
		instructions = binary.AppendUvarint(binary.AppendUvarint(instructions, uint64(len(run))), uint64(offset))
		data = slices.Concat(data, literal, run)
	}
	header := binary.AppendUvarint(append(binary.AppendUvarint(nil, uint64(len(data))), 0), uint64(len(instructions)))
	return data, content.Part{Encoding: change.EncodingBaseDelta, Data: append(header, instructions...)}
}

// writeFile deletes path if data is nil. Without parts, it stores data whole.
func (m *modelStore) writeFile(path string, data []byte, mode change.Mode, parts ...content.Part) protocol.SlotRow {
	if parts == nil {
		parts = []content.Part{{Data: data}}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	tree, position := maps.Clone(m.trees[len(m.trees)-1]), uint64(len(m.trees))
	m.trees = append(m.trees, tree)
	row := protocol.SlotRow{Kind: protocol.PutRow, Key: path, Position: position, Status: change.StatusApplied, Mode: mode}
	row.Size, row.SHA256 = uint64(len(data)), sha256.Sum256(data)
	if tree[path] = (protocol.StoredFile{Entry: row.GetEntry(), Parts: parts}); data == nil {
		row.Kind, row.BaseVersion = protocol.DeleteRow, m.trees[position-1][path].Version
		delete(tree, path)
	}
	return row
}

type fixture struct {
	*Searcher
	t     *testing.T
	store *modelStore
}

func newFixture(t *testing.T) fixture {
	store := &modelStore{trees: []map[string]protocol.StoredFile{{}}}
	f := fixture{New(t.Context(), store), t, store}
	f.scheduler.budget.SetLimit(1e12)
	return f
}

func (f fixture) appendRow(row protocol.SlotRow) {
	f.AppendRows(cluster.AllSlots, row.Position-1, row.Position, []protocol.SlotRow{row})
}

// collectMatches calls betweenPages after each page but the last.
func (f fixture) collectMatches(request protocol.SearchFiles, betweenPages func()) (matches []search.Match) {
	for {
		<-f.OpenShard(f.t.Context(), request.Slots).Loaded
		page, err := f.SearchPage(f.t.Context(), &request)
		require.NoError(f.t, err)
		for _, result := range page.Results {
			require.False(f.t, result.IsUndecoded)
			matches = append(matches, result.Match)
		}
		if page.After == "" {
			return matches
		}
		require.True(f.t, request.Slots.Contains(cluster.GetPathSlot(page.After)), "the progress names a path of another cursor")
		request.StartAfter, request.StartAfterLine = page.After, page.AfterLine
		betweenPages()
	}
}

func scanNaively(tree map[string]protocol.StoredFile, request *protocol.SearchFiles) (matches []search.Match) {
	expression := regexp.MustCompile(request.FormatExpression())
	for _, path := range slices.Sorted(maps.Keys(tree)) {
		file := tree[path]
		if file.Mode == change.ModeSymlink || !request.Slots.Contains(cluster.GetPathSlot(path)) || !change.HasPrefix(path, request.Prefix) ||
			!strings.HasSuffix(path, strings.TrimPrefix(request.Glob, "*")) {
			continue
		}
		for index, line := range slices.Collect(bytes.Lines(decodeFile(file))) {
			if line = bytes.TrimSuffix(line, []byte("\n")); expression.Match(line) && request.FilesOnly {
				matches = append(matches, search.Match{Path: path, Version: file.Version})
				break
			} else if expression.Match(line) {
				matches = append(matches, search.Match{Path: path, Version: file.Version, Line: uint64(index + 1), Text: string(line)})
			}
		}
	}
	return matches
}

// drawRequest often takes its pattern from the file at path.
func drawRequest(random *rand.Rand, store *modelStore, path string) protocol.SearchFiles {
	head := store.GetHead(0).Position
	request := protocol.SearchFiles{Slots: testSlots, Position: head - random.Uint64N(min(head, 1<<random.IntN(7))+1)}
	request.Query = search.Query{
		Pattern: searchtest.DrawPattern(random), IgnoreCase: random.IntN(3) == 0, FilesOnly: random.IntN(5) == 0,
		Prefix: []string{"", "", "a", "a/b"}[random.IntN(4)], Glob: []string{"", "", "", "*1"}[random.IntN(4)],
	}
	if file := store.getTree(request.Position)[path]; file.Size > 0 && random.IntN(2) == 0 {
		text := []rune(string(decodeFile(file)))
		text = text[:min(len(text), 1+random.IntN(len(text)*5/4+1))] // the end of a file has its own code path
		if text = text[max(len(text)-4-random.IntN(30), 0):]; !slices.Contains(text, '\n') {
			request.Pattern, request.IsFixed = strings.ToUpper(string(text)), true
			if !request.IgnoreCase {
				request.Pattern = string(text)
			}
		}
	}
	if random.IntN(8) == 0 {
		request.Slots = testSlots.TakeFirst(1 + random.IntN(protocol.SearchRangeSize))
	}
	return request
}

func TestSearchAgreesWithNaiveScan(t *testing.T) {
	for seed := range uint64(150) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
		f.pageBytes, f.pageDuration = 1<<random.IntN(14), []time.Duration{0, time.Hour}[random.IntN(2)]
		f.Index = searchindex.New(f.store, []int64{1500, 5000, 1 << 30, 1 << 30}[random.IntN(4)])
		var lastPath string
		writeFile := func() protocol.SlotRow {
			data, mode := append([]byte{}, searchtest.DrawText(random, random.IntN(1<<random.IntN(9)))...), change.ModeFile
			lastPath = testPaths[random.IntN(1+random.IntN(len(testPaths)))]
			switch base := f.store.getTree(f.store.GetHead(0).Position)[lastPath]; random.IntN(12) {
			case 0:
				data = nil
			case 1:
				mode = change.ModeSymlink
			case 2, 3:
			default:
				if edited, delta := drawDelta(random, decodeFile(base)); len(edited) > 0 && base.Size > 0 {
					return f.store.writeFile(lastPath, edited, mode, append(slices.Clone(base.Parts), delta)...)
				}
			}
			return f.store.writeFile(lastPath, data, mode)
		}
		runEvent := func() {
			switch kind := random.IntN(100); {
			case kind < 75:
				f.appendRow(writeFile())
			case kind < 95:
				for range random.IntN(20) {
					f.Compact()
				}
			case kind < 97:
				f.DropSlots(testSlots.TakeFirst(1))
				f.store.beforeListing = func() { f.appendRow(writeFile()) }
			default: // the load lists a row that the index receives afterwards
				f.DropSlots(testSlots)
				row := writeFile()
				<-f.OpenShard(t.Context(), testSlots).Loaded
				f.appendRow(row)
			}
		}
		for range 60 {
			for range random.IntN(6) {
				runEvent()
			}
			if random.IntN(10) == 0 { // as after a copy of the slots, the index misses a row
				writeFile()
			}
			request, eventCount := drawRequest(random, f.store, lastPath), 0
			actual := f.collectMatches(request, func() {
				if eventCount++; eventCount < 4 {
					runEvent()
				}
			})
			require.Equal(t, scanNaively(f.store.getTree(request.Position), &request), actual, "seed %d, %+v", seed, request)
		}
	}
}

func TestSearchFindsEveryRunOfAnEditedFile(t *testing.T) {
	f, random, path := newFixture(t), rand.New(rand.NewPCG(1, 0)), testPaths[0]
	var data []byte
	var parts []content.Part
	for step := range 300 {
		var delta content.Part
		if data, delta = drawDelta(random, data); step%5 == 0 {
			data = searchtest.DrawText(random, 60)
			delta, parts = content.Part{Data: data}, nil
		}
		parts = append(slices.Clone(parts), delta)
		row := f.store.writeFile(path, append([]byte{}, data...), change.ModeFile, parts...)
		f.appendRow(row)
		for text := []rune(string(data)); len(text) >= 10 && step%5 != 2; text = text[3:] {
			request := protocol.SearchFiles{Slots: testSlots, Position: row.Position}
			if request.Query = (search.Query{Pattern: string(text[:10]), IsFixed: true, FilesOnly: true}); !slices.Contains(text[:10], '\n') {
				require.Len(t, f.collectMatches(request, func() {}), 1, "step %d, pattern %q", step, request.Pattern)
			}
		}
	}
}

func TestIndexReadsOnlyCandidatesAndFreesItsMemory(t *testing.T) {
	f := newFixture(t)
	writeAll := func(text string) {
		for _, path := range testPaths {
			f.appendRow(f.store.writeFile(path, []byte(text+path), change.ModeFile))
		}
	}
	countReadFiles := func(pattern string) int {
		previous := f.ReadFileCount.Load()
		request := protocol.SearchFiles{Slots: testSlots, Position: f.store.GetHead(0).Position, Query: search.Query{Pattern: pattern}}
		f.collectMatches(request, func() {})
		return int(f.ReadFileCount.Load() - previous)
	}
	writeAll("first text ")
	require.Zero(t, f.GetByteCount(), "nobody has searched")
	require.Equal(t, len(testPaths), countReadFiles("rareIdentifierName"))
	require.Zero(t, countReadFiles("rareIdentifierName"))
	f.appendRow(f.store.writeFile(testPaths[0], []byte("other"), change.ModeFile))
	require.Equal(t, 1, countReadFiles("anotherIdentifierName"))

	for _, path := range testPaths {
		f.appendRow(f.store.writeFile(path, nil, change.ModeFile))
	}
	for range 40 {
		f.Compact()
	}
	require.Zero(t, f.GetByteCount())

	writeAll("secret ")
	ctx, cancel := context.WithCancel(t.Context())
	var runs sync.WaitGroup
	runs.Go(func() { _ = f.Run(ctx) })
	defer runs.Wait()
	defer cancel()
	countReadFiles("secret")
	f.store.mutex.Lock()
	f.store.retention = cluster.Retention{Generation: 1, PurgeGeneration: 1}
	f.store.mutex.Unlock()
	require.Eventually(t, func() bool { return f.PurgedGeneration.Load() == 1 }, time.Minute, 10*time.Millisecond)
	require.Zero(t, f.GetByteCount())
}

func TestMutations(t *testing.T) {
	const filter, shard, literals = "../searchindex/filter.go", "../searchindex/shard.go", "../../../model/search/literals.go"
	const candidates, borrowed = "../searchindex/candidates.go", "../../../model/content/borrowed.go"
	for name, mutation := range map[string]mutationtest.Mutation{
		"last grams":     {Path: filter, Original: "len(text)-15", Replacement: "len(text)-12"},
		"unfolded text":  {Path: filter, Original: "search.FoldText(data)", Replacement: "data"},
		"optional part":  {Path: literals, Original: `append(children, newExactLiterals(""))`, Replacement: "children"},
		"gap in rows":    {Path: shard, Original: "next.after > *through", Replacement: "false"},
		"below floor":    {Path: candidates, Original: " || selection.Position < s.floor", Replacement: ""},
		"other version":  {Path: candidates, Original: " && found.position == position", Replacement: ""},
		"joined runs":    {Path: borrowed, Original: "edits = append(edits, Edit{run.start, run.start})", Replacement: ""},
		"unfolded edit":  {Path: filter, Original: "search.FoldText(text)", Replacement: "text"},
		"one edit":       {Path: candidates, Original: "found.ordinal - base.ordinal", Replacement: "1"},
		"resumed file":   {Path: "page.go", Original: "b.query.StartAfterLine != 0 &&", Replacement: "false &&"},
		"beyond through": {Path: candidates, Original: " || selection.Position > s.getThrough()", Replacement: ""},
	} {
		t.Run(name, func(t *testing.T) {
			mutationtest.RequireFailure(t, mutation, "TestSearch", "-run", "^TestSearch")
		})
	}
}
