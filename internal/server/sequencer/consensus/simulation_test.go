package consensus

import (
	"flag"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/raftstoretest"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed of the simulation")
	seedCount = flag.Uint64("seeds", 0, "number of seeds of the simulation; 0 selects the quick set")
)

const (
	faultDuration      = 7 * time.Second
	convergenceTimeout = time.Minute
)

// simulation injects a random mix of faults into a group.
type simulation struct {
	*group
	voterCount int
}

func pickElement[T any](s *simulation, elements ...T) T {
	return elements[s.random.IntN(len(elements))]
}

func runSimulation(seed uint64) (result *group, err error) {
	s := &simulation{voterCount: 3 + 2*int(seed%3/2)}
	s.group = newGroup(seed, s.voterCount)
	defer func() {
		if failure := recover(); failure != nil {
			result, err = s.group, fmt.Errorf("seed %d at %v: %v\n%s", seed, s.now, failure, s.describeMembers())
		}
	}()
	s.retainedEntries = pickElement[uint64](s, 4, 32, 1000)
	s.lossRate, s.duplicationRate = pickElement(s, 0, 0, 0.02, 0.2), pickElement(s, 0, 0.1)
	s.delayRate = pickElement(s, 0, 0.02, 0.3)
	s.startAll()
	s.startLoad(pickElement(s, 10*time.Millisecond, 40*time.Millisecond, 300*time.Millisecond))
	s.injectFaults()
	s.stopFaults()
	s.requireConvergence("after the faults")
	s.restartWithoutRemovedNodes()
	s.requireConvergence("after a restart of the whole group")
	return s.group, nil
}

// injectFaults gives each kind of fault a random weight, so that seeds differ in character.
func (s *simulation) injectFaults() {
	var faults []func(*member)
	for _, fault := range []func(*member){
		s.restartMember, s.restartAll, s.pauseMember, s.slowDisk, s.loseData, s.loseDataAndLeader, s.rollBackAfterLag,
		s.isolateMember, s.blockLinks, s.splitGroup, s.replaceVoter, s.transferLeadership, s.moveAddress,
	} {
		for range pickElement(s, 0, 1, 1, 4) {
			faults = append(faults, fault)
		}
	}
	for range 4 {
		faults = append(faults, s.healNetwork, s.copyDisks)
	}
	meanGap := pickElement(s, 20*time.Millisecond, 60*time.Millisecond, 200*time.Millisecond)
	for s.copyDisks(nil); s.now < faultDuration; s.runFor(s.drawDuration(2 * meanGap)) {
		pickElement(s, faults...)(s.getMember(pickElement(s, slices.Concat(s.membership.Voters, s.membership.Learners)...)))
	}
}

func (s *simulation) drawOutage() time.Duration {
	return s.drawDuration(pickElement(s, 2*time.Millisecond, 100*time.Millisecond, time.Second))
}

func (s *simulation) restartMember(m *member) {
	pickElement(s, m.crash, m.kill)()
	s.schedule(s.drawOutage(), m.start)
}

func (s *simulation) restartAll(*member) {
	if s.random.IntN(4) == 0 {
		for _, m := range s.members {
			s.restartMember(m)
		}
	}
}

func (s *simulation) pauseMember(m *member) { m.resumeTime = s.now + s.drawOutage() }

func (s *simulation) slowDisk(m *member) {
	m.flushTime = pickElement[time.Duration](s, 1, 1, 4, 30, 400) * time.Millisecond
}

func (s *simulation) copyDisks(*member) {
	for _, m := range s.members {
		m.oldDisks = append(m.oldDisks, m.storage.Clone())
	}
}

// mayLoseData is false if a majority of a present or past membership would then lack data. No protocol survives that.
func (s *simulation) mayLoseData(m *member) bool {
	for _, membership := range append(s.pastMemberships, s.membership) {
		lostCount := 0
		for _, other := range s.members {
			if (other.hasLostData || other.rival != nil || other == m) && membership.Contains(other.id) {
				lostCount++
			}
		}
		if lostCount > s.voterCount/2 {
			return false
		}
	}
	return true
}

