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
}

// probePrimary subscribes to the headers of standby while a primary aggregator is silent. Fetches make up for one that is only
// behind: of two overloaded aggregators one always is, and a subscription would double the headers through both.
func (m *Machine) probePrimary(now time.Duration, standby protocol.Address, reports []protocol.SegmentReport) {
	probe := m.probes[standby]
	if probe.segment != nil && probe.segment.primaryDurable < probe.tail {
		if now < probe.deadline {
			return
		}
		if now >= probe.nextRenewal && m.isPrimarySilent(now, probe.segment.shard) {
			probe.nextRenewal = now + round.RenewInterval
			m.config.Sender.Send(standby, &protocol.WatchHeaders{})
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
	isAlive := func(id cluster.NodeID) bool { return id == m.config.Self || now < m.aliveUntil[id] }
	if !slices.ContainsFunc(m.config.Views.Get().ListAggregators(message.Segments[0].Shard), isAlive) {
		m.config.Sender.Send(server, &protocol.WatchHeaders{})
	}
}

// getHeaderTimeout returns how long a header may trail the first news of its record: a standby's tail, or a cut.
func (m *Machine) getHeaderTimeout() time.Duration {
	return min(3*round.MinInterval+8*m.getIntervals().Cut, round.HedgeDelay)
}

// computeLateness is 0 unless a shard's recent fetches were slow. Its log servers or this resolver are then
// overloaded, so the primary aggregator is no worse than the alternatives, which would send each header twice.
func (m *Machine) computeLateness(now time.Duration, id cluster.ShardID) time.Duration {
	const slownessFactor = 8
	if shard := m.fetcher.getShard(id); now < shard.lastFetchAt+round.Retention {
		return slownessFactor * (shard.timeout - round.HedgeDelay)
	}
	return 0
}

func (m *Machine) isPrimarySilent(now time.Duration, id cluster.ShardID) bool {
	return now >= m.primaryUntil[id]+min(m.computeLateness(now, id), round.Lease/2)
}

// computeFetchDelay returns how long overdue headers are still left to the primary aggregator.
func (m *Machine) computeFetchDelay(now time.Duration, id cluster.ShardID) time.Duration {
	if m.isPrimarySilent(now, id) {
		return 0
	}
	return m.computeLateness(now, id)
}

func (m *Machine) getIntervals() round.Intervals {
	return m.intervals.GetIntervals(m.config.Views.Get())
}
