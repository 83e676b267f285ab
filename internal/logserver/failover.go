package logserver

import (
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/protocol"
)

const (
	// probeInterval is the least time between two probes. A probe follows a report in the same write.
	probeInterval = 4 * time.Millisecond
	// failoverTimeout is how long a probe may be unanswered. It doubles with each consecutive failover.
	failoverTimeout     = 10 * time.Millisecond
	maxTimeoutDoublings = 5
	// replayMargin covers the reports that an aggregator had received, but not forwarded, when it answered.
	replayMargin       = 5 * time.Millisecond
	maxRetainedReports = 256
	// stallFailoverInterval is the least time between a change of epoch and a failover for an uncut tail.
	stallFailoverInterval = 500 * time.Millisecond
)

type retainedReport struct {
	sentAt  time.Duration
	message *protocol.ReportTails
}

// failover selects the one aggregator to which a shard reports. The members converge on the
// highest epoch. Disagreement only delays a cut, because repeated tails go to both aggregators.
type failover struct {
	// hasStandby is false if the indexers aggregate; each of them then gets every report.
	hasStandby bool
	epoch      uint64
	epochStart time.Duration

	probedAt       time.Duration
	isProbePending bool
	// failureCount counts this server's failovers since the last answer.
	failureCount int
	// retained has the reports that the active aggregator may not have forwarded.
	retained []retainedReport
}

func (r *Replica) getAggregator(epoch uint64) protocol.Address {
	return protocol.AddressOf(r.aggregators[epoch%uint64(len(r.aggregators))])
}

func (f *failover) getProbeDeadline() time.Duration {
	return f.probedAt + failoverTimeout<<min(f.failureCount, maxTimeoutDoublings)
}

func (r *Replica) sendReport(now time.Duration, message *protocol.ReportTails) {
	if !r.hasStandby || message.Repeated {
		for _, aggregator := range r.aggregators {
			r.Sender.Send(protocol.AddressOf(aggregator), message)
		}
		return
	}
	r.Sender.Send(r.getAggregator(r.epoch), message)
	if len(r.retained) == maxRetainedReports {
		r.retained = slices.Delete(r.retained, 0, maxRetainedReports/2)
	}
	r.retained = append(r.retained, retainedReport{now, message})
	if !r.isProbePending && now-r.probedAt >= probeInterval {
		r.sendProbe(now)
	}
}

func (r *Replica) sendProbe(now time.Duration) {
	r.probedAt, r.isProbePending = now, true
	r.Sender.Send(r.getAggregator(r.epoch), &protocol.ProbeAggregator{})
}

func (r *Replica) handleProbeAnswer(from protocol.Address) {
	if r.isProbePending && from == r.getAggregator(r.epoch) {
		r.isProbePending, r.failureCount = false, 0
		r.retained = slices.DeleteFunc(r.retained, func(report retainedReport) bool { return report.sentAt < r.probedAt-replayMargin })
	}
}

// startFailover moves the whole shard to its other aggregator.
func (r *Replica) startFailover(now time.Duration) {
	r.failureCount++
	r.adoptEpoch(now, r.epoch+1)
	r.announceEpoch()
}

// adoptEpoch resends the retained reports for their headers, and then the uncut tails that are not yet being repeated.
func (r *Replica) adoptEpoch(now time.Duration, epoch uint64) {
	if !r.hasStandby || epoch <= r.epoch {
		return
	}
	r.epoch, r.epochStart = epoch, now
	r.sendProbe(now)
	for _, report := range r.retained {
		r.Sender.Send(r.getAggregator(epoch), report.message)
	}
	for _, s := range r.segmentList {
		if s.isUncut() && now-s.advancedAt < repeatDelay {
			r.queueReport(s)
		}
	}
}

func (r *Replica) announceEpoch() {
	for index := range r.peers {
		r.Sender.Send(r.peers[index].address, &protocol.SelectAggregator{Epoch: r.epoch})
	}
}

// checkAggregator is the failover's share of a round. A tail that was queried and is still
// uncut may mean that the aggregator answers probes, but cannot reach the indexers.
func (r *Replica) checkAggregator(now time.Duration, repeated []*segment) {
	if !r.hasStandby || now-r.probedAt > roundLength && len(repeated) == 0 {
		return
	}
	isNewlyStalled := func(s *segment) bool {
		// Rounds are late, so a tail that is only just repeatDelay old may not have been queried yet.
		age := now - s.advancedAt
		return age >= repeatDelay+roundLength/2 && age < repeatDelay+roundLength*3/2
	}
	if now-r.epochStart >= stallFailoverInterval && slices.ContainsFunc(repeated, isNewlyStalled) {
		r.startFailover(now)
		return
	}
	r.announceEpoch()                                                      // for a peer that has restarted, or lost the message
	r.Sender.Send(r.getAggregator(r.epoch+1), &protocol.ProbeAggregator{}) // keeps the connections to the standby open
}
