// Package resolver is the conflict rule: a pure, total function from the live
// state and the next change to the new state and the change's outcome.
package resolver

import (
	"cmp"

	"github.com/civet-labs/cutlog/internal/change"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// Log is the state of one agent's log after its last published change.
type Log struct {
	Agent    string
	Sequence uint64
	Position uint64
	Applied  bool
}

// Conflict is a change.Conflict in compact form.
type Conflict struct {
	// Operation indexes the losing operation. It is unused for PreviousNotApplied.
	Operation uint32
	Reason    change.Reason
	// Position and Log name the winner, or are zero.
	Position uint64
	Log      protocol.LogID
	// Deferred means that the live state cannot name the winner; the history
	// before the change can. For VersionMismatch it is the last deletion of the
	// path. For PathCollision it wrote the first file in byte order under the
	// path that this change does not delete. There may be none.
	Deferred bool
}

// Expand returns the public form of a conflict of the change with the given header.
func (c *Conflict) Expand(header *change.Header, winner string) change.Conflict {
	conflict := change.Conflict{Reason: c.Reason, Position: c.Position, Agent: winner}
	if c.Reason != change.PreviousNotApplied {
		conflict.Path = header.Operations[c.Operation].Path
	}
	return conflict
}

// Result is the outcome of one change, and the hashes after it.
type Result struct {
	change.Head
	Status    change.Status
	Conflicts []Conflict
	// Modes has, for an applied change, one element for each operation: the mode that a put stored.
	Modes []change.Mode
}

// Resolver holds the live state. It is not safe for concurrent use.
type Resolver struct {
	tree
	logs   []Log // indexed by LogID
	result Result
	// current holds the state of each operation's file before the change.
	current []file
}

// New returns a resolver at position 0.
func New() *Resolver { return Restore(change.Head{}, nil) }

// Restore returns a resolver at head, with logs indexed by LogID. The caller
// then passes every file at that position to RestoreFile.
func Restore(head change.Head, logs []Log) *Resolver {
	return &Resolver{tree: newTree(), logs: logs, result: Result{Head: head}}
}

// RestoreFile adds a live file that the given log wrote, and returns its term
// of the tree digest, so that the caller can verify the restored state.
func (r *Resolver) RestoreFile(entry *change.Entry, log protocol.LogID) change.Hash {
	term := change.HashEntry(entry.Path, entry.Mode, entry.SHA256)
	r.files[computeKey(entry.Path)] = file{term, entry.Version, entry.Locator.Sequence, log, entry.Mode}
	r.countInAncestors(entry.Path, 1)
	return term
}

// GetHead returns the last resolved position and its hashes.
func (r *Resolver) GetHead() change.Head { return r.result.Head }

// GetFileCount returns the number of live files.
func (r *Resolver) GetFileCount() int { return len(r.files) }

// GetLog returns the state of a log; the zero value if it has no change yet.
func (r *Resolver) GetLog(log protocol.LogID) Log {
	if int(log) >= len(r.logs) {
		return Log{}
	}
	return r.logs[log]
}

// Resolve gives the next position to a change. agent is needed only with
// sequence 1. The result is valid until the next call.
func (r *Resolver) Resolve(log protocol.LogID, agent string, sequence uint64, parsed *Parsed) *Result {
	if missingCount := int(log) + 1 - len(r.logs); missingCount > 0 {
		r.logs = append(r.logs, make([]Log, missingCount)...)
	}
	state, result := &r.logs[log], &r.result
	result.Position++
	result.Conflicts, result.Modes = result.Conflicts[:0], result.Modes[:0]
	switch {
	case len(parsed.Header.Operations) == 0:
		result.Status = change.StatusInvalid
	case parsed.Header.RequiresPrevious && sequence > 1 && !state.Applied:
		result.Status = change.StatusConflict
		result.Conflicts = append(result.Conflicts, Conflict{Reason: change.PreviousNotApplied, Position: state.Position, Log: log})
	default:
		result.Status = r.resolveOperations(log, sequence, parsed)
	}
	*state = Log{cmp.Or(state.Agent, agent), sequence, result.Position, result.Status == change.StatusApplied}
	result.HistoryHash = change.ExtendHistoryHash(result.HistoryHash, state.Agent, sequence, result.Status, parsed.RequestDigest)
	return result
}

func (r *Resolver) resolveOperations(log protocol.LogID, sequence uint64, parsed *Parsed) change.Status {
	r.current = r.current[:0]
	for _, key := range parsed.keys {
		r.current = append(r.current, r.files[key])
	}
	// Collisions are judged on the resulting tree, so the directory counts move
	// first, and move back if the change loses.
	edits := r.moveDirectoryCounts(parsed, r.current, 1)
	for index := range parsed.Header.Operations {
		if conflict, found := r.findConflict(log, parsed, index, edits); found {
			conflict.Operation = uint32(index)
			r.result.Conflicts = append(r.result.Conflicts, conflict)
		}
	}
	if len(r.result.Conflicts) > 0 {
		r.moveDirectoryCounts(parsed, r.current, -1)
		return change.StatusConflict
	}
	for index := range parsed.Header.Operations {
		r.result.Modes = append(r.result.Modes, r.applyOperation(log, sequence, parsed, index))
	}
	return change.StatusApplied
}

func (r *Resolver) findConflict(log protocol.LogID, parsed *Parsed, index int, edits existenceEdits) (Conflict, bool) {
	operation, current := &parsed.Header.Operations[index], &r.current[index]
	hasBase := current.version == operation.BaseVersion
	if operation.BaseSequence != 0 {
		hasBase = current.log == log && current.sequence == operation.BaseSequence
	}
	switch {
	case !hasBase && current.exists():
		return Conflict{Reason: change.VersionMismatch, Position: current.version, Log: current.log}, true
	case !hasBase:
		deleter, found := r.deletions.find(parsed.keys[index])
		return Conflict{Reason: change.VersionMismatch, Position: deleter.position, Log: deleter.log, Deferred: !found}, true
	case operation.Kind == change.Put && !current.exists():
		return r.findCollision(operation.Path, parsed.keys[index], edits)
	}
	return Conflict{}, false
}

func (r *Resolver) applyOperation(log protocol.LogID, sequence uint64, parsed *Parsed, index int) (mode change.Mode) {
	operation, current, key, result := &parsed.Header.Operations[index], &r.current[index], parsed.keys[index], &r.result
	switch {
	case operation.Kind == change.Put:
		mode = cmp.Or(operation.Mode, current.mode, change.ModeFile)
		term := parsed.terms[index]
		if operation.Mode == change.ModeKeep && mode != change.ModeFile {
			term = change.HashEntry(operation.Path, mode, operation.SHA256)
		}
		r.files[key] = file{term, result.Position, sequence, log, mode}
		result.TreeDigest = result.TreeDigest.Subtract(current.term).Add(term)
	case operation.Kind == change.Delete && current.exists():
		delete(r.files, key)
		r.deletions.add(key, deletion{result.Position, log})
		result.TreeDigest = result.TreeDigest.Subtract(current.term)
	}
	return mode
}
