// Package resolvertest has a naive twin of the resolver and a generator of
// colliding changes, for the tests of the resolver and of what is built on it.
package resolvertest

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/internal/model/change"
)

// Tree maps each path to its entry.
type Tree map[string]change.Entry

// Model applies the conflict rule by brute force, and keeps every state.
type Model struct {
	// History holds position N at index N-1, and Trees at index N.
	History []change.Published
	Trees   []Tree
	// lastWrites maps a path to the last change that put or deleted it.
	lastWrites map[string]uint64
	// positions maps an agent to the position of each sequence, at index sequence-1.
	positions map[string][]uint64
}

// NewModel returns a model at position 0.
func NewModel() *Model {
	return &Model{Trees: []Tree{{}}, lastWrites: map[string]uint64{}, positions: map[string][]uint64{}}
}

// GetHead returns the hashes at a position.
func (m *Model) GetHead(position uint64) change.Head {
	if position == 0 {
		return change.Head{}
	}
	published := &m.History[position-1]
	return change.Head{Position: position, HistoryHash: published.HistoryHash, TreeDigest: published.TreeDigest}
}

// Apply publishes the agent's next change, whose header is encoded in data.
func (m *Model) Apply(agent string, shard uint32, segment uint64, data []byte) *change.Published {
	return m.ApplyRecord(agent, change.Locator{Shard: shard, Segment: segment}, data)
}

// ApplyRecord is Apply for the record with the shard, segment and hash of locator.
func (m *Model) ApplyRecord(agent string, locator change.Locator, data []byte) *change.Published {
	published := change.Published{Shard: locator.Shard, Segment: locator.Segment, RecordHash: locator.RecordHash}
	published.Agent, published.Sequence, published.Position = agent, uint64(len(m.positions[agent])+1), uint64(len(m.Trees))
	tree := m.Trees[len(m.Trees)-1]
	var requestDigest change.Hash
	if change.ParseHeader(data, published.Sequence, &published.Header) != nil {
		published.Header, published.Status = change.Header{}, change.StatusInvalid
	} else {
		requestDigest, published.Status = published.ComputeRequestDigest(), change.StatusConflict
		resulting := buildResultingTree(tree, &published)
		if published.Conflicts = m.findConflicts(tree, resulting, &published); published.Conflicts == nil {
			for _, operation := range published.Operations {
				if tree[operation.Path] != resulting[operation.Path] {
					m.lastWrites[operation.Path] = published.Position
				}
			}
			published.Status, tree = change.StatusApplied, resulting
		}
	}
	for path, entry := range tree {
		published.TreeDigest = published.TreeDigest.Add(change.HashEntry(path, entry.Mode, entry.SHA256))
	}
	published.HistoryHash = change.ExtendHistoryHash(
		m.GetHead(published.Position-1).HistoryHash,
		agent,
		published.Sequence,
		published.Status,
		requestDigest,
	)
	m.History, m.Trees, m.positions[agent] = append(
		m.History,
		published,
	), append(
		m.Trees,
		tree,
	), append(
		m.positions[agent],
		published.Position,
	)
	return &m.History[len(m.History)-1]
}

func buildResultingTree(tree Tree, published *change.Published) Tree {
	resulting := maps.Clone(tree)
	for _, operation := range published.Operations {
		if operation.Kind == change.Delete {
			delete(resulting, operation.Path)
		}
	}
	for _, entry := range published.ListPuts() {
		entry.Mode = cmp.Or(entry.Mode, tree[entry.Path].Mode, change.ModeFile)
		resulting[entry.Path] = entry
	}
	return resulting
}

func (m *Model) makeConflict(path string, reason change.Reason, winner uint64) change.Conflict {
	conflict := change.Conflict{Path: path, Reason: reason, Position: winner}
	if winner != 0 {
		conflict.Agent = m.History[winner-1].Agent
	}
	return conflict
}

func (m *Model) findConflicts(tree, resulting Tree, published *change.Published) (conflicts []change.Conflict) {
	own := m.positions[published.Agent]
	if published.RequiresPrevious && len(own) > 0 && m.History[own[len(own)-1]-1].Status != change.StatusApplied {
		return []change.Conflict{m.makeConflict("", change.PreviousNotApplied, own[len(own)-1])}
	}
	paths := slices.Sorted(maps.Keys(resulting))
	for _, operation := range published.Operations {
		path, base := operation.Path, operation.BaseVersion
		if operation.BaseSequence != 0 {
			base = own[operation.BaseSequence-1]
		}
		if tree[path].Version != base {
			conflicts = append(conflicts, m.makeConflict(path, change.VersionMismatch, m.lastWrites[path]))
		} else if operation.RefusedModes.Contains(tree[path].Mode) {
			conflicts = append(conflicts, m.makeConflict(path, change.ModeMismatch, base))
		} else if winner, collides := findCollision(tree, paths, path); operation.Kind == change.Put && base == 0 && collides {
			conflicts = append(conflicts, m.makeConflict(path, change.PathCollision, winner))
		}
	}
	return conflicts
}

// findCollision looks for files above and below path among the sorted paths of the resulting tree.
func findCollision(tree Tree, paths []string, path string) (winner uint64, collides bool) {
	for length := range len(path) {
		if _, found := slices.BinarySearch(paths, path[:length]); found && path[length] == '/' {
			winner, collides = cmp.Or(winner, tree[path[:length]].Version), true
		}
	}
	for index, _ := slices.BinarySearch(paths, path+"/"); index < len(paths) && strings.HasPrefix(paths[index], path+"/"); index++ {
		winner, collides = cmp.Or(winner, tree[paths[index]].Version), true
	}
	return winner, collides
}
