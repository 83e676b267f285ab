package segments

import (
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

// proveEnd reports whether a writer may close last, which may be nil, at request.end, and sets request.EndHash. The records
// through a committed end are published without another check, and an end past them would never be reached.
func (o *Ownership) proveEnd(last *state.Segment, request *state.Command, acknowledgements *protocol.Acknowledgements) bool {
	if last == nil || last.Closed || request.End <= last.Cut {
		return true
	}
	signedCounts := map[change.RunningHash]int{}
	for index, signed := range acknowledgements {
		if signed.Segment != last.ID || signed.Tail != request.End ||
			!protocol.NewTailSigner(o.GrantKey, last.Replicas[index]).VerifyTail(signed) {
			continue
		}
		if signedCounts[signed.Hash]++; signedCounts[signed.Hash] >= cluster.Quorum {
			request.EndHash = signed.Hash
			return !mayBeFrozen(last) || o.recoverer.compareWriterEnd(last, protocol.Prefix{Last: request.End, Hash: signed.Hash})
		}
	}
	return false
}
