package client

import (
	"github.com/civet-labs/cutlog/internal/access/save"
	"github.com/civet-labs/cutlog/internal/model/change"
)

// Change is one atomic set of file operations. It applies only if the base of
// every operation is the file's current version.
type Change struct {
	Message string
	// RequiresPrevious makes the change conflict unless the agent's previous change applied.
	RequiresPrevious bool
	Files            []Operation
}

// Base is the version of a file on which an operation depends. The zero Base
// means that the file must be absent.
type Base struct {
	version, sequence uint64
}

// BaseVersion names the version that the agent read, or 0 for "must be absent".
func BaseVersion(version uint64) Base { return Base{version: version} }

// BaseSequence names the agent's own earlier change that put the file, so that
// the agent can save again without waiting for that change's outcome.
func BaseSequence(sequence uint64) Base { return Base{sequence: sequence} }

// Operation is one file operation. Put, Delete and Assert construct it.
type Operation struct {
	kind    change.Kind
	path    string
	base    Base
	content []byte
	mode    change.Mode
}

// Put writes content to path and keeps the file's mode. The caller may reuse
// content once the call that saves the change has returned.
func Put(path string, content []byte, base Base) Operation {
	return Operation{kind: change.Put, path: path, base: base, content: content}
}

// Delete removes path. A rename is a Delete and a Put in one change.
func Delete(path string, base Base) Operation {
	return Operation{kind: change.Delete, path: path, base: base}
}

// Assert is a precondition on a file that the agent only read.
func Assert(path string, base Base) Operation {
	return Operation{kind: change.Assert, path: path, base: base}
}

// WithMode returns a copy of a Put that also sets the file's mode.
func (o Operation) WithMode(mode Mode) Operation {
	o.mode = mode
	return o
}

func (c *Change) buildRequest() *save.Request {
	request := &save.Request{Message: c.Message, RequiresPrevious: c.RequiresPrevious, Files: make([]save.File, len(c.Files))}
	for index, o := range c.Files {
		request.Files[index] = save.File{
			Kind: o.kind, Path: o.path, BaseVersion: o.base.version, BaseSequence: o.base.sequence,
			Mode: o.mode, Content: o.content,
		}
	}
	return request
}
