package index

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble takes damage in the last edit of its manifest for a torn write. It then
// drops that flush without an error, and still replays the later write-ahead
// log, so batches are missing in the middle. Each batch therefore replaces its
// predecessor's marker with its own: a gap leaves two.

func makeMarkerKey(position uint64) []byte {
	return appendPosition([]byte{globalSpace, markerKind}, position)
}

func moveMarker(batch *pebble.Batch, from, to uint64) {
	// Unlike Delete, this leaves no tombstone after a flush. Only an indexed batch can fail.
	_ = batch.SingleDelete(makeMarkerKey(from), nil)
	setRow(batch, makeMarkerKey(to), nil)
}

func (r *reader) checkContinuity() {
	markerCount := 0
	r.scanGlobalRows(markerKind, func(uint32, []byte) { markerCount++ })
	if markerCount > 1 {
		r.checkIntact(errors.New("batches are missing before the last one"))
	}
}
