package replica

import "github.com/civet-labs/cutlog/internal/protocol"

// sealRequest is the last Seal of a segment.
type sealRequest struct {
	from                 protocol.Address
	attempt, fillThrough uint64
}

func (r *Replica) handleSeal(from protocol.Address, message *protocol.Seal) {
	s := r.ensureSegment(&message.Segment)
	s.stopAcknowledging(protocol.RefusedSealed)
	s.seal = &sealRequest{from, message.Attempt, message.FillThrough}
	r.respondToSeal(s)
	r.fillIfRequired(s)
}

// respondToSeal sends Sealed, if a seal was requested and the tail is settled.
//
// A damaged record may have been acknowledged, so the response waits for its
// repair. If no peer has it either, the response stops short of it and gives no
// boot ID: it then counts as that of a restarted replica, which cannot shorten a log.
func (r *Replica) respondToSeal(s *segment) {
	if s == nil || s.seal == nil || !s.loaded {
		return
	}
	response := &protocol.Sealed{Segment: s.ID, Attempt: s.seal.attempt, Boot: r.Boot, Tail: r.filler.getIntactTail(s)}
	if response.Tail < s.tail {
		if r.filler.fills[s.ID].unrepairableBy != r.peers.all {
			return
		}
		response.Boot = 0
	}
	r.Sender.Send(s.seal.from, response)
}
