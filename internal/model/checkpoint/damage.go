package checkpoint

import (
	"slices"

	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// Damage is what a scrub has found missing from the archive, or corrupt. The zero value is none. It is immutable.
type Damage struct {
	// Description is empty unless the last checkpoint is damaged.
	Description string
	// IsPermanent means that an operator has accepted the loss that Description names, or with IsCopyPending, that of the source.
	IsPermanent bool
	// IsCopyPending is set by a restore, until the leader has copied the checkpoint from the source, and checked the copy.
	IsCopyPending bool
	// Points has the numbers of the damaged restore points, and of the last checkpoint if that is damaged.
	Points []uint64
	// CorruptFiles have their sizes in a listing, so a new leader would not find them before it has read everything.
	CorruptFiles []File
}

// Code implements codec.Value.
func (d *Damage) Code(c *codec.Coder) {
	c.String(&d.Description)
	c.Bool(&d.IsPermanent)
	c.Bool(&d.IsCopyPending)
	codec.Slice(c, &d.Points, codec.Uint)
	codec.Values(c, &d.CorruptFiles)
}

// AffectsLastCheckpoint reports whether a restore without a position would fail.
func (d *Damage) AffectsLastCheckpoint() bool { return d.Description != "" }

// AffectsCheckpoint takes the number of a restore point, or of a checkpoint after the last that was checked.
func (d *Damage) AffectsCheckpoint(number uint64) bool {
	return slices.Contains(d.Points, number) || d.AffectsLastCheckpoint() && number > slices.Max(d.Points)
}

// HoldsTrimming reports whether a node's data may be the last copy of a lost object.
// It decides every deletion: trimming, eviction, purges, drains, moves of slots, retirements and rejoins.
func (d *Damage) HoldsTrimming() bool {
	return d.IsCopyPending || d.AffectsLastCheckpoint() && !d.IsPermanent
}
