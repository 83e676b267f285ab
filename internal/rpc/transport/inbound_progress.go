package transport

import (
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// IsReceivingFrom reports whether a slow frame from node has made progress within transferTimeout.
// Small messages overtake such a frame, so to its recipient it otherwise looks lost.
func (d *Dialer) IsReceivingFrom(node cluster.NodeID) bool {
	progressAt, found := d.inboundProgress.Load(node)
	return found && time.Since(progressAt.(time.Time)) < transferTimeout
}
