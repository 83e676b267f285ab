package promises

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"sort"
	"strings"
	"unicode/utf8"
)

// model is the specification of docs/guarantees.md and docs/formats/change.md.
// It takes only the order of the changes from the cluster.
type model struct {
	// lines[0] holds the hashes of the empty tree.
	lines     []historyLine
	positions map[string][]uint64
	// versions holds every applied put and delete of a path; a delete has no Mode.
	versions map[string][]entry
	// descendants holds the live files below each directory.
	descendants map[string]map[string]bool
	digest      *big.Int
	// proposals has the change at each position from 1.
	proposals []*proposal
}

var (
	kindNumbers   = map[string]byte{"put": 1, "delete": 2, "assert": 3}
	modeNumbers   = map[string]byte{"": 0, "file": 1, "executable": 2, "symlink": 3, "submodule": 4}
	statusNumbers = map[string]byte{"applied": 2, "conflict": 3}
	digestModulus = new(big.Int).Lsh(big.NewInt(1), 256)
)

func newModel() *model {
	zero := strings.Repeat("0", 64)
	return &model{
		lines: []historyLine{{hashes: hashes{zero, zero}}}, positions: map[string][]uint64{},
		versions: map[string][]entry{}, descendants: map[string]map[string]bool{}, digest: new(big.Int),
	}
}

func (m *model) getHeadPosition() uint64 { return uint64(len(m.lines) - 1) }

func (m *model) findChange(agent string, sequence uint64) *historyLine {
	if sequence == 0 || sequence > uint64(len(m.positions[agent])) {
		return nil
	}
	return &m.lines[m.positions[agent][sequence-1]]
}

func (m *model) findLastWrite(path string, position uint64) entry {
	versions := m.versions[path]
	if count := sort.Search(len(versions), func(index int) bool { return versions[index].Version > position }); count > 0 {
		return versions[count-1]
	}
	return entry{}
}

func (m *model) findFile(path string, position uint64) *entry {
	if found := m.findLastWrite(path, position); found.Mode != "" {
		return &found
	}
	return nil
}

func listAncestors(path string) (ancestors []string) {
	for index := range len(path) {
		if path[index] == '/' {
			ancestors = append(ancestors, path[:index])
		}
	}
	return ancestors
}

func (m *model) isBaseCurrent(agent string, checked operation) bool {
	file := m.findFile(checked.getPath(), m.getHeadPosition())
	if checked.BaseSequence != 0 {
		base := m.findChange(agent, checked.BaseSequence)
		return base != nil && file != nil && file.Version == base.Position
	}
	return file == nil && checked.BaseVersion == 0 || file != nil && file.Version == checked.BaseVersion
}

// changeEffects indexes the operations of one change.
type changeEffects struct {
	kinds          map[string]string
	putDirectories map[string]bool
}

// findCollision returns the version of the existing file that a new file would
// collide with, or 0 if only the change's own files do.
func (m *model) findCollision(path string, effects changeEffects) (winner uint64, collides bool) {
	collides = effects.putDirectories[path]
	for _, ancestor := range listAncestors(path) {
		if file := m.findFile(ancestor, m.getHeadPosition()); file != nil && effects.kinds[ancestor] != "delete" {
			return file.Version, true
		}
		collides = collides || effects.kinds[ancestor] == "put"
	}
	for _, descendant := range slices.Sorted(maps.Keys(m.descendants[path])) {
		if effects.kinds[descendant] != "delete" {
			return m.findFile(descendant, m.getHeadPosition()).Version, true
		}
	}
	return 0, collides
}

