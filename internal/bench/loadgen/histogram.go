package loadgen

import (
	"maps"
	"math"
	"math/bits"
	"slices"
	"sync/atomic"
	"time"
)

// significantBits gives buckets a relative width under 1.6%.
const significantBits = 7

// histogram counts durations in logarithmic buckets of microseconds. It is safe for concurrent use.
type histogram struct {
	counts          [(64 - significantBits + 1) << significantBits]atomic.Uint64
	maxMicroseconds atomic.Uint64
}

func (h *histogram) add(duration time.Duration) {
	countDuration(h.counts[:], significantBits, &h.maxMicroseconds, duration)
}

func (h *histogram) getLatency() Latency {
	return collectLatency(h.counts[:], significantBits, &h.maxMicroseconds)
}

// coarseBits gives buckets a relative width under 6.3%.
const coarseBits = 5

// coarseHistogram is a histogram that is small enough to have one for each second. It covers 12 days.
type coarseHistogram struct {
	counts          [(40 - coarseBits + 1) << coarseBits]atomic.Uint64
	maxMicroseconds atomic.Uint64
}

func (h *coarseHistogram) add(duration time.Duration) {
	countDuration(h.counts[:], coarseBits, &h.maxMicroseconds, duration)
}

func (h *coarseHistogram) getLatency() Latency {
	return collectLatency(h.counts[:], coarseBits, &h.maxMicroseconds)
}

func countDuration(counts []atomic.Uint64, bitCount int, maxMicroseconds *atomic.Uint64, duration time.Duration) {
	microseconds := uint64(max(duration.Microseconds(), 0))
	shift := max(bits.Len64(microseconds)-bitCount, 0)
	counts[min(shift<<bitCount|int(microseconds>>shift), len(counts)-1)].Add(1)
	storeMaximum(maxMicroseconds, microseconds)
}

func collectLatency(counts []atomic.Uint64, bitCount int, maxMicroseconds *atomic.Uint64) Latency {
	latency := Latency{Max: convertToMilliseconds(maxMicroseconds.Load()), Buckets: map[uint64]uint64{}}
	for index := range counts {
		if count := counts[index].Load(); count > 0 {
			shift, leadingBits := index>>bitCount, uint64(index)%(1<<bitCount)
			latency.Buckets[(leadingBits+1)<<shift-1] = count
		}
	}
	latency.computePercentiles()
	return latency
}

func convertToMilliseconds(microseconds uint64) float64 { return float64(microseconds) / 1000 }

// Latency is a distribution in milliseconds. Percentiles are rounded up to their bucket's bound.
type Latency struct {
	P50  float64 `json:"p50"`
	P99  float64 `json:"p99"`
	P999 float64 `json:"p999"`
	Max  float64 `json:"max"`
	// Buckets maps an inclusive upper bound in microseconds to a count.
	Buckets map[uint64]uint64 `json:"buckets,omitempty"`
}

func (l *Latency) computePercentiles() {
	var total uint64
	for _, count := range l.Buckets {
		total += count
	}
	bounds := slices.Sorted(maps.Keys(l.Buckets))
	findPercentile := func(fraction float64) float64 {
		var count uint64
		for _, bound := range bounds {
			if count += l.Buckets[bound]; count >= uint64(math.Ceil(fraction*float64(total))) {
				return min(convertToMilliseconds(bound), l.Max)
			}
		}
		return 0
	}
	l.P50, l.P99, l.P999 = findPercentile(0.5), findPercentile(0.99), findPercentile(0.999)
}

func (l *Latency) merge(other Latency) {
	l.Max, l.Buckets = max(l.Max, other.Max), mergeMaps(l.Buckets, other.Buckets, addValues)
	l.computePercentiles()
}

func addValues[T uint64 | float64](left, right T) T { return left + right }

// mergeMaps combines each value of other into target, which may be nil, and returns it.
func mergeMaps[K comparable, V any](target, other map[K]V, combine func(V, V) V) map[K]V {
	for key, value := range other {
		if target == nil {
			target = map[K]V{}
		}
		target[key] = combine(target[key], value)
	}
	return target
}
