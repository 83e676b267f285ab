package resolver

import (
	"cmp"
	"slices"

	"github.com/civet-labs/cutlog/internal/change"
)

const (
	// A change with more operations lists its directories in Parse; a smaller one only if it needs them.
	eagerDirectoriesOperationCount = 64
	noIndex                        = -1
)

// Parsed is the work on a change that does not depend on the state: decoding,
// validation and hashing. That is most of the cost of a large change, so a
// caller may do it ahead of time, on another goroutine.
type Parsed struct {
	// Header has no operations if the change is invalid.
	Header change.Header
	// RequestDigest is zero if the change is invalid.
	RequestDigest change.Hash

	operations []parsedOperation
	// directories lists the distinct ancestors of the paths, each after its parent.
	directories    []directory
	hasDirectories bool
	// partitions lists, for a large change, the indexes of each worker's operations.
	partitions [][]int32
}

type parsedOperation struct {
	key pathKey
	// term is a put's term of the tree digest, with a kept mode guessed as ModeFile.
	term change.Hash
	// parent and self index the path's directory, and the path itself, in Parsed.directories.
	parent, self int32
	// These copies spare most passes over a large change the reads of its Header.
	kind change.Kind
	mode change.Mode
}

type directory struct {
	key    pathKey
	parent int32
	// operation indexes the operation on the directory's own path.
	operation int32
}

// Parse replaces p with the change in data. It accepts any bytes.
func (p *Parsed) Parse(data []byte, sequence uint64) {
	p.operations, p.directories, p.hasDirectories = p.operations[:0], p.directories[:0], false
	if change.ParseHeader(data, sequence, &p.Header) != nil {
		p.Header, p.RequestDigest = change.Header{}, change.Hash{}
		return
	}
	p.RequestDigest = p.Header.ComputeRequestDigest()
	p.operations = slices.Grow(p.operations, len(p.Header.Operations))
	for index := range p.Header.Operations {
		operation := &p.Header.Operations[index]
		parsed := parsedOperation{key: computeKey(operation.Path), parent: noIndex, self: noIndex, kind: operation.Kind, mode: operation.Mode}
		if operation.Kind == change.Put {
			parsed.term = change.HashEntry(operation.Path, cmp.Or(operation.Mode, change.ModeFile), operation.SHA256)
		}
		p.operations = append(p.operations, parsed)
	}
	if len(p.operations) > eagerDirectoriesOperationCount {
		p.listDirectories()
	}
	if p.isLarge() {
		p.partitionOperations()
	}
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
			for key := range listAncestors(path) {
				known, found := indexes[key]
				if !found {
					known, p.directories = int32(len(p.directories)), append(p.directories, directory{key, parent, noIndex})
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
