package protocol

import (
	"time"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/content"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// Calls that read files from the group that owns their slots. A long result is a series
// of pages, and each request carries the whole cursor, so any member can serve any page.

// MaxFileQueryCount is the limit on ReadFiles.Files.
const MaxFileQueryCount = 1024

// LargeFileBytes is the size above which a TreePage omits a file's content.
// The caller then reserves the memory for it, and asks by version.
const LargeFileBytes = 1 << 20

// MaxScanPageBytes is the size at which a page ends, unless its request has a lower MaxPageBytes. Its last element may exceed either.
const MaxScanPageBytes = 1 << 20

// LatestName is what users call AtLatest. No new tag can have that name.
const LatestName = "latest"

// PositionMode says how a PositionSelector chooses.
type PositionMode uint8

// The position modes.
const (
	// AtPosition selects Position.
	AtPosition PositionMode = iota
	// AtHead selects the linearizable head.
	AtHead
	// AtLatest selects the indexer's last position, which is at least Position. It needs no leader.
	AtLatest
)

// PositionSelector selects the position of a read. An indexer responds with PositionNotPublished
// only after the sequencer leader has confirmed it; an indexer that merely lags waits.
type PositionSelector struct {
	Mode     PositionMode
	Position uint64
	// Wait is how long to wait for Position to be published.
	Wait time.Duration
}

// Code implements codec.Value.
func (s *PositionSelector) Code(c *codec.Coder) {
	if codec.Uint(c, &s.Mode); s.Mode > AtLatest {
		c.Fail("position mode is %d", s.Mode)
	}
	codec.Uint(c, &s.Position)
	milliseconds := uint32((min(max(s.Wait, 0), 24*time.Hour) + time.Millisecond - 1) / time.Millisecond)
	if codec.Uint(c, &milliseconds); c.IsDecoding() {
		s.Wait = time.Duration(milliseconds) * time.Millisecond
	}
}

// SlotRequest is part of every request that is routed by slot.
type SlotRequest struct {
	// ViewVersion is that of the view by which the caller chose the indexer.
	ViewVersion uint64
}

// GetSlotRequest returns r, for code that handles any request that embeds it.
func (r *SlotRequest) GetSlotRequest() *SlotRequest { return r }

// SlotResponse is part of every response to a SlotRequest. An indexer that lacks a requested slot
// sets NewView, and nothing else, if its view is newer than the caller's, and fails as Unavailable otherwise.
type SlotResponse struct {
	NewView *cluster.View
}

// GetSlotResponse returns r, for code that handles any response that embeds it.
func (r *SlotResponse) GetSlotResponse() *SlotResponse { return r }

// ReadState asks any indexer for the hashes at a position. The response is State.
type ReadState struct {
	At PositionSelector
}

// Code implements codec.Value.
func (m *ReadState) Code(c *codec.Coder) { m.At.Code(c) }

// State is the response to ReadState.
type State struct {
	change.Head
}

// FileQuery selects one file.
type FileQuery struct {
	Path string
	// Version, if not 0, selects the put of Path by the change at that position, even
	// if it lost, instead of the live file. It must not exceed the request's position.
	Version uint64
	// CachedVersion, if not 0, is a version of Path whose decoded content the caller has.
	CachedVersion uint64
	// MaxContentBytes, if not 0, omits the content of a larger file, and of one whose parts have more than twice as many bytes.
	MaxContentBytes uint32
}

// Code implements codec.Value.
func (q *FileQuery) Code(c *codec.Coder) {
	c.String(&q.Path)
	codec.Uint(c, &q.Version)
	codec.Uint(c, &q.CachedVersion)
	codec.Uint(c, &q.MaxContentBytes)
}

// StoredFile is an entry and, if requested, its still encoded content. An absent file has Version 0.
type StoredFile struct {
	change.Entry
	// Parts is a whole file and the deltas after it, oldest first. With UsesCached it
	// has only the deltas after the caller's cached content, and so may be empty.
	// An empty file has no parts. No part is a change.EncodingDelta that could be decoded.
	Parts      []content.Part
	UsesCached bool
}

// Code implements codec.Value.
func (f *StoredFile) Code(c *codec.Coder) {
	f.Entry.Code(c)
	codec.Values(c, &f.Parts)
	c.Bool(&f.UsesCached)
}

// IsRedacted reports whether the chain of f starts with the tombstone of a redaction.
func (f *StoredFile) IsRedacted() bool {
	return len(f.Parts) > 0 && f.Parts[0].Encoding == change.EncodingRedacted
}

// HasContent reports whether f, with the caller's cached content, can be decoded.
func (f *StoredFile) HasContent() bool { return f.Size == 0 || f.UsesCached || len(f.Parts) > 0 }

// CountPartBytes returns the size of f's encoded content.
func (f *StoredFile) CountPartBytes() (byteCount int64) {
	for _, part := range f.Parts {
		byteCount += int64(len(part.Data))
	}
	return byteCount
}

func sumFileSizes(files []StoredFile) (size int) {
	const entrySize, partSize = 64, 5
	for index := range files {
		size += entrySize + len(files[index].Path) + partSize*len(files[index].Parts) + int(files[index].CountPartBytes())
	}
	return size
}

// ReadFiles asks for files whose slots belong to one group. The response is Files.
type ReadFiles struct {
	SlotRequest
	At          PositionSelector
	Files       []FileQuery
	WithContent bool
	// IsRepeat means that the read follows a conflict.
	IsRepeat bool
}

// Code implements codec.Value.
func (m *ReadFiles) Code(c *codec.Coder) {
	codec.Uint(c, &m.ViewVersion)
	m.At.Code(c)
	codec.Values(c, &m.Files)
	c.Bool(&m.WithContent)
	c.Bool(&m.IsRepeat)
}

// Files has the results of the first queries of ReadFiles: at least one, and all of them without WithContent.
type Files struct {
	SlotResponse
	// Position is the position that was read.
	Position uint64
	Files    []StoredFile
}

// Code implements codec.Value.
func (m *Files) Code(c *codec.Coder) {
	codec.Optional(c, &m.NewView)
	c.Position(&m.Position)
	codec.Values(c, &m.Files)
}

// GetPayloadSize implements Sized.
func (m *Files) GetPayloadSize() int { return sumFileSizes(m.Files) }

// VerifyContent asks one indexer to decode the put of Path at Version. It fails as UndecodableContent if that is impossible.
type VerifyContent struct {
	Path    string
	Version uint64
}

// Code implements codec.Value.
func (m *VerifyContent) Code(c *codec.Coder) {
	c.String(&m.Path)
	codec.Uint(c, &m.Version)
}

// ReadTree asks for the files of Slots under the directory Prefix, at a published
// position, whose path is greater than After. The response is TreePage.
type ReadTree struct {
	SlotRequest
	Slots         cluster.SlotSet
	Position      uint64
	Prefix, After string
	WithContent   bool
	// OnlyChildren selects the files and directories directly inside Prefix.
	OnlyChildren bool
	MaxPageBytes uint32
}

// Code implements codec.Value.
func (m *ReadTree) Code(c *codec.Coder) {
	codec.Uint(c, &m.ViewVersion)
	m.Slots.Code(c)
	codec.Uint(c, &m.Position)
	c.String(&m.Prefix)
	c.String(&m.After)
	c.Bool(&m.WithContent)
	c.Bool(&m.OnlyChildren)
	codec.Uint(c, &m.MaxPageBytes)
}

// TreePage lists paths in byte order. It may be empty without being the last.
type TreePage struct {
	SlotResponse
	Files []StoredFile
	// Directories has, with OnlyChildren, the whole paths of the subdirectories.
	Directories []string
	// After is the path through which the page is complete, or empty on the last page.
	After string
}

// Code implements codec.Value.
func (m *TreePage) Code(c *codec.Coder) {
	codec.Optional(c, &m.NewView)
	codec.Values(c, &m.Files)
	codec.Slice(c, &m.Directories, (*codec.Coder).String)
	c.String(&m.After)
}

// GetPayloadSize implements Sized.
func (m *TreePage) GetPayloadSize() int { return sumFileSizes(m.Files) }

// ReadDifferences asks for the differences of Slots under the directory Prefix, between two published
// positions, whose path is greater than After. From may exceed To. The response is DifferencePage.
type ReadDifferences struct {
	SlotRequest
	Slots         cluster.SlotSet
	From, To      uint64
	Prefix, After string
	MaxPageBytes  uint32
}

// Code implements codec.Value.
func (m *ReadDifferences) Code(c *codec.Coder) {
	codec.Uint(c, &m.ViewVersion)
	m.Slots.Code(c)
	codec.Uint(c, &m.From)
	codec.Uint(c, &m.To)
	c.String(&m.Prefix)
	c.String(&m.After)
	codec.Uint(c, &m.MaxPageBytes)
}

// DifferencePage lists differences in byte order; Old is the side at From. It may be empty without being the last.
type DifferencePage struct {
	SlotResponse
	Differences []change.Difference
	// After is the path through which the page is complete, or empty on the last page.
	After string
}

// Code implements codec.Value.
func (m *DifferencePage) Code(c *codec.Coder) {
	codec.Optional(c, &m.NewView)
	codec.Values(c, &m.Differences)
	c.String(&m.After)
}
