package sequencer

import "time"

// A writer that rolls or releases its segment claims an end. A segment that is closed past
// its records can never be fully cut or copied, so the leader commits no unconfirmed end.

// soleHolderTimeout is how long a claim waits for a second holder. A writer rolls
// because replicas have failed, so only one of its quorum may be able to respond.
const soleHolderTimeout = minSealRetryInterval

// claim is the end at which a segment's writer has stopped counting acknowledgements.
type claim struct {
	end   uint64
	since time.Duration
}

// getReportedTail returns the last sequence that the leader knows to be durable.
func (s *segment) getReportedTail() uint64 { return max(s.Cut, s.leader.requestedTail) }

// confirmEnd returns nil if a command may close last, which may be nil, at end. Otherwise it returns
// the recovery that closes last: at end if replicas hold it, and else by its usual rule.
func (l *leader) confirmEnd(last *segment, end uint64) *recovery {
	if last == nil || last.Closed || end <= last.getReportedTail() {
		return nil
	}
	r := last.leader.recovery
	if r == nil {
		return l.addRecovery(last, &claim{end, l.now})
	}
	if r.claim == nil {
		r.claim, r.nextRetry = &claim{end, l.now}, min(r.nextRetry, l.now+soleHolderTimeout)
		l.advanceRecovery(r)
	}
	return r
}

func (l *leader) isClaimConfirmed(r *recovery) bool {
	if r.claim == nil {
		return false
	}
	holderCount, silentCount := l.countHolders(r, r.claim.end), 0
	for index, replica := range r.segment.Replicas {
		if !r.answers[index].isReceived && l.getPeer(replica.Node).isSuspect(l.now) {
			silentCount++
		}
	}
	isSoleHolderEnough := silentCount == len(r.answers)-1 || l.now-r.claim.since >= soleHolderTimeout
	return r.claim.end <= r.segment.getReportedTail() || holderCount > 1 || holderCount == 1 && isSoleHolderEnough
}
