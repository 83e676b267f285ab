package aggregation

import (
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/round"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// Machine is a dedicated aggregator: an Aggregator whose reports go to the resolvers. It is not safe for concurrent use.
type Machine struct {
	self       cluster.NodeID
	views      *cluster.ViewHolder
	sender     protocol.Sender
	aggregator *Aggregator

	view      *cluster.View
	interval  time.Duration
	resolvers []cluster.NodeID
	// isStandby has the shards whose headers normally pass through their other aggregator.
	isStandby map[cluster.ShardID]bool
	// subscribedUntil has the resolvers that get those shards' headers from this one.
	subscribedUntil     map[cluster.NodeID]time.Duration
	lastSubscriptionEnd time.Duration
	// unsubscribedUntil has those that get the other shards' headers from the standby instead.
	unsubscribedUntil       map[cluster.NodeID]time.Duration
	nextReport, nextRenewal time.Duration
	// dueAt is when the pending report must go, unless that precedes nextReport.
	dueAt   time.Duration
	batches batchSchedule
}

// NewMachine returns the machine of the aggregator self.
func NewMachine(self cluster.NodeID, views *cluster.ViewHolder, sender protocol.Sender) *Machine {
	return &Machine{
		self: self, views: views, sender: sender, aggregator: New(), batches: batchSchedule{},
		subscribedUntil: map[cluster.NodeID]time.Duration{}, unsubscribedUntil: map[cluster.NodeID]time.Duration{},
	}
}

// Step handles one message. The owner calls SendReport after each batch of them.
func (m *Machine) Step(now time.Duration, from protocol.Address, message protocol.Message) {
	m.applyView()
	switch message := message.(type) {
	case *protocol.ReportTails:
		m.aggregator.Tick(now)
		previousCount := len(m.aggregator.pending)
		m.aggregator.Add(from.GetNode(), message)
		m.scheduleReport(now, previousCount)
	case *protocol.WatchHeaders:
		if message.UsesStandby {
			m.unsubscribedUntil[from.GetNode()] = now + round.PrimaryLease
		} else {
			m.subscribedUntil[from.GetNode()], m.lastSubscriptionEnd = now+round.StandbyLease, now+round.StandbyLease
			m.watchLogServers(now)
		}
	}
}

func (m *Machine) applyView() {
	view := m.views.Get()
	if view == m.view {
		return
	}
	intervals := round.ComputeIntervals(view)
	m.view, m.interval, m.resolvers, m.isStandby = view, intervals.Merge, view.ListResolvers(), map[cluster.ShardID]bool{}
	for _, shard := range view.Shards {
		m.isStandby[shard.ID] = intervals.FindStandbyAggregator(view, shard.ID) == m.self
	}
}

func (m *Machine) watchLogServers(now time.Duration) {
	if now < m.nextRenewal {
		return
	}
	m.nextRenewal = now + round.Lease/3
	for _, shard := range m.view.Shards {
		if m.isStandby[shard.ID] {
			for _, server := range m.view.ListShardServers(shard.ID) {
				m.sender.Send(protocol.AddressOf(server), &protocol.WatchHeaders{})
			}
		}
	}
}

// scheduleReport lets the tails of standby shards wait for the next report of another shard, because no cut depends on them.
// The other tails wait up to mergeTimeout for the rest of their batch, for which the leader would wait anyway.
func (m *Machine) scheduleReport(now time.Duration, previousCount int) {
	if previousCount == 0 {
		m.dueAt = now + round.BatchTimeout
	}
	added := m.aggregator.pending[previousCount:]
	urgentIndex := slices.IndexFunc(added, func(report protocol.SegmentReport) bool {
		return !m.isStandby[report.Shard] || now < m.lastSubscriptionEnd
	})
	if urgentIndex < 0 {
		return
	}
	if m.batches.addTails(now, added[urgentIndex].Shard, len(added)); m.interval > 0 && m.batches.expectsShard(now) {
		m.dueAt = min(m.dueAt, now+mergeTimeout)
	} else {
		m.dueAt = min(m.dueAt, now)
	}
}

// GetDeadline returns when SendReport has work, if it will have any without another Step.
func (m *Machine) GetDeadline() (deadline time.Duration, isPending bool) {
	return max(m.nextReport, m.dueAt), m.aggregator.HasReport()
}

// SendReport sends the pending report if it is due, and reports whether it did.
func (m *Machine) SendReport(now time.Duration) bool {
	if deadline, isPending := m.GetDeadline(); !isPending || now < deadline {
		return false
	}
	m.nextReport = now + m.interval
	full := m.aggregator.TakeReport()
	full.StandbySegments = make([]protocol.SegmentReport, 0, len(full.Segments)*2/3)
	full.Segments = slices.DeleteFunc(full.Segments, func(report protocol.SegmentReport) bool {
		isStandby := m.isStandby[report.Shard]
		if isStandby {
			full.StandbySegments = append(full.StandbySegments, report)
		}
		return isStandby
	})
	// Resolvers with equal subscriptions share one report, which is compressed once.
	reports := map[headerSelection]*protocol.ReportDurable{}
	for _, resolver := range m.resolvers {
		selection := headerSelection{hasPrimary: now >= m.unsubscribedUntil[resolver], hasStandby: now < m.subscribedUntil[resolver]}
		if reports[selection] == nil {
			reports[selection] = &protocol.ReportDurable{
				Segments:        selectHeaders(full.Segments, selection.hasPrimary),
				StandbySegments: selectHeaders(full.StandbySegments, selection.hasStandby),
			}
			if m.interval > 0 { // a cluster without rounds has too few resolvers to repay it
				reports[selection].Compress()
			}
		}
		m.sender.Send(protocol.AddressOf(resolver), reports[selection])
	}
	return true
}

// headerSelection says which parts of a report have headers.
type headerSelection struct{ hasPrimary, hasStandby bool }

func selectHeaders(reports []protocol.SegmentReport, isIncluded bool) []protocol.SegmentReport {
	if isIncluded || !slices.ContainsFunc(reports, func(report protocol.SegmentReport) bool { return len(report.Headers) > 0 }) {
		return reports
	}
	return protocol.OmitHeaders(reports)
}
