package ordering

import (
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/round"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// standbyProbe compares an aggregator with the ones for which it stands by, on one tail at a time.
// When all of them are late, none is behind another, and nothing is sent twice.
type standbyProbe struct {
	// segment, unless nil, has a tail that only the standby has reported. The primary has until deadline.
	segment               *segment
	tail                  uint64
	deadline, nextRenewal time.Duration
	// Until switchedUntil the primary omits its headers.
	switchedUntil time.Duration
}

// probePrimary switches to the headers of standby once a primary aggregator is silent, and until that has caught up. Fetches make up
// for one that is only behind: of two overloaded aggregators one always is, and a switch would send the headers to both.
func (m *Machine) probePrimary(now time.Duration, standby protocol.Address, reports []protocol.SegmentReport) {
	probe := m.probes[standby]
	if probe.segment != nil && probe.segment.primaryDurable < probe.tail {
		if now < probe.deadline {
			return
		}
		if now >= probe.nextRenewal && (now < probe.switchedUntil || m.isPrimarySilent(now, probe.segment.shard)) {
			probe.nextRenewal, probe.switchedUntil = now+round.RenewInterval, now+round.PrimaryLease
			m.config.Sender.Send(standby, &protocol.WatchHeaders{})
			// A paused primary reads this beside its backlog, and so does not forward the stale headers.
			if primary := m.findPrimary(probe.segment.shard); primary != 0 {
				m.config.Sender.Send(protocol.AddressOf(primary), &protocol.WatchHeaders{UsesStandby: true})
			}
		}
	}
	probe.segment = nil
	for index := range reports {
		if state := m.segments.byID[reports[index].Segment]; state != nil && state.primaryDurable < reports[index].Durable {
			probe.segment, probe.tail, probe.deadline = state, reports[index].Durable, now+m.getHeaderTimeout()
			break
		}
	}
	m.probes[standby] = probe
}

// filterBypass drops most tails that a log server sends past aggregators which are only late: their headers are
// on the way, and would be fetched too. Every segment has its turn, in case a replica cannot reach those aggregators.
func (m *Machine) filterBypass(now time.Duration, message *protocol.ReportTails) *protocol.ReportTails {
	const turnCount = 4
	if len(message.Segments) == 0 || now >= m.aggregatedUntil[message.Segments[0].Shard] {
		return message
	}
	kept := slices.DeleteFunc(slices.Clone(message.Segments), func(report protocol.SegmentReport) bool {
		return (report.Segment+uint64(now/round.Lease))%turnCount != 0
	})
	return &protocol.ReportTails{Segments: kept, Repeated: message.Repeated}
}

// watchLogServer subscribes to a log server's reports while every aggregator of its shard is silent.
// Otherwise it sends only tails that have stalled for round.Lease, and a writer advances by one window in that time.
func (m *Machine) watchLogServer(now time.Duration, server protocol.Address, message *protocol.ReportTails) {
	if len(message.Segments) == 0 || now < m.probes[server].nextRenewal {
		return
	}
	m.probes[server] = standbyProbe{nextRenewal: now + round.RenewInterval}
	isAlive := func(id cluster.NodeID) bool {
		reportedAt, hasReported := m.lastReportAt[id]
		return id == m.config.Self || hasReported && now < reportedAt+round.Lease
	}
	if !slices.ContainsFunc(m.config.Views.Get().ListAggregators(message.Segments[0].Shard), isAlive) {
		m.config.Sender.Send(server, &protocol.WatchHeaders{})
	}
}

// getHeaderTimeout returns how long a header may trail the first news of its record: a standby's tail, or a cut.
func (m *Machine) getHeaderTimeout() time.Duration {
	return min(3*round.MinInterval+8*m.getIntervals().Cut, round.HedgeDelay)
}

// findPrimary returns the primary aggregator of a shard, or 0 if the shard has no standby.
func (m *Machine) findPrimary(id cluster.ShardID) cluster.NodeID {
	view := m.config.Views.Get()
	if m.getIntervals().FindStandbyAggregator(view, id) == 0 {
		return 0
	}
	return view.ListAggregators(id)[0]
}

// isPrimarySilent has a shorter timeout for all reports than for one shard's headers: an overloaded aggregator reads its log servers
// in turn, but keeps reporting. Neither timeout depends on the fetches, because a silent primary makes those slow.
func (m *Machine) isPrimarySilent(now time.Duration, id cluster.ShardID) bool {
	if now >= m.primaryUntil[id] {
		return true
	}
	reportedAt, hasReported := m.lastReportAt[m.findPrimary(id)]
	return hasReported && now >= reportedAt+primarySilenceTimeout
}

// computeFetchDelay returns how long overdue headers are still left to the primary aggregator.
func (m *Machine) computeFetchDelay(now time.Duration, id cluster.ShardID) time.Duration {
	const slownessFactor = 8
	// Slow recent fetches mean that the shard's log servers or this resolver are overloaded. A fetch would then add load, and be no faster.
	shard := m.fetcher.getShard(id)
	if shard.timeout == round.HedgeDelay || now >= shard.lastFetchAt+round.Retention || m.isPrimarySilent(now, id) {
		return 0
	}
	return slownessFactor * (shard.timeout - round.HedgeDelay)
}

func (m *Machine) getIntervals() round.Intervals {
	return m.intervals.GetIntervals(m.config.Views.Get())
}
