// Package balancing divides a group's reads by the speed of its members.
//
// While a member is busy, all members exchange their loads. Each one compares its pressure with the lowest in the group,
// and a PI controller sets the share of reads that clients should send elsewhere. Every response carries the shares of
// all members, so a client that reads rarely needs no measurements of its own. The loads are advisory: no result depends on them.
// journal/group-balancing.md has the measurements behind the constants.
package balancing

import (
	"math"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

const (
	// UpdateInterval is the period at which to call Controller.Update.
	UpdateInterval = 200 * time.Millisecond
	// MinReadRate is the rate of reads, per second, below which they are not the cause of a member's load.
	MinReadRate = 50

	// A member keeps its reads up to busyPressure, and up to pressureTolerance above the lowest pressure of its group.
	busyPressure, pressureTolerance = 0.6, 0.05
	// Each doubling of a queue delay above baseQueueDelay adds pressurePerDoubling.
	baseQueueDelay, pressurePerDoubling = 3 * time.Millisecond, 0.15
	// A client learns a new share with its next read, about a second later. Higher gains would oscillate.
	proportionalGain, integralGainPerSecond = 0.5, 0.6
	// A subscription that has left returns only after 10 s.
	subscriptionGainPerSecond = 0.4
	// A long queue integrates the share too, so the loop needs a term that grows with the queue itself.
	gainPerDelaySecond = 0.3
	// maxError limits the effect of one pause of the process.
	maxError = 0.5
	// smoothingFactor is the weight of a new Sample. Rare stalls dominate TimerDelay, so it needs a longer mean.
	smoothingFactor, timerSmoothingFactor = 0.5, 0.1

	// A peer's report counts for reportTTL. The exchange ends exchangeTimeout after the last member was busy.
	reportTTL, exchangeTimeout = time.Second, 3 * time.Second
)

// Sample is the load of this member since the last Sample.
type Sample struct {
	UsedCores, AvailableCores float64
	// A read waits for a processor as long as a timer is late, and then for a permit.
	TimerDelay, PermitDelay time.Duration
	// IsLagging means that the member refuses reads which another could serve.
	IsLagging bool
	ReadRate  float64
}

type peerReport struct {
	protocol.ReportLoad
	expiresAt time.Duration
}

// Controller is the state of one member. The zero value is ready for use.
type Controller struct {
	average Sample
	// integral is the share of the reads to shed, and subscriptionShare that of the outcome subscriptions.
	integral, subscriptionShare float64
	reports                     map[cluster.NodeID]peerReport
	exchangeEndsAt              time.Duration
}

// HandleReport records the report of another member.
func (c *Controller) HandleReport(now time.Duration, report *protocol.ReportLoad) {
	if c.reports == nil {
		c.reports = map[cluster.NodeID]peerReport{}
	}
	if c.reports[report.Load.Node] = (peerReport{*report, now + reportTTL}); report.IsBusy {
		c.exchangeEndsAt = now + exchangeTimeout
	}
}

// IsExchanging reports whether a member has recently been busy. Otherwise Update may be skipped below MinReadRate.
func (c *Controller) IsExchanging(now time.Duration) bool { return now < c.exchangeEndsAt }

// Update returns the report for peers, which are the other members, and the loads for responses. Both are nil unless IsExchanging.
func (c *Controller) Update(
	now time.Duration, self cluster.NodeID, peers []cluster.NodeID, sample Sample,
) (*protocol.ReportLoad, []protocol.MemberLoad) {
	own := c.addSample(sample)
	hasReads := sample.ReadRate >= MinReadRate
	var group []protocol.MemberLoad
	hasGroupReads := hasReads
	for _, peer := range peers {
		if report := c.reports[peer]; now < report.expiresAt {
			group, hasGroupReads = append(group, report.Load), hasGroupReads || report.HasReads
		}
	}
	var pressure float64
	if hasGroupReads { // otherwise other work fills the machine
		pressure = computePressure(own)
	}
	own.Node, own.ShedPercent = self, convertToPercent(c.updateShedShare(pressure, own.QueueDelay, group))
	isBusy := own.ShedPercent > 0 || pressure > busyPressure && hasReads
	if isBusy {
		c.exchangeEndsAt = now + exchangeTimeout
	} else if !c.IsExchanging(now) {
		c.integral, c.subscriptionShare = 0, 0
		return nil, nil
	}
	if sample.IsLagging {
		own.ShedPercent = 100
	}
	return &protocol.ReportLoad{Load: own, IsBusy: isBusy, HasReads: hasReads}, append(group, own)
}

// GetSubscriptionShedPercent returns protocol.Outcomes.ShedPercent. A subscription costs packets to move, so all reads go first.
func (c *Controller) GetSubscriptionShedPercent() uint8 {
	return convertToPercent(c.subscriptionShare)
}

// addSample returns the moving averages.
func (c *Controller) addSample(sample Sample) protocol.MemberLoad {
	average := &c.average
	average.UsedCores += smoothingFactor * (sample.UsedCores - average.UsedCores)
	average.AvailableCores += smoothingFactor * (sample.AvailableCores - average.AvailableCores)
	average.TimerDelay += time.Duration(timerSmoothingFactor * float64(sample.TimerDelay-average.TimerDelay))
	average.PermitDelay += time.Duration(smoothingFactor * float64(sample.PermitDelay-average.PermitDelay))
	return protocol.MemberLoad{
		UtilizationPercent: convertToPercent(average.UsedCores / max(average.AvailableCores, math.SmallestNonzeroFloat64)),
		QueueDelay:         (average.TimerDelay + average.PermitDelay).Round(time.Millisecond),
	}
}

func (c *Controller) updateShedShare(pressure float64, queueDelay time.Duration, peers []protocol.MemberLoad) float64 {
	// A member that lags has a low pressure, and takes no reads.
	peers = slices.DeleteFunc(slices.Clone(peers), func(peer protocol.MemberLoad) bool { return peer.ShedPercent == 100 })
	if len(peers) == 0 {
		c.integral, c.subscriptionShare = 0, 0
		return 0
	}
	lowestPressure, lowestShare, lowestDelay := math.Inf(1), c.integral, time.Duration(math.MaxInt64)
	for _, peer := range peers {
		lowestPressure, lowestShare = min(lowestPressure, computePressure(peer)), min(lowestShare, float64(peer.ShedPercent)/100)
		lowestDelay = min(lowestDelay, peer.QueueDelay)
	}
	excess := min(max(pressure-max(lowestPressure+pressureTolerance, busyPressure), -maxError), maxError)
	// A share that all members shed moves no load, so it decays.
	c.integral += (integralGainPerSecond*excess - lowestShare) * UpdateInterval.Seconds()
	c.integral = min(max(c.integral, 0), 1)
	if c.integral == 1 || excess < 0 {
		c.subscriptionShare = min(max(c.subscriptionShare+subscriptionGainPerSecond*excess*UpdateInterval.Seconds(), 0), 1)
	}
	return min(max(c.integral+proportionalGain*excess+gainPerDelaySecond*(queueDelay-lowestDelay).Seconds(), 0), 1)
}

// computePressure combines two signals. Utilization rises before any queue does. The
// delay orders members that are saturated, and shows the stalls of a CPU quota or a slow disk.
func computePressure(load protocol.MemberLoad) float64 {
	return float64(load.UtilizationPercent)/100 + pressurePerDoubling*math.Log2(1+float64(load.QueueDelay)/float64(baseQueueDelay))
}

func convertToPercent(share float64) uint8 { return uint8(math.Round(100 * share)) }
