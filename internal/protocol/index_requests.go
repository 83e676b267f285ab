package protocol

import (
	"time"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// The calls of an indexer. A long result is a series of pages, bounded by bytes and by work, and each request
// carries the whole cursor. So any indexer can serve any page, and hedging and resuming on another are exact.
var (
	GetState        = defineCall[At, change.Head](20, "GetState", getPointProfile)
	GetEntries      = defineCall[EntriesRequest, Entries](21, "GetEntries", getEntriesProfile)
	ListEntries     = defineCall[ListRequest, ListPage](22, "ListEntries", getPageProfile)
	ListDifferences = defineCall[DiffRequest, DiffPage](23, "ListDifferences", getPageProfile)
	ListHistory     = defineCall[HistoryRequest, HistoryPage](24, "ListHistory", getHistoryProfile)
	FindChange      = defineCall[ChangeQuery, change.Published](25, "FindChange", getPageProfile)
	GetStatistics   = defineCall[Empty, Statistics](26, "GetStatistics", getControlProfile)
)

// MaxBatchPaths is the limit on the paths of one EntriesRequest.
const MaxBatchPaths = 1024

func getEntriesProfile(request *EntriesRequest) Profile {
	const maxPointPaths = 16
	if len(request.Paths) <= maxPointPaths {
		return getPointProfile(request)
	}
	return getPageProfile(request)
}

func getPageProfile[Request any](*Request) Profile {
	const typicalPageBytes = 512 << 10
	return Profile{Class: BulkClass, ResponseBytes: typicalPageBytes}
}

func getHistoryProfile(request *HistoryRequest) Profile {
	profile := getPageProfile(request)
	profile.IsLongPoll = request.Follow
	return profile
}

// At selects a position. An indexer answers PositionNotPublished only after the
// sequencer leader has confirmed it; an indexer that merely lags waits.
type At struct {
	Position uint64
	// Head selects the linearizable head instead of Position.
	Head bool
	// Wait is how long to wait for Position to be published.
	Wait time.Duration
}

// Code implements codec.Value.
func (a *At) Code(c *codec.Coder) {
	codec.Uint(c, &a.Position)
	c.Bool(&a.Head)
	codeMilliseconds(c, &a.Wait)
}

// EntriesRequest asks for the entries of Paths.
type EntriesRequest struct {
	At    At
	Paths []string
}

// Code implements codec.Value.
func (r *EntriesRequest) Code(c *codec.Coder) {
	r.At.Code(c)
	codec.Slice(c, &r.Paths, (*codec.Coder).String)
}

// ListRequest asks for the entries under Prefix whose path is greater than After.
type ListRequest struct {
	Position uint64
	Prefix   string
	After    string
}

// Code implements codec.Value.
func (r *ListRequest) Code(c *codec.Coder) {
	codec.Uint(c, &r.Position)
	c.String(&r.Prefix)
	c.String(&r.After)
}

// DiffRequest asks for the differences under Prefix whose path is greater than After.
type DiffRequest struct {
	From, To uint64
	Prefix   string
	After    string
	// ScanTree echoes the previous page. It only spares the choice of a strategy.
	ScanTree bool
}

// Code implements codec.Value.
func (r *DiffRequest) Code(c *codec.Coder) {
	codec.Uint(c, &r.From)
	codec.Uint(c, &r.To)
	c.String(&r.Prefix)
	c.String(&r.After)
	c.Bool(&r.ScanTree)
}

// Filter selects changes, losing ones included. Empty fields select everything.
// A change matches Path and Prefix if one of its operations, of any kind, does.
type Filter struct {
	Agent  string
	Path   string
	Prefix string
}

// HistoryQuery selects the changes from From through To that match Filter.
type HistoryQuery struct {
	Filter
	// From of 0 means 1. To must be published; a To below From selects nothing.
	From, To    uint64
	NewestFirst bool
	// Limit, if not 0, is the highest number of changes to return.
	Limit uint64
}

// HistoryRequest asks for one page of changes.
type HistoryRequest struct {
	HistoryQuery
	// Follow replaces To with the indexer's last position, after a bounded wait for From.
	Follow bool
}

// Code implements codec.Value.
func (r *HistoryRequest) Code(c *codec.Coder) {
	c.String(&r.Agent)
	c.String(&r.Path)
	c.String(&r.Prefix)
	codec.Uint(c, &r.From)
	codec.Uint(c, &r.To)
	c.Bool(&r.NewestFirst)
	codec.Uint(c, &r.Limit)
	c.Bool(&r.Follow)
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