// moveAddress gives the address of m to another machine with its ID, and both keep running.
func (s *simulation) moveAddress(m *member) {
	if m.rival != nil {
		s.assignAddress(m.rival)
	} else if !m.isDead && s.mayLoseData(m) {
		m.rival = s.startReplacement(m)
		m.rival.rival = m
		s.schedule(s.drawDuration(pickElement(s, 300*time.Millisecond, time.Second, faultDuration)), func() { s.discardRival(m.id) })
	}
}

// discardRival lets mayLoseData count the node as whole again once it is current. The machine with the address restarts,
// because it lacks what its rival acknowledged, and may still believe that it is current.
func (s *simulation) discardRival(id cluster.NodeID) {
	if m := s.getMember(id); s.now < faultDuration {
		m.stopRival()
		m.crash()
		m.rival, m.hasLostData = nil, true
		m.start()
	}
}

func (m *member) stopRival() {
	if m.rival != nil {
		m.rival.isDead = true
		m.rival.crash()
	}
}

// loseData wipes or rolls back a disk.
func (s *simulation) loseData(m *member) {
	if !s.mayLoseData(m) {
		return
	}
	if len(m.oldDisks) == 0 || s.random.IntN(3) == 0 {
		m.replaceDisk(raftstoretest.NewMemoryStorage())
	} else {
		m.replaceDisk(pickElement(s, m.oldDisks...).Clone())
	}
	s.schedule(s.drawOutage(), m.start)
}

// loseDataAndLeader makes the other holder of the newest entries unreachable.
func (s *simulation) loseDataAndLeader(m *member) {
	s.healNetwork(nil)
	if leader := s.findLeader(); leader != nil {
		s.schedule(s.drawDuration(pickElement(s, time.Millisecond, 20*time.Millisecond)), func() { s.isolate(leader.id) })
	}
	s.loseData(m)
}

// rollBackAfterLag leaves m with an old disk that is still ahead of an isolated voter.
func (s *simulation) rollBackAfterLag(m *member) {
	s.isolateMember(s.getMember(pickElement(s, s.membership.Voters...)))
	s.runFor(s.drawDuration(100 * time.Millisecond))
	olderDisks := m.oldDisks
	m.oldDisks = []*raftstoretest.MemoryStorage{m.storage.Clone()}
	s.runFor(s.drawDuration(200 * time.Millisecond))
	s.loseDataAndLeader(m)
	m.oldDisks = olderDisks
}

func (s *simulation) healNetwork(*member) { clear(s.blocked) }

func (s *simulation) isolateMember(m *member) {
	s.healNetwork(nil)
	s.isolate(m.id)
}

func (s *simulation) blockLinks(m *member) {
	for range 1 + s.random.IntN(3) {
		other := pickElement(s, s.members...)
		s.blocked[pickElement(s, [2]cluster.NodeID{m.id, other.id}, [2]cluster.NodeID{other.id, m.id})] = true
	}
}

// splitGroup divides all nodes, removed ones too, in two, or in old and new ones.
func (s *simulation) splitGroup(*member) {
	sides := pickElement(s, s.random.Uint64(), 1<<s.voterCount-1)
	for from := range s.members {
		for to := range s.members {
			s.blocked[[2]cluster.NodeID{s.members[from].id, s.members[to].id}] = sides>>from&1 != sides>>to&1
		}
	}
}

func (s *simulation) transferLeadership(*member) {
	if leader := s.findLeader(); leader != nil {
		leader.node.transferLeadership()
		leader.process()
	}
}

// replaceVoter tries, several times, the next step of replacing a voter by a new node.
func (s *simulation) replaceVoter(*member) {
	for attempt := range time.Duration(4) {
		s.schedule(attempt*30*time.Millisecond, func() {
			if leader := s.findLeader(); leader != nil && s.now < faultDuration {
				s.proposeMembershipChange(leader)
			}
		})
	}
}

