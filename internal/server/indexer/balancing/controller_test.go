package balancing

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

const (
	memberCount = 3
	// fixedCores is the work of a member that serves no read.
	fixedCores = 0.2
)

// modelMember is a fluid queue.
type modelMember struct {
	Controller
	speed, backlogSeconds float64
	// shedShare is what the member announces, and knownShedShare the mean of what the clients have heard.
	shedShare, knownShedShare float64
	isSilent, isLagging       bool
}

// modelGroup has one member in each of three zones.
type modelGroup struct {
	members [memberCount]modelMember
	// readCores is the demand of each zone's clients, which read every readInterval.
	readCores    [memberCount]float64
	readInterval time.Duration
	now          time.Duration
	random       *rand.Rand
	reportCount  int
}

func newModelGroup(readInterval time.Duration, speeds ...float64) *modelGroup {
	g := &modelGroup{readInterval: readInterval, random: rand.New(rand.NewPCG(1, 2))}
	for index, speed := range speeds {
		g.members[index].speed = speed
	}
	return g
}

// divideReads follows the client's rule: the first member that does not shed the read, starting in its zone.
func (g *modelGroup) divideReads() (cores [memberCount]float64) {
	for zone, demand := range g.readCores {
		first, second := (zone+1)%memberCount, (zone+2)%memberCount
		shedCores := demand * g.members[zone].knownShedShare
		firstShare := (1 - g.members[first].knownShedShare + g.members[second].knownShedShare) / 2
		cores[zone] += demand - shedCores
		cores[first] += shedCores * firstShare
		cores[second] += shedCores * (1 - firstShare)
	}
	return cores
}

func (g *modelGroup) updateMember(index int, readCores float64) {
	member, seconds := &g.members[index], UpdateInterval.Seconds()
	demand := (fixedCores + readCores) * (0.9 + 0.2*g.random.Float64())
	usedCores := min(demand+member.backlogSeconds*member.speed/seconds, member.speed)
	member.backlogSeconds = max(member.backlogSeconds+(demand-usedCores)/member.speed*seconds, 0)
	sample := Sample{UsedCores: usedCores, AvailableCores: member.speed, IsLagging: member.isLagging, ReadRate: 5000 * readCores}
	sample.PermitDelay = time.Duration(member.backlogSeconds * float64(time.Second))
	peers := []cluster.NodeID{cluster.NodeID((index+1)%memberCount + 1), cluster.NodeID((index+2)%memberCount + 1)}
	report, _ := member.Update(g.now, cluster.NodeID(index+1), peers, sample)
	if member.shedShare = 0; report != nil {
		member.shedShare = float64(report.Load.ShedPercent) / 100
		for _, peer := range peers {
			if g.reportCount++; !member.isSilent {
				g.members[peer-1].HandleReport(g.now, report)
			}
		}
	}
	member.knownShedShare += (member.shedShare - member.knownShedShare) * min(seconds/g.readInterval.Seconds(), 1)
}

// runFor returns the longest backlog of a member, and the first member's shares.
func (g *modelGroup) runFor(duration time.Duration) (maxBacklogSeconds float64, shedShares []float64) {
	for end := g.now + duration; g.now < end; g.now += UpdateInterval {
		for index, cores := range g.divideReads() {
			g.updateMember(index, cores)
			maxBacklogSeconds = max(maxBacklogSeconds, g.members[index].backlogSeconds)
		}
		shedShares = append(shedShares, g.members[0].knownShedShare)
	}
	return maxBacklogSeconds, shedShares
}

func TestSlowMemberShedsReadsWithoutOscillation(t *testing.T) {
	for _, readInterval := range []time.Duration{time.Millisecond, 500 * time.Millisecond, 2 * time.Second} {
		group := newModelGroup(readInterval, 0.5, 1, 1)
		group.readCores = [...]float64{0.55, 0.55, 0.55} // 90% of the group's capacity, and 150% of the slow member's
		group.runFor(20 * time.Second)
		backlogSeconds, shares := group.runFor(time.Minute)
		require.Less(t, backlogSeconds, 0.05, readInterval)
		require.InDelta(t, 0.53, slices.Min(shares), 0.2, readInterval)
		require.InDelta(t, 0.53, slices.Max(shares), 0.2, readInterval)
		require.Zero(t, group.members[0].GetSubscriptionShedPercent())
	}
}

