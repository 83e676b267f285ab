package loadgen

import (
	"math/rand/v2"
	"slices"
	"time"
)

const (
	maxThinkTime = 200 * time.Millisecond
	// Every spurtAgentInterval-th agent does all its work in 1/spurtFactor of each spurtPeriod.
	spurtAgentInterval = 4
	spurtFactor        = 4
	spurtPeriod        = 10 * time.Second
)

// Of 4,000 agents, the fastest has about 30 times the rate of the slowest.
var agentRates = logNormal{median: 1, deviation: 0.5}

// population divides one worker's arrivals among its agents.
type population struct {
	// firstAgent is the index of this worker's first agent among those of all workers.
	firstAgent int
	// cumulativeWeights sums the weights that the agents have while they work.
	cumulativeWeights []float64
}

func newPopulation(firstAgent, agentCount int) *population {
	p, sum := &population{firstAgent, make([]float64, agentCount)}, 0.0
	for index := range agentCount {
		sum += p.computePeakWeight(index)
		p.cumulativeWeights[index] = sum
	}
	return p
}

// isSpurtAgent is false for index 0, so that some agent is always at work.
func isSpurtAgent(index int) bool { return index%spurtAgentInterval == spurtAgentInterval-1 }

// computePeakWeight returns the rate of an agent while it works, relative to the median agent's.
func (p *population) computePeakWeight(index int) float64 {
	weight := agentRates.selectValue(p.firstAgent + index)
	if isSpurtAgent(index) {
		return weight * spurtFactor
	}
	return weight
}

func (p *population) isWorking(index int, offset time.Duration) bool {
	phase := time.Duration(spreadIndex(p.firstAgent+index, secondaryStep) * float64(spurtPeriod))
	return !isSpurtAgent(index) || (offset+phase)%spurtPeriod < spurtPeriod/spurtFactor
}

// drawArrival returns an edit whose read is due at readTime.
func (p *population) drawArrival(random *rand.Rand, readTime time.Duration) arrival {
	for {
		index, _ := slices.BinarySearch(p.cumulativeWeights, random.Float64()*p.cumulativeWeights[len(p.cumulativeWeights)-1])
		if p.isWorking(index, readTime) {
			return drawThinkTime(random, index, readTime)
		}
	}
}

func drawThinkTime(random *rand.Rand, agentIndex int, readTime time.Duration) arrival {
	thinkTime := time.Duration(random.Int64N(int64(maxThinkTime)))
	return arrival{agentIndex: int32(agentIndex), intendedTime: readTime + thinkTime, thinkTime: thinkTime}
}
