package resolver

import (
	"cmp"

	"github.com/civet-labs/cutlog/internal/change"
)

// Parsed is the work on a change that does not depend on the state: decoding,
// validation and hashing. That is most of the cost of a large change, so a
// caller may do it ahead of time, on another goroutine.
type Parsed struct {
	// Header has no operations if the change is invalid.
	Header change.Header
	// RequestDigest is zero if the change is invalid.
	RequestDigest change.Hash

	keys []pathKey
	// terms are the puts' terms of the tree digest, with a kept mode guessed as ModeFile.
	terms []change.Hash
}

// Parse replaces p with the change in data. It accepts any bytes.
func (p *Parsed) Parse(data []byte, sequence uint64) {
	p.RequestDigest = ParseHeader(data, sequence, &p.Header)
	p.keys, p.terms = p.keys[:0], p.terms[:0]
	for index := range p.Header.Operations {
		operation := &p.Header.Operations[index]
		var term change.Hash
		if operation.Kind == change.Put {
			term = change.HashEntry(operation.Path, cmp.Or(operation.Mode, change.ModeFile), operation.SHA256)
		}
		p.keys, p.terms = append(p.keys, computeKey(operation.Path)), append(p.terms, term)
	}
}

// ParseHeader decodes data into header and returns the request digest. For a
// malformed change, it leaves header empty and returns zero.
func ParseHeader(data []byte, sequence uint64, header *change.Header) change.Hash {
	if change.ParseHeader(data, sequence, header) != nil {
		*header = change.Header{}
		return change.Hash{}
	}
	return header.ComputeRequestDigest()
}
