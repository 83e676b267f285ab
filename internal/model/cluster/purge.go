package cluster

import (
	"cmp"
	"math"
	"slices"

	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// maxPurgeCount bounds the size of a view.
const maxPurgeCount = 256

// Purge says that no restore point may keep what Generation has removed, which is at no position before From.
type Purge struct{ Generation, From uint64 }

// Purges ascend in both fields, because a purge covers every earlier one that begins at or after its position.
type Purges []Purge

// Code implements codec.Value.
func (l *Purges) Code(c *codec.Coder) {
	codec.Slice(c, (*[]Purge)(l), func(c *codec.Coder, purge *Purge) {
		codec.Uint(c, &purge.Generation)
		codec.Uint(c, &purge.From)
	})
}

// GetGeneration returns that of the last purge, or 0.
func (l Purges) GetGeneration() uint64 {
	if len(l) == 0 {
		return 0
	}
	return l[len(l)-1].Generation
}

// AffectsCheckpoint reports whether a checkpoint at position, which has collected collectedGeneration, can hold purged content.
func (l Purges) AffectsCheckpoint(position, collectedGeneration uint64) bool {
	return slices.ContainsFunc(l, func(purge Purge) bool { return purge.From <= position && collectedGeneration < purge.Generation })
}

// ListPurges returns the purges through PurgeGeneration.
func (r *Retention) ListPurges() Purges {
	if len(r.purges) == 0 && r.PurgeGeneration != 0 {
		return Purges{{Generation: r.PurgeGeneration}}
	}
	return r.purges
}

// AddPurge drops the purges that added covers. Restore points are purged only when PurgeGeneration rises, as it does if added is the last.
func (r *Retention) AddPurge(added Purge) {
	if r.CoversPurge(added) {
		return
	}
	purges := slices.DeleteFunc(slices.Clone(r.ListPurges()), func(earlier Purge) bool {
		return earlier.From >= added.From && earlier.Generation <= added.Generation
	})
	purges = append(purges, added)
	slices.SortFunc(purges, func(left, right Purge) int { return cmp.Compare(left.Generation, right.Generation) })
	if len(purges) > maxPurgeCount { // the merged purge affects all that either did
		purges[1].From, purges = purges[0].From, purges[1:]
	}
	if r.PurgeGeneration, r.purges = purges.GetGeneration(), purges; purges[len(purges)-1].From == 0 {
		r.purges = nil
	}
}

// PurgeExpiredHistory lets no restore point keep what has expired. Those that have collected it stay.
func (r *Retention) PurgeExpiredHistory() {
	expired := Purge{Generation: r.GetExpiryGeneration()}
	if r.CoversPurge(expired) {
		return
	}
	if r.PurgeGeneration >= expired.Generation { // a redaction has followed, and only a higher PurgeGeneration starts another purge
		r.Generation++
		r.lastPurgeOnly = purgeOnlyGeneration{r.Generation, expired.Generation}
		r.AddPurge(Purge{Generation: r.Generation, From: math.MaxUint64})
	}
	r.AddPurge(expired)
}

// CoversPurge reports whether the purges of r affect every checkpoint that purge does. Generation 0 has removed nothing.
func (r *Retention) CoversPurge(purge Purge) bool {
	return purge.Generation == 0 || r.ListPurges().AffectsCheckpoint(purge.From, purge.Generation-1)
}
