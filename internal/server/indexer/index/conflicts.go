package index

import (
	"bytes"
	"fmt"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// expandOutcome returns the outcome of the decoder's current record, whose
// header is parsed. It looks up the winners that the resolver deferred; they
// depend only on the history before the change, so they never vary.
func (r *reader) expandOutcome(decoder *blockDecoder) change.Outcome {
	outcome := change.Outcome{Status: decoder.status, Position: decoder.head.Position}
	if len(decoder.conflicts) == 0 {
		return outcome
	}
	outcome.Conflicts = make([]change.Conflict, 0, len(decoder.conflicts))
	agents := r.getAgents()
	var deletedPaths map[string]bool
	for _, conflict := range decoder.conflicts {
		switch path := decoder.parsed.Operations[conflict.Operation].Path; {
		case !conflict.Deferred:
		case conflict.Reason == change.VersionMismatch:
			conflict.Position, conflict.Log = r.findDeletion(path, outcome.Position-1)
		default:
			if deletedPaths == nil {
				deletedPaths = collectDeletedPaths(&decoder.parsed)
			}
			conflict.Position, conflict.Log = r.findFileUnder(path, outcome.Position-1, deletedPaths)
		}
		winner := ""
		if conflict.Position != 0 {
			winner = agents[conflict.Log]
		}
		outcome.Conflicts = append(outcome.Conflicts, conflict.Expand(&decoder.parsed, winner))
	}
	return outcome
}

func collectDeletedPaths(header *change.Header) map[string]bool {
	deletedPaths := map[string]bool{}
	for index := range header.Operations {
		if operation := &header.Operations[index]; operation.Kind == change.Delete {
			deletedPaths[operation.Path] = true
		}
	}
	return deletedPaths
}

// findDeletion returns the last deletion of path at or before position, or zeros.
func (r *reader) findDeletion(path string, position uint64) (uint64, protocol.LogID) {
	r.key = appendPathVersion(append(r.key[:0], globalSpace, deletionKind), path, position)
	key, value := r.seekRow(position, r.key)
	if !bytes.HasPrefix(key, r.key[:len(r.key)-positionBytes]) {
		return 0, 0
	}
	var row numberRow
	if codec.Decode(value, &row) != nil || len(row) != 1 {
		r.checkIntact(fmt.Errorf("%w: the deletion of %q", codec.ErrMalformed, path))
		return 0, 0
	}
	return maxPosition - parsePosition(key), protocol.LogID(row[0])
}

// findFileUnder returns the writer of the first file under directory at position that is not excluded, or zeros.
func (r *reader) findFileUnder(directory string, position uint64, excluded map[string]bool) (uint64, protocol.LogID) {
	defer r.closeIterators(len(r.openIterators))
	for cursor := r.openTree(position, directory, ""); cursor.next(); {
		if cursor.exists() && !excluded[string(cursor.path)] {
			return cursor.version, cursor.decodeFile().log
		}
	}
	return 0, 0
}
