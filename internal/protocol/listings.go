package protocol

import (
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// ListDirectoriesCall returns the first pages of several listings.
var ListDirectoriesCall = defineCall[ListDirectories, DirectoryPages](231, "ListDirectories", getPointProfile)

// MaxDirectoryQueryCount is the limit on ListDirectories.Queries.
const MaxDirectoryQueryCount = 32

// DirectoryQuery selects the children of the directory Prefix at a published position.
type DirectoryQuery struct {
	Position uint64
	Prefix   string
}

// Code implements codec.Value.
func (q *DirectoryQuery) Code(c *codec.Coder) {
	codec.Uint(c, &q.Position)
	c.String(&q.Prefix)
}

// ListDirectories stands for one ReadTree with OnlyChildren for each query. The response is DirectoryPages.
type ListDirectories struct {
	SlotRequest
	Slots   cluster.SlotSet
	Queries []DirectoryQuery
	// MaxPageBytes applies to each page.
	MaxPageBytes uint32
}

// Code implements codec.Value.
func (m *ListDirectories) Code(c *codec.Coder) {
	codec.Uint(c, &m.ViewVersion)
	m.Slots.Code(c)
	codec.Values(c, &m.Queries)
	codec.Uint(c, &m.MaxPageBytes)
}

// DirectoryPages has one element of Pages for each query. It is nil if the query is invalid, needs the archive, is ahead of the indexer,
// or follows MaxPointBytes of other pages. The caller then sends a ReadTree, so no query delays or fails the others.
type DirectoryPages struct {
	SlotResponse
	Pages []*TreePage
}

// Code implements codec.Value.
func (m *DirectoryPages) Code(c *codec.Coder) {
	codec.Optional(c, &m.NewView)
	codec.Slice(c, &m.Pages, codec.Optional[TreePage])
}
