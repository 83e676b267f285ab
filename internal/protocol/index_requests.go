package protocol

import (
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// The calls of an indexer. A long result is a series of pages, bounded by bytes and by work, and each request
// carries the whole cursor. So any indexer can serve any page, and hedging and resuming on another are exact.
var (
	ListHistory   = defineCall[HistoryQuery, HistoryPage](24, "ListHistory", getPageProfile)
	FindChange    = defineCall[ChangeQuery, change.Published](25, "FindChange", getPageProfile)
	GetStatistics = defineCall[Empty, Statistics](26, "GetStatistics", getControlProfile)
)

const typicalPageBytes = 512 << 10

func getPageProfile[Request any](*Request) Profile {
	return Profile{Class: BulkClass, ResponseBytes: typicalPageBytes}
}

// Filter selects changes, losing ones included. Empty fields select everything.
// A change matches Path and Prefix if one of its operations, of any kind, does.
type Filter struct {
	Agent  string
	Path   string
	Prefix string
}

// Code implements codec.Value.
func (f *Filter) Code(c *codec.Coder) {
	c.String(&f.Agent)
	c.String(&f.Path)
	c.String(&f.Prefix)
}

// Normalize validates f, and normalizes its Prefix.
func (f *Filter) Normalize() (err error) {
	f.Prefix, err = change.NormalizePrefix(f.Prefix)
	if err == nil && f.Agent != "" {
		err = change.ValidateAgentName(f.Agent)
	}
	if err == nil && f.Path != "" {
		err = change.ValidatePath(f.Path)
	}
	return err
}

// Matches reports whether f, whose Prefix is normalized, selects a change.
func (f *Filter) Matches(agent string, operations []change.Operation) bool {
	if f.Agent != "" && f.Agent != agent {
		return false
	}
	hasPath, hasPrefix := f.Path == "", f.Prefix == ""
	for index := 0; index < len(operations) && (!hasPath || !hasPrefix); index++ {
		path := operations[index].Path
		hasPath, hasPrefix = hasPath || path == f.Path, hasPrefix || change.HasPrefix(path, f.Prefix)
	}
	return hasPath && hasPrefix
}

// LargeHeaderBytes is the encoded size above which HistoryQuery.OmitsLargeChanges applies.
const LargeHeaderBytes = 256 << 10

// HistoryQuery selects the changes from From through To that match Filter.
type HistoryQuery struct {
	Filter
	// From of 0 means 1. To must be published; a To below From selects nothing.
	From, To    uint64
	NewestFirst bool
	// Limit, if not 0, is the highest number of changes to return.
	Limit uint64
	// OmitsLargeChanges reduces a large change to its Position, with Status 0, which bounds the size of a page.
	OmitsLargeChanges bool
}

// Code implements codec.Value.
func (r *HistoryQuery) Code(c *codec.Coder) {
	r.Filter.Code(c)
	codec.Uint(c, &r.From)
	codec.Uint(c, &r.To)
	c.Bool(&r.NewestFirst)
	codec.Uint(c, &r.Limit)
	c.Bool(&r.OmitsLargeChanges)
}

// ChangeQuery selects the change with the given identity.
type ChangeQuery struct {
	Agent    string
	Sequence uint64
}

// Code implements codec.Value.
func (q *ChangeQuery) Code(c *codec.Coder) {
	c.String(&q.Agent)
	codec.Uint(c, &q.Sequence)
}
