package cluster

import "slices"

// maxPurgeCount bounds the size of a view.
const maxPurgeCount = 256

// Purge says that no restore point may keep what Generation has removed, which is at no position before From.
type Purge struct{ Generation, From uint64 }

// Purges ascend in both fields, because a purge covers every earlier one that begins at or after its position.
type Purges []Purge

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

// AddPurge records that the current generation purges content from the position from on. With 0, it affects every earlier checkpoint.
func (r *Retention) AddPurge(from uint64) {
	purges := slices.DeleteFunc(slices.Clone(r.ListPurges()), func(earlier Purge) bool { return earlier.From >= from })
	if len(purges) == maxPurgeCount { // the merged purge affects all that either did
		purges[1].From, purges = purges[0].From, purges[1:]
	}
	if r.PurgeGeneration, r.purges = r.Generation, append(purges, Purge{r.Generation, from}); from == 0 {
		r.purges = nil
	}
}
