package sim

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

const (
	// The search for the capacity raises the rate by rampFactor in each step. Where others
	// take over from a slow node, it ends at maxRampRate, which that node could not carry.
	rampFactor, maxRampRate = 1.1, 2 * nominalRate
	lightRate               = nominalRate / 5
	stepDuration            = 2 * time.Second
	// An overload ends early once it has all the outcomes that maxOverloadDuration requires.
	minOverloadDuration, maxOverloadDuration = 3 * time.Second, 10 * time.Second
	// An agent skips saves while maxAgentBacklog of its own lack an outcome. That is about 20 s of its share of the capacity.
	maxAgentBacklog = 120

	minGoodputShare = 0.9
	// A backlog ends with that of the busiest shard or group, while the others are idle.
	minDrainShare = 0.5
	maxOutcomeGap = 5 * time.Second
	maxRollCount  = overloadAgentCount / 10
	recoveryDelay = 2 * time.Second
	// The queues count as empty once no save has waited for maxEmptyQueueAge.
	maxEmptyQueueAge = 500 * time.Millisecond
	// A latency is normal up to twice the highest before the overload, and latencyAllowance.
	latencyAllowance = 50 * time.Millisecond
)

var overloadFactors = []float64{2, 10}

// loadAgent is an agent with a client of its own.
type loadAgent struct {
	client *clientMachine
	// submitTimes has the saves that lack an outcome. waitingSince is the later of the first one and the last outcome.
	submitTimes  []time.Duration
	waitingSince time.Duration
}

// overloadRun offers an open-loop load, and checks the goodput.
type overloadRun struct {
	*simulation
	agents     map[string]*loadAgent
	agentCount int
	term       uint64
	// latencies has the outcomes of the current call of offerLoad.
	latencies []time.Duration
	report    strings.Builder
	slowNodes []*process
	// ledger may be nil.
	ledger io.Writer
}

// RunOverload simulates one seed without faults, in which one role or node has little capacity and
// is offered multiples of it. It returns the goodput at each rate, as one line. ledger may be nil.
// Otherwise it gets what each slow node has spent each second on.
func RunOverload(seed uint64, ledger io.Writer) (report string, err error) {
	return runWithBottleneck(seed, ledger, selectBottleneck(seed), (*overloadRun).checkOverloads)
}

func runWithBottleneck(seed uint64, ledger io.Writer, selected bottleneck, check func(*overloadRun, bottleneck)) (string, error) {
	run := &overloadRun{agents: map[string]*loadAgent{}, agentCount: overloadAgentCount, ledger: ledger}
	_, err := runSeed(seed, nil, func(s *simulation) {
		run.simulation, s.scenario, s.isHealed = s, drawOverloadScenario(s), true
		s.scenario.limits.logServer.AlwaysOffersRelay = selected.isRelayed
		if s.failure = s.createCluster(); s.failure == nil {
			run.calibrateNodes(selected)
			check(run, selected)
			s.waitUntil("convergence", s.computeConvergenceTimeout(), s.checkSaves, s.checkProblems, s.checkNodes, s.checkSlots, s.checkContents)
			s.requireHeadReads(cluster.AllSlots, "at the end")
		}
	})
	return run.report.String(), err
}

func (r *overloadRun) calibrateNodes(selected bottleneck) {
	r.waitUntil("the start", failoverTimeout, r.checkProblems, r.checkNodes)
	r.startAgents()
	r.attachProcessors()
	for _, p := range r.nodes {
		p.processor.times = measuredTimes
	}
	r.term = r.getHighestTerm()
	r.offerLoad(nominalRate, stepDuration)
	r.slowNodes = r.listSlowNodes(selected)
	r.slowDownNodes(r.slowNodes, stepDuration)
}

func (r *overloadRun) checkOverloads(selected bottleneck) {
	r.offerLoad(lightRate, stepDuration)
	maxNormalLatency := 2*r.getMaxLatency() + latencyAllowance
	capacity := r.measureCapacity()
	fmt.Fprintf(&r.report, "%s: capacity %.0f/s", selected, capacity)
	for _, factor := range overloadFactors {
		if r.failure == nil {
			r.checkGoodput(capacity, factor)
			r.checkRecovery(capacity, maxNormalLatency)
		}
	}
	if rollCount := len(r.observer.segmentShards) - overloadAgentCount; rollCount > maxRollCount && !selected.isSingleNode {
		r.fail("the writers rolled %d times, although all log servers are equally fast", rollCount)
	}
}

func (r *overloadRun) startAgents() {
	r.observer.recordOutcome = r.recordOutcome
	for index := range r.agentCount {
		r.startClient()
		client := r.clients[index].machine.(*clientMachine)
		client.process.execute(func() { client.openAgent(formatAgent(index), &openRequest{}) })
		r.agents[formatAgent(index)] = &loadAgent{client: client}
	}
	r.waitUntil("the agents' logs", failoverTimeout, r.checkSaves)
}

func (r *overloadRun) recordOutcome(resolved *save) {
	agent := r.agents[resolved.agent]
	r.latencies = append(r.latencies, r.now-agent.submitTimes[0])
	agent.submitTimes, agent.waitingSince = agent.submitTimes[1:], r.now
}

func (r *overloadRun) submitSave() {
	agent := r.agents[formatAgent(r.random.IntN(r.agentCount))]
	if len(agent.submitTimes) >= maxAgentBacklog {
		return
	}
	if agent.submitTimes = append(agent.submitTimes, r.now); len(agent.submitTimes) == 1 {
		agent.waitingSince = r.now
	}
	agent.client.process.execute(func() { agent.client.submitSave(agent.client.ListLogs()[0]) })
}

