package protocol

import (
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/search"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// SearchFilesCall returns one page of a search.
var SearchFilesCall = defineCall[SearchFiles, SearchPage](230, "SearchFiles", func(*SearchFiles) Profile {
	return Profile{Class: BulkClass, ResponseBytes: SearchPageBytes, LoadsContent: true, UnhedgedWait: searchHedgeDelay}
})

const (
	// SearchRangeSize divides the slots into aligned ranges. The slots of one request lie in one range.
	SearchRangeSize = 32
	// SearchPageBytes is the size at which the page of a whole range ends. Its last match may exceed it.
	SearchPageBytes = 32 << 10
	// searchHedgeDelay is long, because another member may first have to build its filters.
	searchHedgeDelay = time.Second
)

// GetSearchRange returns the range that has slot.
func GetSearchRange(slot cluster.Slot) cluster.SlotSet {
	first := int(slot) / SearchRangeSize * SearchRangeSize
	return cluster.NewSlotRange(first, first+SearchRangeSize)
}

// SplitSearchSlots divides the slots of group equally among its members, in their order.
func SplitSearchSlots(group cluster.Group) (parts []cluster.SlotSet) {
	remaining := group.Slots
	for count := max(len(group.Members), 1); count > 0; count-- {
		parts = append(parts, remaining.TakeFirst(remaining.Len()/count))
		remaining = remaining.Subtract(parts[len(parts)-1])
	}
	return parts
}

// ListSearchMembers returns the owners of slot in the order in which a search asks them.
func ListSearchMembers(view *cluster.View, slot cluster.Slot) []cluster.NodeID {
	group := view.GetSlotOwner(slot)
	offset := max(slices.IndexFunc(SplitSearchSlots(group), func(part cluster.SlotSet) bool { return part.Contains(slot) }), 0)
	members := slices.Concat(group.Members[offset:], group.Members[:offset])
	if len(members) > 2 && slot/SearchRangeSize%2 == 1 { // the others share the slots of one that is down
		slices.Reverse(members[1:])
	}
	return members
}

// SearchFiles asks for the matches of Query in Slots at a published position.
type SearchFiles struct {
	SlotRequest
	Slots    cluster.SlotSet
	Position uint64
	search.Query
}

// Code implements codec.Value.
func (m *SearchFiles) Code(c *codec.Coder) {
	codec.Uint(c, &m.ViewVersion)
	m.Slots.Code(c)
	codec.Uint(c, &m.Position)
	c.String(&m.Pattern)
	c.Bool(&m.IsFixed)
	c.Bool(&m.IgnoreCase)
	c.String(&m.Prefix)
	c.String(&m.Glob)
	c.Bool(&m.FilesOnly)
	c.String(&m.StartAfter)
	codec.Uint(c, &m.StartAfterLine)
}

// SearchResult is a match or, with IsUndecoded, the path and version of a file that the indexer could not decode.
type SearchResult struct {
	search.Match
	IsUndecoded bool
}

// Code implements codec.Value.
func (r *SearchResult) Code(c *codec.Coder) {
	c.String(&r.Path)
	codec.Uint(c, &r.Version)
	codec.Uint(c, &r.Line)
	c.String(&r.Text)
	c.Bool(&r.IsBinary)
	c.Bool(&r.IsTruncated)
	c.Bool(&r.IsUndecoded)
}

// EstimateSize returns about the encoded size of r.
func (r *SearchResult) EstimateSize() int { return len(r.Path) + len(r.Text) + 24 }

// SearchPage lists results in the order of their paths and lines. It may be empty without being the last.
type SearchPage struct {
	SlotResponse
	Results []SearchResult
	// After and AfterLine are the StartAfter and StartAfterLine of the next request. After is empty on the last page.
	After     string
	AfterLine uint64
}

// Code implements codec.Value.
func (m *SearchPage) Code(c *codec.Coder) {
	codec.Optional(c, &m.NewView)
	codec.Values(c, &m.Results)
	c.String(&m.After)
	codec.Uint(c, &m.AfterLine)
}

// GetPayloadSize implements Sized.
func (m *SearchPage) GetPayloadSize() (size int) {
	for index := range m.Results {
		size += m.Results[index].EstimateSize()
	}
	return size
}
