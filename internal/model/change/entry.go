package change

import (
	"iter"

	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// Locator addresses one file's encoded content: Length bytes at Offset in the
// body of record (Segment, Sequence), which every member of Shard holds.
type Locator struct {
	Shard    uint32
	Segment  uint64
	Sequence uint64
	Offset   uint32
	Length   uint32
	Encoding Encoding
	// RecordHash selects the published copy of the record: a broken writer may have sent a replica another.
	RecordHash RunningHash
}

// Code implements codec.Value.
func (l *Locator) Code(c *codec.Coder) {
	codec.Uint(c, &l.Shard)
	codec.Uint(c, &l.Segment)
	codec.Uint(c, &l.Sequence)
	codec.Uint(c, &l.Offset)
	codec.Uint(c, &l.Length)
	CodeWithHash(c, &l.Encoding, &l.RecordHash)
}

// Entry is one version of a file.
type Entry struct {
	Path    string
	Version uint64
	Mode    Mode
	Size    uint64
	SHA256  Hash
	Locator Locator
}

// Code implements codec.Value.
func (e *Entry) Code(c *codec.Coder) {
	c.String(&e.Path)
	c.Position(&e.Version)
	codec.Uint(c, &e.Mode)
	codec.Uint(c, &e.Size)
	c.Fixed(e.SHA256[:])
	e.Locator.Code(c)
}

// ListPuts yields the index of each put in p.Operations and the entry that it
// wrote or, if p lost, would have written. Mode is as the agent sent it.
func (p *Published) ListPuts() iter.Seq2[int, Entry] {
	return func(yield func(int, Entry) bool) {
		var offset uint32
		for index := range p.Operations {
			operation := &p.Operations[index]
			if operation.Kind != Put {
				continue
			}
			locator := Locator{p.Shard, p.Segment, p.Sequence, offset, operation.StoredSize, operation.Encoding, p.RecordHash}
			if !yield(index, Entry{operation.Path, p.Position, operation.Mode, operation.Size, operation.SHA256, locator}) {
				return
			}
			offset += operation.StoredSize
		}
	}
}

// Difference is a path whose entry differs between two positions, if only in
// its version. A nil side means that the file is absent there.
type Difference struct {
	Path string
	Old  *Entry
	New  *Entry
	// IsOldExpired means that a collection has removed the old content. Old is then nil if the change lost.
	// Only the differences of one change have it, and it is not encoded.
	IsOldExpired bool
}

// Code implements codec.Value.
func (d *Difference) Code(c *codec.Coder) {
	c.String(&d.Path)
	codec.Optional(c, &d.Old)
	codec.Optional(c, &d.New)
}

// Head identifies the history and the tree at one position.
type Head struct {
	Position    uint64 `json:"position"`
	HistoryHash Hash   `json:"history_hash"`
	TreeDigest  Hash   `json:"tree_digest"`
}

// Code implements codec.Value.
func (h *Head) Code(c *codec.Coder) {
	c.Position(&h.Position)
	c.Fixed(h.HistoryHash[:])
	c.Fixed(h.TreeDigest[:])
}

// DirectoryEntry is a file or, if IsDirectory is set, only the Path of a subdirectory.
type DirectoryEntry struct {
	Entry
	IsDirectory bool
}