// offerLoad submits rate saves a second, each by a random agent, and returns the outcomes a second.
func (r *overloadRun) offerLoad(rate float64, duration time.Duration) (goodput float64) {
	r.latencies = nil
	interval, end := time.Duration(float64(time.Second)/rate), r.now+duration
	for delay := time.Duration(0); delay < duration; delay += interval {
		r.schedule(delay+time.Duration(r.random.Int64N(int64(interval))), r.submitSave)
	}
	for r.failure == nil && r.now < end {
		r.runUntil(r.now + pollInterval)
		if r.checkProgress(); r.ledger != nil && r.now%time.Second == 0 {
			r.writeLedger()
		}
	}
	return float64(len(r.latencies)) / duration.Seconds()
}

func (r *overloadRun) writeLedger() {
	o := &r.observer
	fmt.Fprintf(r.ledger, "%s: %d saves, %d acknowledged, %d published, %d without an outcome; %d segments\n",
		r.now, len(o.saves), len(o.acknowledged), len(o.history), r.countBacklog(), len(o.segmentShards))
	for _, p := range r.slowNodes {
		fmt.Fprintf(r.ledger, "\t%s at position %d: %v\n", p.name, p.machine.GetHealth().Position, p.processor.takeBusyTimes())
	}
}

func (r *overloadRun) countBacklog() (count int) {
	for _, agent := range r.agents {
		count += len(agent.submitTimes)
	}
	return count
}

func (r *overloadRun) getMaxLatency() time.Duration {
	return slices.Max(append(r.latencies, r.getOldestAge()))
}

// getOldestAge returns the age of the oldest save without an outcome.
func (r *overloadRun) getOldestAge() (age time.Duration) {
	for _, agent := range r.agents {
		if len(agent.submitTimes) > 0 {
			age = max(age, r.now-agent.submitTimes[0])
		}
	}
	return age
}

func (r *overloadRun) getHighestTerm() (term uint64) {
	for _, p := range r.listNodes(cluster.Sequencer) {
		term = max(term, p.machine.(*sequencerMachine).GetConsensus().GetLeadership().Term)
	}
	return term
}

func (r *overloadRun) checkProgress() {
	if term := r.getHighestTerm(); term != r.term {
		r.fail("the load caused an election: the term is %d, and was %d", term, r.term)
	}
	for index := range r.agentCount {
		if agent := r.agents[formatAgent(index)]; len(agent.submitTimes) > 0 && r.now-agent.waitingSince >= maxOutcomeGap {
			r.fail("%s has had no outcome for %s: %v", formatAgent(index), maxOutcomeGap, agent.client.checkIdle())
		}
	}
}

// measureCapacity returns the highest goodput that leaves the queues empty.
func (r *overloadRun) measureCapacity() (capacity float64) {
	for rate := float64(nominalRate); rate <= maxRampRate; rate *= rampFactor {
		goodput := r.offerLoad(rate, stepDuration)
		if r.getOldestAge() > maxEmptyQueueAge {
			break
		}
		capacity = max(capacity, goodput)
	}
	// A cluster that collapses early must not lower its own target.
	return max(capacity, nominalRate)
}

func (r *overloadRun) checkGoodput(capacity, factor float64) {
	outcomeCount, elapsed := 0.0, time.Duration(0)
	for elapsed < minOverloadDuration || elapsed < maxOverloadDuration && outcomeCount < capacity*maxOverloadDuration.Seconds() {
		outcomeCount, elapsed = outcomeCount+r.offerLoad(factor*capacity, time.Second), elapsed+time.Second
	}
	goodput := outcomeCount / elapsed.Seconds()
	fmt.Fprintf(&r.report, "; %.0f/s at %g times that", goodput, factor)
	if goodput < minGoodputShare*capacity {
		r.fail("%.0f outcomes a second at %g times the capacity of %.0f", goodput, factor, capacity)
	}
}

// checkRecovery continues at lightRate until the queues are empty, and then checks the latency.
func (r *overloadRun) checkRecovery(capacity float64, maxNormalLatency time.Duration) {
	start := r.now
	timeout := maxOutcomeGap + time.Duration(float64(r.countBacklog())/(minDrainShare*capacity-lightRate)*float64(time.Second))
	for r.failure == nil && r.getOldestAge() > maxEmptyQueueAge {
		if r.offerLoad(lightRate, pollInterval); r.now-start > timeout {
			r.fail("%d saves have no outcome %s after the overload", r.countBacklog(), r.now-start)
		}
	}
	// Nobody may wait for the queues of a single slow node.
	for r.failure == nil && len(r.slowNodes) > 1 && r.getOldestFrameAge() > maxEmptyQueueAge {
		if r.offerLoad(lightRate, pollInterval); r.now-start > timeout+2*time.Minute {
			r.fail("a message has waited for %s, %s after the overload", r.getOldestFrameAge(), r.now-start)
		}
	}
	fmt.Fprintf(&r.report, ", drained in %s", r.now-start)
	r.offerLoad(lightRate, recoveryDelay)
	if r.offerLoad(lightRate, time.Second); r.getMaxLatency() > maxNormalLatency {
		r.fail("a save took %s, %s after the queues emptied; expected at most %s", r.getMaxLatency(), recoveryDelay, maxNormalLatency)
	}
}
