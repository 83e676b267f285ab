package rule

import (
	"cmp"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
)

const (
	// Parse lists the directories of a change with more operations, or whose bases say that it creates or deletes a file.
	eagerDirectoriesOperationCount = 64
	noIndex                        = -1
)

// Parsed is the work on a change that does not depend on the state: decoding,
// validation and hashing. That is most of the cost of a large change, so a
// caller may do it ahead of time, on another goroutine.
type Parsed struct {
	// Seed is set before Parse, to that of the resolver.
	Seed Seed
	// Header has no operations if the change is invalid.
	Header change.Header
	// RequestDigest is zero if the change is invalid.
	RequestDigest change.Hash

	// putBytes is the sum of the sizes of the puts.
	putBytes uint64
	// operations is in the order of Header.Operations, unless the change is large.
	operations []parsedOperation
	// modes is Result.Modes, with a kept mode guessed as ModeFile.
	modes []change.Mode
	// directories lists the distinct ancestors of the paths up to maxCountedDepth, each after its parent.
	directories    []directory
	hasDirectories bool
	deepOperations []deepOperation
	// partitions divides the operations of a large change.
	partitions []indexRange
}

type parsedOperation struct {
	key pathKey
	// term is a put's term of the tree digest, with a kept mode guessed as ModeFile.
	term change.Hash
	// parent and self index the path's directory, and the path itself, in Parsed.directories.
	parent, self int32
	// headerIndex indexes Header.Operations. The copies after it spare a large change random reads there.
	headerIndex  int32
	kind         change.Kind
	mode         change.Mode
	refusedModes change.ModeSet
	// base is the base sequence if hasBaseSequence, and otherwise the base version.
	hasBaseSequence bool
	base            uint64
}

// isBasedOn reports whether current is the base of an operation of log.
func (o *parsedOperation) isBasedOn(current *liveFile, log protocol.LogID) bool {
	if o.hasBaseSequence {
		return current.getLog() == log && current.getSequence() == o.base
	}
	return current.getVersion() == o.base
}

// findMismatch returns the reason for which an operation of log cannot apply to current, or 0.
func (o *parsedOperation) findMismatch(current *liveFile, log protocol.LogID) change.Reason {
	switch {
	case !o.isBasedOn(current, log):
		return change.VersionMismatch
	case o.refusedModes.Contains(current.getMode()):
		return change.ModeMismatch
	}
	return 0
}

type directory struct {
	key    pathKey
	parent int32
	// operation is the index in Header.Operations of the operation on the directory's own path.
	operation int32
	// The path is the first pathLength bytes of that of Header.Operations[descendant].
	descendant uint32
	pathLength uint16
}

// Parse replaces p with the change in data. It accepts any bytes.
func (p *Parsed) Parse(data []byte, sequence uint64) {
	p.operations, p.modes, p.directories, p.hasDirectories = p.operations[:0], p.modes[:0], p.directories[:0], false
	p.deepOperations, p.putBytes = nil, 0
	if change.ParseHeader(data, sequence, &p.Header) != nil {
		p.Header, p.RequestDigest = change.Header{}, change.Hash{}
		return
	}
	p.RequestDigest = p.Header.ComputeRequestDigest()
	if cap(p.operations) < len(p.Header.Operations) {
		p.operations = make([]parsedOperation, 0, len(p.Header.Operations)) // unlike slices.Grow, this can be preempted
	}
	for index := range p.Header.Operations {
		operation := &p.Header.Operations[index]
		parsed := parsedOperation{
			key: p.Seed.computeKey(operation.Path), parent: noIndex, self: noIndex,
			headerIndex: int32(index), kind: operation.Kind, mode: operation.Mode, refusedModes: operation.RefusedModes,
			hasBaseSequence: operation.BaseSequence != 0, base: cmp.Or(operation.BaseSequence, operation.BaseVersion),
		}
		var mode change.Mode
		if operation.Kind == change.Put {
			mode = cmp.Or(operation.Mode, change.ModeFile)
			parsed.term = change.HashEntry(operation.Path, mode, operation.SHA256)
			p.putBytes += operation.Size
		}
		p.operations, p.modes = append(p.operations, parsed), append(p.modes, mode)
	}
	if len(p.operations) > eagerDirectoriesOperationCount || slices.ContainsFunc(p.operations, expectsFileDelta) {
		p.listDirectories()
	}
	if p.isLarge() {
		p.partitionOperations()
	}
	p.listDeepOperations()
}

func expectsFileDelta(operation parsedOperation) bool {
	return operation.kind == change.Delete || operation.kind == change.Put && operation.base == 0
}

func (p *Parsed) listDirectories() {
	if p.hasDirectories {
		return
	}
	p.hasDirectories = true
	indexes := map[pathKey]int32{}
	parent, parentPath := int32(noIndex), ""
	for index := range p.operations {
		path := p.Header.Operations[index].Path
		if directoryPath := getParentPath(path); directoryPath != parentPath {
			parent, parentPath = noIndex, directoryPath
			for length, key := range p.Seed.listAncestors(path) {
				known, found := indexes[key]
				if !found {
					known = int32(len(p.directories))
					p.directories = append(p.directories, directory{key, parent, noIndex, uint32(index), uint16(length)})
					indexes[key] = known
				}
				parent = known
			}
		}
		p.operations[index].parent = parent
	}
	for index := range p.operations {
		if self, found := indexes[p.operations[index].key]; found {
			p.operations[index].self, p.directories[self].operation = self, int32(index)
		}
	}
}
