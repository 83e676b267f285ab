package slotstore

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"sort"
	"strings"

	"github.com/klauspost/compress/zstd"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/content"
	"github.com/civet-labs/cutlog/internal/protocol"
)

var (
	// The bytes '.' and '0' sort just before and after '/'.
	testDirectories = []string{"", "a", "a/b", "a.x", "a0", "b/c/d", "a/d"}
	testAgents      = []string{"agent", "agent2", "other"}
)

// makeDelta returns base with literal inserted at offset in place of removedCount bytes, and that as a delta.
func makeDelta(base []byte, offset, removedCount int, literal []byte, compressor *zstd.Encoder) ([]byte, content.Part) {
	target := slices.Concat(base[:offset], literal, base[offset+removedCount:])
	appendNumbers := func(buffer []byte, numbers ...int) []byte {
		for _, number := range numbers {
			buffer = binary.AppendUvarint(buffer, uint64(number))
		}
		return buffer
	}
	instructions := append(appendNumbers(nil, 0, offset, 0, len(literal)), literal...)
	instructions = appendNumbers(instructions, len(base)-offset-removedCount, offset+removedCount)
	compressionFlag := 0
	if compressor != nil && len(instructions) >= 256 {
		instructions, compressionFlag = compressor.EncodeAll(instructions, nil), 1
	}
	stored := append(appendNumbers(nil, len(target), compressionFlag, len(instructions)), instructions...)
	return target, content.Part{Encoding: change.EncodingBaseDelta, Data: stored}
}

func makeHead(position uint64) change.Head {
	if position == 0 {
		return change.Head{}
	}
	return change.Head{Position: position, HistoryHash: sha256.Sum256(fmt.Append(nil, position))}
}

func selectElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

type modelRow struct {
	protocol.SlotRow
	data []byte
	part content.Part
	base *modelRow
}

// model generates a history, and responds to each query by reading all of it.
type model struct {
	random    *rand.Rand
	position  uint64
	rows      []*modelRow
	live      map[string]*modelRow
	puts      map[string][]*modelRow
	sequences map[int]uint64
}

func newModel(seed uint64) *model {
	return &model{
		random: rand.New(rand.NewPCG(seed, 0)), live: map[string]*modelRow{}, puts: map[string][]*modelRow{}, sequences: map[int]uint64{},
	}
}

func selectPath(random *rand.Rand) string {
	name := fmt.Sprintf("f%d", random.IntN(1+random.IntN(12)))
	if random.IntN(20) == 0 {
		return selectElement(random, []string{"x", "x/y", "a/x", "a/x/y"}) // these alternate between file and directory
	}
	return strings.TrimPrefix(selectElement(random, testDirectories)+"/"+name, "/")
}

func listDirectories(tree map[string]*modelRow) map[string]bool {
	directories := map[string]bool{}
	for file := range tree {
		for directory := path.Dir(file); directory != "."; directory = path.Dir(directory) {
			directories[directory] = true
		}
	}
	return directories
}

func (m *model) addChange() {
	agent := m.random.IntN(1 + m.random.IntN(len(testAgents)))
	m.position++
	m.sequences[agent]++
	status, directories := change.StatusApplied, listDirectories(m.live)
	paths := []string{selectPath(m.random)}
	if second := selectPath(m.random); m.random.IntN(3) == 0 && second != paths[0] && strings.Contains(second, "f") {
		paths = append(paths, second)
	}
	if m.random.IntN(4) == 0 || directories[paths[0]] || m.live[path.Dir(paths[0])] != nil {
		status = change.StatusConflict
	}
	addRow := func(kind protocol.RowKind, key string) *modelRow {
		row := protocol.SlotRow{Kind: kind, Key: key, Position: m.position, Status: status}
		row.Log, row.Sequence = protocol.LogID(agent), m.sequences[agent]
		m.rows = append(m.rows, &modelRow{SlotRow: row})
		return m.rows[len(m.rows)-1]
	}
	for _, file := range paths {
		kinds := []protocol.RowKind{protocol.DeleteRow, protocol.AssertRow, protocol.PutRow}
		m.fillOperation(addRow(kinds[min(m.random.IntN(8), 2)], file))
	}
	remaining := listDirectories(m.live)
	for _, directory := range slices.Sorted(maps.Keys(directories)) {
		if !remaining[directory] {
			addRow(protocol.RemoveDirectoryRow, directory)
		}
	}
	for _, directory := range slices.Sorted(maps.Keys(remaining)) {
		if !directories[directory] {
			addRow(protocol.CreateDirectoryRow, directory)
		}
	}
	addRow(protocol.ReceiptRow, testAgents[agent])
}

func (m *model) fillOperation(row *modelRow) {
	base := m.live[row.Key]
	if row.Status != change.StatusApplied && len(m.puts[row.Key]) > 0 {
		base = selectElement(m.random, m.puts[row.Key])
	}
	if base != nil && base.Log == row.Log && m.random.IntN(2) == 0 {
		row.BaseSequence = base.Sequence
	} else if base != nil {
		row.BaseVersion = base.Position
	}
	if row.WritesFile() {
		delete(m.live, row.Key)
	}
	if row.Kind != protocol.PutRow {
		return
	}
	row.data = bytes.Repeat(fmt.Appendln(nil, row.Key, row.Position), m.random.IntN(10)*m.random.IntN(40))
	row.part = content.Part{Data: row.data}
	if base != nil && len(row.data) > 0 && m.random.IntN(10) != 0 {
		row.base = base
		row.data, row.part = makeDelta(base.data, m.random.IntN(len(base.data)+1), 0, row.data, nil)
	}
	row.Mode, row.Size, row.SHA256 = change.Mode(1+m.random.IntN(2)), uint64(len(row.data)), sha256.Sum256(row.data)
	row.Locator = change.Locator{Segment: row.Position, Length: uint32(len(row.part.Data)), Encoding: row.part.Encoding}
	if m.puts[row.Key] = append(m.puts[row.Key], row); row.WritesFile() {
		m.live[row.Key] = row
	}
}

// listRows returns the rows with a position above after, and up to through.
func (m *model) listRows(after, through uint64) []*modelRow {
	count := func(position uint64) int {
		return sort.Search(len(m.rows), func(index int) bool { return m.rows[index].Position > position })
	}
	return m.rows[count(after):count(through)]
}

func (m *model) getTree(position uint64) map[string]*modelRow {
	tree := map[string]*modelRow{}
	for _, row := range m.listRows(0, position) {
		if row.WritesFile() && row.Kind == protocol.PutRow {
			tree[row.Key] = row
		} else if row.WritesFile() {
			delete(tree, row.Key)
		}
	}
	return tree
}

func (m *model) findPut(path string, version uint64) *modelRow {
	for _, row := range m.puts[path] {
		if row.Position == version {
			return row
		}
	}
	return nil
}

func (m *model) listPositions(request *protocol.ReadPositions) (positions []uint64) {
	for _, row := range m.listRows(request.From-1, request.To) {
		isOperation, isDeletion := row.Kind <= protocol.AssertRow, row.Kind == protocol.DeleteRow && row.WritesFile()
		if request.Slots.Contains(row.GetSlot()) && (row.Kind == protocol.ReceiptRow && row.Key == request.Agent ||
			isOperation && row.Key == request.Path && (isDeletion || !request.OnlyDeletions) ||
			isOperation && request.Prefix != "" && change.HasPrefix(row.Key, request.Prefix)) {
			positions = append(positions, row.Position)
		}
	}
	if request.NewestFirst {
		slices.Reverse(positions)
	}
	return slices.Compact(positions)
}
