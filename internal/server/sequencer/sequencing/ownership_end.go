package sequencing

import (
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// proveEnd reports whether a writer may close last, which may be nil, at request.end, and sets request.endHash. The records
// through a committed end are published without another check, and an end past them would never be reached.
func (l *leader) proveEnd(last *segment, request *command, acknowledgements *protocol.Acknowledgements) bool {
	if last == nil || last.Closed || request.end <= last.Cut {
		return true
	}
	signedCounts := map[change.RunningHash]int{}
	for index, signed := range acknowledgements {
		if signed.Segment != last.ID || signed.Tail != request.end ||
			!protocol.NewTailSigner(l.config.GrantKey, last.Replicas[index]).VerifyTail(signed) {
			continue
		}
		if signedCounts[signed.Hash]++; signedCounts[signed.Hash] >= cluster.Quorum {
			request.endHash = signed.Hash
			return !last.mayBeFrozen() || l.compareWriterEnd(last, protocol.Prefix{Last: request.end, Hash: signed.Hash})
		}
	}
	return false
}
