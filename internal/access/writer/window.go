package writer

import "github.com/civet-labs/cutlog/internal/model/apierror"

// Window bounds the records that a writer tracks. An append is refused once any
// bound is reached, so an empty window admits a record of any size.
type Window struct {
	// UnacknowledgedRecords and UnacknowledgedBytes bound what is kept for resending.
	UnacknowledgedRecords int
	UnacknowledgedBytes   int
	// UnpublishedRecords bounds the records without an outcome, which cost a few
	// hundred bytes each. It decides how long saves continue while ordering is down.
	UnpublishedRecords int
}

// The default windows.
var (
	DefaultLogWindow    = Window{UnacknowledgedRecords: 8192, UnacknowledgedBytes: 64 << 20, UnpublishedRecords: 256 << 10}
	DefaultClientWindow = Window{UnacknowledgedRecords: 256 << 10, UnacknowledgedBytes: 512 << 20, UnpublishedRecords: 2 << 20}
)

func (w *Window) add(delta Window) {
	w.UnacknowledgedRecords += delta.UnacknowledgedRecords
	w.UnacknowledgedBytes += delta.UnacknowledgedBytes
	w.UnpublishedRecords += delta.UnpublishedRecords
}

func (w *Window) checkCapacity(limit Window, agent, scope string) error {
	var name string
	var used, maximum int
	switch {
	case w.UnacknowledgedRecords >= limit.UnacknowledgedRecords:
		name, used, maximum = "unacknowledged changes", w.UnacknowledgedRecords, limit.UnacknowledgedRecords
	case w.UnacknowledgedBytes >= limit.UnacknowledgedBytes:
		name, used, maximum = "unacknowledged bytes", w.UnacknowledgedBytes, limit.UnacknowledgedBytes
	case w.UnpublishedRecords >= limit.UnpublishedRecords:
		name, used, maximum = "changes without an outcome", w.UnpublishedRecords, limit.UnpublishedRecords
	default:
		return nil
	}
	return apierror.New(apierror.Overloaded, "agent %s: the %s has %d %s, the limit is %d", agent, scope, used, name, maximum)
}
