package loadgen

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"
)

// The stages of a save. Their durations add up to its latency.
const (
	// agentStage is the wait for the agent's earlier edits: in its queue, for a permit, and for its turn to send.
	agentStage = iota
	readStage
	// editStage is the generator's own time: the lateness of the think timer, and editing and hashing the content.
	editStage
	// ackStage begins before the client encodes the change.
	ackStage
	outcomeStage
	stageCount
)

var stageNames = [stageCount]string{"agent_queue", "reads", "edit", "send_to_ack", "ack_to_outcome"}

const slowestFraction = 0.01

type stageDurations [stageCount]time.Duration

func (d *stageDurations) computeTotal() (total time.Duration) {
	for _, duration := range d {
		total += duration
	}
	return total
}

// endStage gives stage the part of wait, the latency so far, that no stage has yet.
func (d *stageDurations) endStage(stage int, wait time.Duration) { d[stage] += wait - d.computeTotal() }

// breakdownMeter sums the stages of saves in the buckets of their latency, so that any
// percentile can be selected after the workers are merged. It is safe for concurrent use.
type breakdownMeter [coarseBucketCount]struct {
	saveCount    atomic.Int64
	microseconds [stageCount]atomic.Int64
}

func (m *breakdownMeter) addSave(stages *stageDurations) {
	bucket := &m[min(computeBucketIndex(convertToMicroseconds(stages.computeTotal()), coarseBits), len(m)-1)]
	bucket.saveCount.Add(1)
	for stage, duration := range stages {
		bucket.microseconds[stage].Add(duration.Microseconds())
	}
}

func (m *breakdownMeter) getBreakdown() Breakdown {
	breakdown := Breakdown{Buckets: map[uint64]StageSums{}}
	for index := range m {
		if sums := (StageSums{SaveCount: m[index].saveCount.Load()}); sums.SaveCount > 0 {
			for stage := range sums.Microseconds {
				sums.Microseconds[stage] = m[index].microseconds[stage].Load()
			}
			breakdown.Buckets[computeBucketBound(index, coarseBits)] = sums
		}
	}
	breakdown.computeMeans()
	return breakdown
}

// StageSums has the total time that some saves spent in each stage. Integers make a merge independent of its order.
type StageSums struct {
	SaveCount    int64             `json:"saves"`
	Microseconds [stageCount]int64 `json:"sums_us"`
}

func (s StageSums) add(other StageSums) StageSums {
	s.SaveCount += other.SaveCount
	for stage, microseconds := range other.Microseconds {
		s.Microseconds[stage] += microseconds
	}
	return s
}

// Breakdown has the mean milliseconds in each stage, of the saves that got an outcome.
type Breakdown struct {
	All     map[string]float64 `json:"all"`
	Slowest map[string]float64 `json:"slowest_percent"`
	// Buckets is keyed like Latency.Buckets.
	Buckets map[uint64]StageSums `json:"buckets,omitempty"`
}

func (b *Breakdown) computeMeans() {
	b.All, b.Slowest = b.averageSlowest(1), b.averageSlowest(slowestFraction)
}

// averageSlowest takes a proportional part of the bucket in which fraction ends.
func (b *Breakdown) averageSlowest(fraction float64) map[string]float64 {
	var saveCount int64
	for _, bucket := range b.Buckets {
		saveCount += bucket.SaveCount
	}
	means, selectedCount := map[string]float64{}, fraction*float64(saveCount)
	remainingCount := selectedCount
	for _, bound := range slices.Backward(slices.Sorted(maps.Keys(b.Buckets))) {
		bucket := b.Buckets[bound]
		takenCount := min(remainingCount, float64(bucket.SaveCount))
		remainingCount -= takenCount
		for stage, name := range stageNames {
			means[name] += takenCount / selectedCount * float64(bucket.Microseconds[stage]) / float64(bucket.SaveCount) / 1000
		}
	}
	return means
}

func (b *Breakdown) merge(other Breakdown) {
	b.Buckets = mergeMaps(b.Buckets, other.Buckets, StageSums.add)
	b.computeMeans()
}

func (b *Breakdown) format() string {
	formatMeans := func(label string, means map[string]float64) []string {
		row, total := []string{label}, 0.0
		for _, name := range stageNames {
			row, total = append(row, formatNumber(means[name])), total+means[name]
		}
		return append(row, formatNumber(total))
	}
	heading := slices.Concat([]string{"mean ms"}, stageNames[:], []string{"total"})
	return formatTable([][]string{heading, formatMeans("all saves", b.All), formatMeans("slowest 1%", b.Slowest)})
}