// proposeMembershipChange removes a live voter after its successor is promoted, and a dead one before.
func (s *simulation) proposeMembershipChange(leader *member) {
	current := leader.node.applied.Membership
	kind, target, isDead := AddLearner, cluster.NodeID(0), false
	switch {
	case len(current.Voters) > s.voterCount:
		kind, target = RemoveMember, pickElement(s, current.Voters...)
	case len(current.Voters) == s.voterCount && len(current.Learners) > 0 && s.random.IntN(4) == 0:
		kind, target, isDead = RemoveMember, pickElement(s, current.Voters...), true
	case len(current.Learners) > 0:
		kind, target = PromoteLearner, current.Learners[0]
	case len(s.members) >= s.voterCount+6:
		return
	default:
		added := s.addMember()
		added.start()
		target = added.id
	}
	command := leader.buildCommand()
	if leader.node.ChangeMembership(kind, target, command, string(command)) == nil && isDead {
		s.getMember(target).crash()
		s.getMember(target).isDead = true
	}
	leader.process()
}

func (s *simulation) stopFaults() {
	s.runFor(20 * time.Millisecond) // a scheduled isolation may be due
	s.healNetwork(nil)
	s.lossRate, s.delayRate, s.duplicationRate = 0, 0, 0
	for _, m := range s.members {
		m.flushTime, m.isDead = time.Millisecond, false
		m.stopRival()
	}
	s.startAll()
}

func (s *simulation) restartWithoutRemovedNodes() {
	s.runFor(time.Second) // scheduled restarts end
	for _, m := range s.members {
		m.crash()
		m.rival = nil // the group has converged without it
	}
	s.loseData(s.getMember(pickElement(s, s.membership.Voters...)))
	for _, id := range slices.Concat(s.membership.Voters, s.membership.Learners) {
		s.getMember(id).start()
	}
}

func (s *simulation) requireConvergence(when string) {
	if !s.waitForConvergence(convergenceTimeout) {
		panic("no convergence " + when)
	}
}

func (g *group) describeMembers() string {
	var text strings.Builder
	for _, m := range g.members {
		if m.node != nil {
			fmt.Fprintf(&text, "node %d: last %v, lost data %v, %+v\n", m.id, m.node.log.flushedLast, m.hasLostData, m.node.GetStatus())
		}
	}
	return text.String()
}

func runSeeds(quickCount uint64, run func(seed uint64) error) error {
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	if *seedCount != 0 {
		quickCount = *seedCount
	}
	for seed := *firstSeed; seed < *firstSeed+quickCount; seed++ {
		workers.Go(func() error { return run(seed) })
	}
	return workers.Wait()
}

func TestSimulation(t *testing.T) {
	var commands, reads, snapshots, changes, failures atomic.Int64
	require.NoError(t, runSeeds(100, func(seed uint64) error {
		g, err := runSimulation(seed)
		commands.Add(int64(len(g.history)))
		reads.Add(int64(g.readCount))
		snapshots.Add(int64(g.restoreCount))
		changes.Add(int64(len(g.members) - len(g.membership.Voters)))
		if err != nil && failures.Add(1) <= 5 {
			t.Error(err)
		}
		return nil
	}))
	t.Logf("%d failures, %d commands, %d reads, %d snapshots, %d added nodes",
		failures.Load(), commands.Load(), reads.Load(), snapshots.Load(), changes.Load())
	for _, count := range []*atomic.Int64{&commands, &reads, &snapshots, &changes} {
		require.Positive(t, count.Load())
	}
}

func TestSimulationIsDeterministic(t *testing.T) {
	for seed := range uint64(5) {
		first, _ := runSimulation(seed)
		second, _ := runSimulation(seed)
		require.Equal(t, []any{first.history, first.serial, first.now}, []any{second.history, second.serial, second.now})
	}
}

// TestSimulationCountsOmittedRules measures the simulation's sensitivity; gate_test.go has a fixed scenario for each rule.
func TestSimulationCountsOmittedRules(t *testing.T) {
	if *seedCount == 0 {
		t.Skip("needs -seeds, about 5000")
	}
	runWithEachRuleOmitted(t, func(t *testing.T, _ gateScenario) {
		var violations, stalls atomic.Int64
		require.NoError(t, runSeeds(0, func(seed uint64) error {
			if _, err := runSimulation(seed); err != nil && strings.Contains(err.Error(), "no convergence") {
				stalls.Add(1)
			} else if err != nil && violations.Add(1) == 1 {
				t.Log(strings.SplitN(err.Error(), "\n", 2)[0])
			}
			return nil
		}))
		t.Logf("%d violations, %d stalls", violations.Load(), stalls.Load())
		require.Positive(t, violations.Load()+stalls.Load())
	})
}
