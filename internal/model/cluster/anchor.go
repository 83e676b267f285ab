package cluster

import (
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// Anchor is the history hash at the last position without a running hash. No cut fixes the bytes of such a change,
// so the anchor is all that a rebuild can be checked against. The zero value means that there is none.
type Anchor struct {
	Position    uint64      `json:"position"`
	HistoryHash change.Hash `json:"history_hash"`
}

// Code implements codec.Value. Position must not raise a client's minimum for reads, because a pending restore may drop it.
func (a *Anchor) Code(c *codec.Coder) {
	codec.Uint(c, &a.Position)
	if a.Position != 0 {
		c.Fixed(a.HistoryHash[:])
	}
}

// IsAnchored reports whether the committed anchor covers position. A pending restore may yet drop the anchor.
func (v *View) IsAnchored(position uint64) bool {
	return position <= v.Anchor.Position && !v.IsRestorePending
}
