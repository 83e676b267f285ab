package cluster

import (
	"slices"
	"strings"
)

// SuccessorSuffix ends the bootstrap ID of a voter whose bootstrap knew of an earlier history.
// The first leader merges the voters' IDs, so one host that knows is enough.
const SuccessorSuffix = "-successor"

// HasPredecessor reports whether a restore or a repeated bootstrap began the history, so that clients may hold positions of another.
func (v *View) HasPredecessor() bool {
	return v.HistoryID != GetHistoryRoot(v.HistoryID) ||
		slices.ContainsFunc(v.BootstrapIDs, func(id string) bool { return strings.HasSuffix(id, SuccessorSuffix) })
}