func (m *model) listConflicts(proposed *proposal, sequence uint64) (conflicts []conflict) {
	if previous := m.findChange(proposed.agent, sequence-1); proposed.requiresPrevious && previous != nil && previous.Status != "applied" {
		return []conflict{{Reason: "previous_not_applied", Position: previous.Position, Agent: previous.Agent}}
	}
	effects := changeEffects{map[string]string{}, map[string]bool{}}
	for _, current := range proposed.operations {
		effects.kinds[current.getPath()] = current.Kind
		for _, ancestor := range listAncestors(current.getPath()) {
			effects.putDirectories[ancestor] = effects.putDirectories[ancestor] || current.Kind == "put"
		}
	}
	for _, current := range proposed.operations {
		path := current.getPath()
		if !m.isBaseCurrent(proposed.agent, current) {
			winner := m.findLastWrite(path, m.getHeadPosition()).Version
			conflicts = append(conflicts, conflict{current.pathField, "version_mismatch", winner, m.lines[winner].Agent})
		} else if current.Kind == "put" && m.findFile(path, m.getHeadPosition()) == nil {
			if winner, collides := m.findCollision(path, effects); collides {
				conflicts = append(conflicts, conflict{current.pathField, "path_collision", winner, m.lines[winner].Agent})
			}
		}
	}
	return conflicts
}

func decodeHash(text string) []byte {
	decoded, _ := hex.DecodeString(text) // the model's own output
	return decoded
}

func computeDigestTerm(file *entry) *big.Int {
	term := sha256.Sum256(slices.Concat([]byte{modeNumbers[file.Mode]}, decodeHash(file.SHA256), []byte(file.getPath())))
	return new(big.Int).SetBytes(term[:])
}

func (m *model) applyOperation(applied operation, position uint64) {
	path := applied.getPath()
	previous := m.findFile(path, position-1)
	if applied.Kind == "assert" || applied.Kind == "delete" && previous == nil {
		return
	}
	written := entry{pathField: applied.pathField, Version: position}
	if applied.Kind == "put" {
		written.Mode, written.Size, written.SHA256 = selectMode(applied.Mode, previous), applied.Size, applied.SHA256
		m.digest.Add(m.digest, computeDigestTerm(&written))
	}
	if previous != nil {
		m.digest.Sub(m.digest, computeDigestTerm(previous))
	}
	m.versions[path] = append(m.versions[path], written)
	for _, ancestor := range listAncestors(path) {
		if m.descendants[ancestor] == nil {
			m.descendants[ancestor] = map[string]bool{}
		}
		if m.descendants[ancestor][path] = true; applied.Kind == "delete" {
			delete(m.descendants[ancestor], path)
		}
	}
}

func selectMode(requested string, previous *entry) string {
	if requested != "" {
		return requested
	} else if previous != nil {
		return previous.Mode
	}
	return "file"
}

func appendString(input []byte, text string) []byte {
	return append(binary.AppendUvarint(input, uint64(len(text))), text...)
}

func computeHistoryHash(previous string, line *historyLine) string {
	request := []byte{0}
	if line.RequiresPrevious {
		request[0] = 1
	}
	request = appendString(request, line.Message)
	for _, file := range line.Files {
		request = appendString(append(request, kindNumbers[file.Kind]), file.getPath())
		request = binary.AppendUvarint(binary.AppendUvarint(request, file.BaseVersion), file.BaseSequence)
		if file.Kind == "put" {
			request = append(append(request, modeNumbers[file.Mode]), decodeHash(file.SHA256)...)
		}
	}
	input := binary.AppendUvarint(appendString(decodeHash(previous), line.Agent), line.Sequence)
	return hashContent(append(append(input, statusNumbers[line.Status]), decodeHash(hashContent(request))...))
}

// publishChange gives proposed the next position and the agent's next sequence.
func (m *model) publishChange(proposed *proposal) historyLine {
	position, sequence := m.getHeadPosition()+1, uint64(len(m.positions[proposed.agent]))+1
	line := historyLine{
		receipt: receipt{proposed.agent, sequence, "conflict", position, m.listConflicts(proposed, sequence)},
		Message: proposed.message, RequiresPrevious: proposed.requiresPrevious, Files: proposed.operations,
	}
	if line.Conflicts == nil {
		line.Status = "applied"
		for _, applied := range proposed.operations {
			m.applyOperation(applied, position)
		}
	}
	line.hashes = hashes{
		computeHistoryHash(m.lines[position-1].HistoryHash, &line), fmt.Sprintf("%064x", m.digest.Mod(m.digest, digestModulus)),
	}
	m.lines, m.positions[proposed.agent] = append(m.lines, line), append(m.positions[proposed.agent], position)
	m.proposals = append(m.proposals, proposed)
	return line
}

