package protocol

import (
	"strings"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// RowKind is the type of a SlotRow.
type RowKind uint8

// The row kinds. The first three have the values of change.Kind.
const (
	PutRow RowKind = iota + 1
	DeleteRow
	AssertRow
	// CreateDirectoryRow and RemoveDirectoryRow mark the changes that give a directory its first file and take its last.
	CreateDirectoryRow
	RemoveDirectoryRow
	ReceiptRow
)

// MaxListedDepth bounds the directory rows of a change to that multiple of its paths' bytes, which fits in one message.
// Without it they grow with the square of a path's length (journal/read-tier.md).
const MaxListedDepth = 16

// HasSubdirectoryRows reports whether the directories directly inside directory have rows. The root is "".
func HasSubdirectoryRows(directory string) bool {
	return strings.Count(directory, "/")+1 < MaxListedDepth
}

// SlotRow is what a slot stores. A change yields one receipt, one row for each operation
// (whether or not it applied), and one for each directory that it creates or removes, up to MaxListedDepth.
type SlotRow struct {
	Kind RowKind
	// Key is the path or, in a receipt, the agent's name.
	Key string
	// Position, Status, Log and Sequence are those of the change.
	Position uint64
	Status   change.Status
	Log      LogID
	Sequence uint64

	// BaseVersion and BaseSequence are the operation's, in a put or a deletion.
	BaseVersion, BaseSequence uint64

	// The remaining fields are set only in a put. Mode is the stored one if the change applied, and as sent otherwise.
	Mode    change.Mode
	Size    uint64
	SHA256  change.Hash
	Locator change.Locator
}

// Code implements codec.Value.
func (r *SlotRow) Code(c *codec.Coder) {
	if codec.Uint(c, &r.Kind); r.Kind < PutRow || r.Kind > ReceiptRow {
		c.Fail("row has kind %d", r.Kind)
	}
	c.String(&r.Key)
	codec.Uint(c, &r.Position)
	codec.Uint(c, &r.Status)
	codec.Uint(c, &r.Log)
	codec.Uint(c, &r.Sequence)
	if r.Kind == PutRow || r.Kind == DeleteRow {
		codec.Uint(c, &r.BaseVersion)
		codec.Uint(c, &r.BaseSequence)
	}
	if r.Kind == PutRow {
		codec.Uint(c, &r.Mode)
		codec.Uint(c, &r.Size)
		c.Fixed(r.SHA256[:])
		r.Locator.Code(c)
	}
}

// GetSlot returns the slot that stores r.
func (r *SlotRow) GetSlot() cluster.Slot {
	if r.Kind == ReceiptRow {
		return cluster.GetAgentSlot(r.Key)
	}
	return cluster.GetPathSlot(r.Key)
}

// WritesFile reports whether r put a file, or deleted one that existed.
func (r *SlotRow) WritesFile() bool {
	hadFile := r.BaseVersion != 0 || r.BaseSequence != 0
	return r.Status == change.StatusApplied && (r.Kind == PutRow || r.Kind == DeleteRow && hadFile)
}

// GetEntry returns the entry that a put wrote or, if it lost, would have written.
func (r *SlotRow) GetEntry() change.Entry {
	return change.Entry{Path: r.Key, Version: r.Position, Mode: r.Mode, Size: r.Size, SHA256: r.SHA256, Locator: r.Locator}
}

// DecodeRows appends to rows those that data, a concatenation of encoded rows, holds.
func DecodeRows(rows []SlotRow, data []byte) (_ []SlotRow, err error) {
	for len(data) > 0 && err == nil {
		rows = append(rows, SlotRow{})
		data, err = codec.DecodePrefix(data, &rows[len(rows)-1])
	}
	return rows, err
}
