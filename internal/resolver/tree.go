package resolver

import (
	"github.com/civet-labs/cutlog/internal/change"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// deletionGenerationSize bounds the cache of recent deletions to a few megabytes.
const deletionGenerationSize = 1 << 16

// file is one live file. The zero value is an absent file.
type file struct {
	term     change.Hash
	version  uint64
	sequence uint64
	log      protocol.LogID
	mode     change.Mode
}

func (f *file) exists() bool { return f.version != 0 }

// tree is the live state. Its maps hold no pointers, so the garbage collector
// does not scan them, and they grow in small steps, without a long pause.
type tree struct {
	files map[pathKey]file
	// directories counts the files anywhere below each non-empty directory.
	directories map[pathKey]int32
	deletions   deletionCache
}

func newTree() tree {
	return tree{files: map[pathKey]file{}, directories: map[pathKey]int32{}}
}

func (t *tree) countInAncestors(path string, delta int32) {
	for key := range listAncestors(path) {
		if count := t.directories[key] + delta; count == 0 {
			delete(t.directories, key)
		} else {
			t.directories[key] = count
		}
	}
}

// existenceEdits maps each file that a change creates to true, and each that it deletes to false.
type existenceEdits map[pathKey]bool

// moveDirectoryCounts applies (direction 1) or undoes (-1) the change's creations
// and deletions in the directory counts. It returns those that can affect a collision.
func (t *tree) moveDirectoryCounts(parsed *Parsed, current []file, direction int32) (edits existenceEdits) {
	for index := range parsed.Header.Operations {
		operation := &parsed.Header.Operations[index]
		isCreation := operation.Kind == change.Put && !current[index].exists()
		switch {
		case isCreation:
			t.countInAncestors(operation.Path, direction)
		case operation.Kind == change.Delete && current[index].exists():
			t.countInAncestors(operation.Path, -direction)
		default:
			continue
		}
		if len(current) > 1 && direction > 0 {
			if edits == nil {
				edits = make(existenceEdits, len(current)-index)
			}
			edits[parsed.keys[index]] = isCreation
		}
	}
	return edits
}

// findCollision checks a new file against the resulting tree. A file that the
// same change creates is a collision too, but never a winner.
func (t *tree) findCollision(path string, key pathKey, edits existenceEdits) (Conflict, bool) {
	hasNewAncestor := false
	for ancestorKey := range listAncestors(path) {
		if isCreated, isEdited := edits[ancestorKey]; isEdited {
			hasNewAncestor = hasNewAncestor || isCreated
		} else if ancestor := t.files[ancestorKey]; ancestor.exists() {
			return Conflict{Reason: change.PathCollision, Position: ancestor.version, Log: ancestor.log}, true
		}
	}
	isDirectory := t.directories[key] > 0
	return Conflict{Reason: change.PathCollision, Deferred: isDirectory}, isDirectory || hasNewAncestor
}

type deletion struct {
	position uint64
	log      protocol.LogID
}

// deletionCache remembers recent deletions, so that the usual conflict between
// an edit and a deletion names its winner without a read of the index.
type deletionCache struct {
	current, previous map[pathKey]deletion
}

func (c *deletionCache) add(key pathKey, value deletion) {
	if c.current == nil || len(c.current) >= deletionGenerationSize {
		c.previous, c.current = c.current, map[pathKey]deletion{}
	}
	c.current[key] = value
}

func (c *deletionCache) find(key pathKey) (deletion, bool) {
	value, found := c.current[key]
	if !found {
		value, found = c.previous[key]
	}
	return value, found
}