func isInDirectory(path string, prefix []byte) bool {
	return len(prefix) == 0 || strings.HasPrefix(path, string(prefix)+"/")
}

func (m *model) listPaths(prefix []byte) (paths []string) {
	for path := range m.versions {
		if isInDirectory(path, prefix) {
			paths = append(paths, path)
		}
	}
	slices.Sort(paths)
	return paths
}

// listDirectory returns the files and the subdirectories directly inside prefix, in byte order.
func (m *model) listDirectory(prefix []byte, position uint64) (listed []entry) {
	children := map[string]entry{}
	for _, file := range m.respondToQuery(query{Kind: "tree", Prefix: prefix}, position).Entries {
		ancestors := listAncestors(file.getPath())
		if index := slices.IndexFunc(ancestors, func(ancestor string) bool { return len(ancestor) > len(prefix) }); index >= 0 {
			file = entry{pathField: newPathField(ancestors[index]), Mode: "directory"}
		}
		children[file.getPath()] = file
	}
	for _, path := range slices.Sorted(maps.Keys(children)) {
		listed = append(listed, children[path])
	}
	return listed
}

func (m *model) listChanges(q query, last uint64) (selected []historyLine) {
	for position := max(q.From, 1); position <= last; position++ {
		line := &m.lines[position]
		if (q.Agent == "" || q.Agent == line.Agent) && slices.ContainsFunc(line.Files, func(file operation) bool {
			return (q.Path == nil || file.getPath() == string(q.Path)) && isInDirectory(file.getPath(), q.Prefix)
		}) {
			selected = append(selected, *line)
		}
	}
	if q.Reverse {
		slices.Reverse(selected)
	}
	if q.Limit != 0 {
		selected = selected[:min(len(selected), q.Limit)]
	}
	return selected
}

// respondToQuery returns the expected response to q at position.
func (m *model) respondToQuery(q query, position uint64) (expected response) {
	switch q.Kind {
	case "head":
		expected.Head = &head{position, m.lines[position].hashes}
	case "file":
		if file := m.findFile(string(q.Path), position); file != nil {
			expected.Entries = []entry{*file}
		}
	case "put":
		for _, file := range m.lines[position].Files {
			if file.Kind == "put" && file.getPath() == string(q.Path) {
				expected.Entries = []entry{{Size: file.Size, SHA256: file.SHA256}}
			}
		}
	case "directory":
		expected.Entries = m.listDirectory(q.Prefix, position)
	case "history":
		expected.Changes = m.listChanges(q, position)
	default:
		for _, path := range m.listPaths(q.Prefix) {
			previous, file := m.findFile(path, q.From), m.findFile(path, position)
			switch {
			case q.Kind == "diff" && areDifferent(previous, file):
				expected.Differences = append(expected.Differences, difference{newPathField(path), previous, file})
			case q.Kind == "tree" && file != nil:
				expected.Entries = append(expected.Entries, *file)
			case q.Kind == "search" && file != nil && file.Mode != "symlink":
				expected.Matches = append(expected.Matches, m.searchFile(file, q.Text)...)
			case q.Kind == "archive" && file != nil:
				expected.Archive = append(expected.Archive, archivedFile{path, file.Mode, file.SHA256})
			}
		}
	}
	return expected
}

// searchFile needs the content in the file's proposal, which must be text.
func (m *model) searchFile(file *entry, text string) (matches []match) {
	proposed := m.proposals[file.Version-1]
	content := proposed.contents[slices.IndexFunc(proposed.operations, func(put operation) bool { return put.pathField == file.pathField })]
	for index, line := range strings.Split(string(content), "\n") {
		found := match{pathField: file.pathField, Version: file.Version, Line: index + 1, Text: line}
		if !utf8.ValidString(line) {
			found.Text, found.Base64 = "", []byte(line)
		}
		if strings.Contains(line, text) {
			matches = append(matches, found)
		}
	}
	return matches
}

func areDifferent(previous, next *entry) bool {
	return (previous == nil) != (next == nil) || previous != nil && *previous != *next
}
