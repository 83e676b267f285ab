package cluster

import (
	"slices"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// Redaction removes the content of the puts of Path at the positions From to Through, applied or not.
type Redaction struct {
	Path    string `json:"path"`
	From    uint64 `json:"from"`
	Through uint64 `json:"to"`
	// Generation committed the redaction, when Head was published. No tree from Head on has one of its versions.
	Generation uint64 `json:"-"`
	Head       uint64 `json:"-"`
}

// Code implements codec.Value.
func (r *Redaction) Code(c *codec.Coder) {
	c.String(&r.Path)
	for _, field := range []*uint64{&r.From, &r.Through, &r.Generation, &r.Head} {
		codec.Uint(c, field)
	}
}

// Redactions ascend by generation.
type Redactions []Redaction

// Contains reports whether the put of path at version is redacted.
func (l Redactions) Contains(path string, version uint64) bool {
	return l.ContainsRange(path, version, version)
}

// ContainsRange reports whether one redaction of path has all positions from first to last.
func (l Redactions) ContainsRange(path string, first, last uint64) bool {
	return slices.ContainsFunc(l, func(r Redaction) bool { return r.From <= first && last <= r.Through && r.Path == path })
}

// SplitAt returns the redactions through generation, and the later ones.
func (l Redactions) SplitAt(generation uint64) (through, later Redactions) {
	index := len(l)
	for index > 0 && l[index-1].Generation > generation {
		index--
	}
	return l[:index], l[index:]
}

// NewRedactedError returns the error of a read of the put of path at version.
func NewRedactedError(path string, version uint64) error {
	return apierror.New(apierror.ContentRedacted, "version %d of %q was redacted, or is a losing delta on a version that was", version, path)
}