func TestOverloadedGroupUsesEveryMember(t *testing.T) {
	group := newModelGroup(500*time.Millisecond, 0.5, 1, 1)
	group.readCores = [...]float64{0.7, 0.7, 0.7}
	group.runFor(30 * time.Second)
	for index := range group.members {
		require.Greater(t, group.members[index].backlogSeconds, 1.0)
		require.Less(t, group.members[index].backlogSeconds, 4.0)
	}
}

func TestEqualMembersKeepReadsInTheirZones(t *testing.T) {
	group := newModelGroup(500*time.Millisecond, 1, 1, 1)
	group.readCores = [...]float64{0.7, 0.7, 0.7}
	_, shares := group.runFor(10 * time.Minute)
	require.Less(t, slices.Max(shares), 0.05)
}

func TestOneBusyZoneUsesIdleMembers(t *testing.T) {
	group := newModelGroup(500*time.Millisecond, 1, 1, 1)
	group.readCores[0] = 1.5
	group.runFor(20 * time.Second)
	backlogSeconds, _ := group.runFor(time.Minute)
	require.Less(t, backlogSeconds, 0.05)
}

func TestExchangeEndsWithTheLoad(t *testing.T) {
	group := newModelGroup(500*time.Millisecond, 0.5, 1, 1)
	group.readCores = [...]float64{0.55, 0.55, 0.55}
	group.runFor(20 * time.Second)
	group.readCores = [...]float64{0.02, 0.02, 0.02}
	requireNoExchange := func() {
		group.runFor(30 * time.Second)
		group.reportCount = 0
		_, shares := group.runFor(time.Minute)
		require.Zero(t, group.reportCount)
		require.Less(t, slices.Max(shares), 0.001)
	}
	requireNoExchange()
	group.members[0].speed = fixedCores
	group.runFor(20 * time.Second)
	require.Positive(t, group.members[0].shedShare)
	group.readCores = [memberCount]float64{} // the first member stays saturated
	requireNoExchange()
}

func TestMemberWithSilentPeersShedsNothing(t *testing.T) {
	group := newModelGroup(500*time.Millisecond, 0.5, 1, 1)
	group.readCores = [...]float64{0.55, 0.55, 0.55}
	group.runFor(20 * time.Second)
	group.members[1].isSilent, group.members[2].isSilent = true, true
	group.runFor(reportTTL + UpdateInterval)
	require.Zero(t, group.members[0].shedShare)
}

func TestLaggingMemberAttractsNoReads(t *testing.T) {
	group := newModelGroup(500*time.Millisecond, 1, 1, 1)
	group.readCores, group.members[2].isLagging = [...]float64{0.45, 0.45, 0.45}, true
	_, shares := group.runFor(time.Minute)
	require.Less(t, slices.Max(shares), 0.2)
	require.EqualValues(t, 1, group.members[2].shedShare)
}

func TestQueueDelayAloneShedsReadsAndSubscriptions(t *testing.T) {
	var controller Controller
	var loads []protocol.MemberLoad
	sample := Sample{UsedCores: 0.4, AvailableCores: 1, TimerDelay: 100 * time.Millisecond, ReadRate: 1000}
	for now := time.Duration(0); now < 20*time.Second; now += UpdateInterval {
		controller.HandleReport(now, &protocol.ReportLoad{Load: protocol.MemberLoad{Node: 2, UtilizationPercent: 40}})
		_, loads = controller.Update(now, 1, []cluster.NodeID{2}, sample)
	}
	require.Equal(t, []protocol.MemberLoad{
		{Node: 2, UtilizationPercent: 40}, {Node: 1, UtilizationPercent: 40, QueueDelay: 100 * time.Millisecond, ShedPercent: 100},
	}, loads)
	require.EqualValues(t, 100, controller.GetSubscriptionShedPercent())
}
