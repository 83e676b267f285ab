package sequencing

import (
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// isEndProved reports whether a writer may close last, which may be nil, at end. The records through
// a committed end are published without another check, and an end past them would never be reached.
func (l *leader) isEndProved(last *segment, end uint64, acknowledgements *protocol.Acknowledgements) bool {
	if last == nil || last.Closed || end <= last.Cut {
		return true
	}
	signedCount := 0
	for index, signed := range acknowledgements {
		if signed.Segment == last.ID && signed.Tail >= end &&
			protocol.NewTailSigner(l.config.GrantKey, last.Replicas[index]).VerifyTail(signed) {
			signedCount++
		}
	}
	return signedCount >= cluster.Quorum
}
